package coref.query.names;

import coref.model.text.Romanization;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * A word as the sounds that its letters may stand for, in whichever language it was romanized. Two
 * words are compared by an edit distance in which letters that may be one sound are equal, and
 * vowels count for little. See journal/one-way-to-candidates.md.
 */
final class Phonemes {
  /** One bit for each. C is as in "church", J "jam" or "jour", $ "ship", ! "tsar", Z "adze". */
  private static final String SOUNDS = "aeiouyvfbpdtgkhsz$JC!Zlrmn?";

  /**
   * Letters, and their sounds in English, German, French, Polish, Czech, Dutch, Nordic, Spanish and
   * Turkish spellings, without accents. The usual sound comes first. "?" means that they may be
   * silent.
   */
  private static final String SPELLINGS =
      """
      tsch=C tch=C tsj=C! tsh=C cz=C tj=Ct dsch=J dzh=J dzj=Jz dsj=J dj=Jd dz=JzdZ ds=Z!
      sch=$JC sh=$J sz=$s sj=$s zh=J zj=Jz ch=C$hk kh=hk gh=g ph=f th=ts dh=dz ts=!C tz=! ck=k
      ou=uv oo=uo oe=uoe ee=ie eo=oe eu=ue
      a=a b=b c=k!CJs d=d e=e f=fv g=ghJ h=h? i=iy j=iyJh k=k l=l m=m n=n o=o p=p q=kg r=r
      s=sz$ t=t u=u v=vu w=vu y=iy z=zs!J
      """;

  private static final Set<String> MAYBE_TWO_SOUNDS = Set.of("ck", "sch", "sh", "zh", "th");

  private static final int VOWELS = bitsOf("aeiouy");
  private static final int SILENT = bitsOf("?");
  private static final int SIBILANTS = bitsOf("sz$JC!Z");
  private static final int[] RELATED = {bitsOf("bp"), bitsOf("dt"), bitsOf("gkh"), SIBILANTS};

  /** A letter's usual sound is noted once more, so many bits higher. */
  private static final int USUAL = 32;

  private static final long K_OF_X = withUsual("kh");
  private static final long S_OF_X = withUsual("sz?");

  // The costs of edits. Two words are alike if theirs is less than 1 for each sound.
  private static final int WEAK_COST = 1;
  private static final int VOWEL_COST = 2;
  private static final int RELATED_COST = 4;
  private static final int CONSONANT_COST = 8;

  /** Too many words of so few sounds differ in a vowel only. */
  private static final int SHORT = 3;

  private record Spelling(String letters, long sounds) {}

  /** Those that fit two letters in a row, or one and the word's end. The longest come first. */
  private static final Spelling[][] BY_LETTERS = new Spelling[26 * 27][];

  static {
    List<Spelling> all = new ArrayList<>();
    for (String entry : SPELLINGS.strip().split("\\s+", -1)) {
      int equals = entry.indexOf('=');
      all.add(new Spelling(entry.substring(0, equals), withUsual(entry.substring(equals + 1))));
    }
    all.sort(Comparator.comparingInt(it -> -it.letters.length()));
    for (int i = 0; i < BY_LETTERS.length; i++) {
      String two = "" + (char) ('a' + i / 27) + (char) ('a' + i % 27);
      BY_LETTERS[i] =
          all.stream()
              .filter(it -> it.letters.startsWith(two) || two.startsWith(it.letters))
              .toArray(Spelling[]::new);
    }
  }

  private final long[] sounds;
  private int length;

  /** As words from the Arabic and Hebrew scripts mostly are. */
  private final boolean lacksVowels;

  /** With {@code apart}, letters that {@linkplain #mayBeTwoSounds may be two sounds} are two. */
  private Phonemes(String word, boolean apart) {
    sounds = new long[2 * word.length()];
    lacksVowels = Romanization.lacksVowels(word);
    for (int at = 0; at < word.length(); ) {
      if (word.charAt(at) == 'x') {
        add(K_OF_X);
        add(S_OF_X);
        at++;
      } else {
        Spelling spelling = spellingAt(word, at);
        if (apart && MAYBE_TWO_SOUNDS.contains(spelling.letters)) {
          spelling = spellingAt(spelling.letters.substring(0, 1), 0);
        }
        add(spelling.sounds);
        at += spelling.letters.length();
      }
    }
  }

  /**
   * The cost of the edits between two words, which is up to 1 if they are alike. It is infinite if
   * it is over {@code most}, or if one has other letters than a to z.
   */
  static double distance(String one, String two, double most) {
    if (!isLetters(one) || !isLetters(two)) {
      return Double.POSITIVE_INFINITY;
    }
    double usual = new Phonemes(one, false).distance(new Phonemes(two, false), most);
    boolean first = mayBeTwoSounds(one, two);
    boolean second = mayBeTwoSounds(two, one);
    return first || second
        ? Math.min(usual, new Phonemes(one, first).distance(new Phonemes(two, second), most))
        : usual;
  }

  /**
   * Whether letters of the word that are usually one sound may be two of the other word: "ck" in
   * Wysocki for Vysotsky, and "sch" or "sh" in Maschadow and Mashadov for Maskhadov.
   */
  private static boolean mayBeTwoSounds(String word, String other) {
    return word.contains("ck") || (other.contains("kh") && word.indexOf('h') > 0);
  }

  private static boolean isLetters(String word) {
    for (int i = 0; i < word.length(); i++) {
      if (word.charAt(i) < 'a' || word.charAt(i) > 'z') {
        return false;
      }
    }
    return !word.isEmpty();
  }

  private static Spelling spellingAt(String word, int at) {
    int next = at + 1 < word.length() ? word.charAt(at + 1) - 'a' : 26;
    Spelling[] spellings = BY_LETTERS[27 * (word.charAt(at) - 'a') + next];
    int i = 0;
    while (spellings[i].letters.length() > 2 && !word.startsWith(spellings[i].letters, at)) {
      i++;
    }
    return spellings[i];
  }

  /** A doubled letter is one sound. */
  private void add(long sound) {
    if (length == 0 || sounds[length - 1] != sound) {
      sounds[length++] = sound;
    }
  }

  private static int bitsOf(String sounds) {
    return sounds.chars().map(sound -> 1 << SOUNDS.indexOf(sound)).sum();
  }

  private static long withUsual(String sounds) {
    return (long) bitsOf(sounds.substring(0, 1)) << USUAL | bitsOf(sounds);
  }

  private double distance(Phonemes other, double most) {
    int fewest = Math.min(length, other.length);
    if (Math.max(length, other.length) > 2 * fewest + 1) {
      return Double.POSITIVE_INFINITY;
    }
    boolean unvoiced = lacksVowels || other.lacksVowels;
    int allowed = fewest <= SHORT && !(unvoiced && fewest == SHORT) ? WEAK_COST : fewest - 1;
    int[] row = new int[other.length + 1];
    int[] omissions = new int[other.length];
    for (int j = 0; j < other.length; j++) {
      omissions[j] = other.omission(j, this);
      row[j + 1] = row[j] + omissions[j];
    }
    for (int i = 0; i < length; i++) {
      int omission = omission(i, other);
      int diagonal = row[0];
      row[0] += omission;
      int least = row[0];
      for (int j = 0; j < other.length; j++) {
        boolean atEnd = i + 1 == length && j + 1 == other.length;
        int replaced = diagonal + replacement(sounds[i], other.sounds[j], atEnd || unvoiced);
        diagonal = row[j + 1];
        row[j + 1] = Math.min(replaced, Math.min(diagonal + omission, row[j] + omissions[j]));
        least = Math.min(least, row[j + 1]);
      }
      if (least > most * allowed) {
        return Double.POSITIVE_INFINITY;
      }
    }
    double distance = (double) row[other.length] / allowed;
    return distance > most ? Double.POSITIVE_INFINITY : distance;
  }

  /** The cost if the other word lacks the sound at this index. */
  private int omission(int at, Phonemes other) {
    int sound = (int) sounds[at];
    int before = at > 0 ? (int) sounds[at - 1] : 0;
    int after = at + 1 < length ? (int) sounds[at + 1] : 0;
    if (other.lacksVowels && isOnly(sound, VOWELS)) {
      return 0;
    }
    if ((sound & SILENT) != 0) {
      return (after & VOWELS) != 0 ? VOWEL_COST : WEAK_COST;
    }
    if ((sound & (before | after)) != 0
        // Russian's "shch" is also written as one sound.
        || (isOnly(sound, SIBILANTS) && ((before | after) & SIBILANTS) != 0)) {
      return WEAK_COST;
    }
    if ((sound & VOWELS) != 0) {
      return ((before | after) & VOWELS) != 0 ? WEAK_COST : VOWEL_COST;
    }
    return CONSONANT_COST;
  }

  /** Many languages do not voice a last consonant, as in Ahmet for Ahmad. */
  private static int replacement(long one, long two, boolean lenient) {
    long shared = one & two;
    if (shared != 0) {
      boolean usualInOne = (shared & (one | two) >>> USUAL) != 0;
      return shared >>> USUAL != 0 ? 0 : usualInOne ? WEAK_COST : VOWEL_COST;
    }
    if ((one & VOWELS) != 0 && (two & VOWELS) != 0) {
      return VOWEL_COST;
    }
    for (int related : RELATED) {
      if ((one & related) != 0 && (two & related) != 0) {
        return lenient ? VOWEL_COST : RELATED_COST;
      }
    }
    return CONSONANT_COST;
  }

  private static boolean isOnly(int sound, int kinds) {
    return (sound & ~kinds) == 0;
  }
}
