package coref.model.text;

/**
 * Spells Hangul by its sound, as Korea's Revised Romanization does for places: Mokpo and
 * Teheran-ro. {@link Transliteration} goes letter by letter, and gives "mogpo" and "tehelanlo".
 */
public final class HangulTranscription {
  private static final char FIRST = '가';
  private static final char LAST = '힣';

  // In Unicode's order, which numbers a syllable by these three.
  private static final String[] INITIALS =
      "g,kk,n,d,tt,r,m,b,pp,s,ss,,j,jj,ch,k,t,p,h".split(",", -1);
  private static final String[] VOWELS =
      "a,ae,ya,yae,eo,e,yeo,ye,o,wa,wae,oe,yo,u,wo,we,wi,yu,eu,ui,i".split(",", -1);
  private static final String[] FINALS =
      ",k,k,k,n,n,n,t,l,k,m,l,l,l,p,l,m,p,p,t,t,ng,t,t,k,t,p,t".split(",", -1);
  private static final String[] FINALS_BEFORE_A_VOWEL =
      ",g,kk,ks,n,nj,n,d,r,lg,lm,lb,ls,lt,lp,r,m,b,ps,s,ss,ng,j,ch,k,t,p,".split(",", -1);

  /** Road, village, town and township. Sounds do not change across the hyphen before each. */
  private static final String UNITS = "로리읍면";

  private HangulTranscription() {}

  /** The text with letters in place of its Hangul, or the text itself if it has none. */
  public static String of(String text) {
    String normal = Transliteration.normalize(text);
    if (normal.chars().noneMatch(HangulTranscription::isHangul)) {
      return text;
    }
    StringBuilder latin = new StringBuilder();
    for (int i = 0; i < normal.length(); i++) {
      char c = normal.charAt(i);
      if (isHangul(c)) {
        latin.append(' ').append(start(normal, i)).append(vowelOf(c)).append(end(normal, i));
        latin.append(' ');
      } else {
        latin.append(c);
      }
    }
    return latin.toString();
  }

  private static String start(String text, int at) {
    String initial = initialOf(text.charAt(at));
    if (!initial.equals("r") || !continuesWord(text, at)) {
      return initial;
    }
    return switch (FINALS[finalOf(text.charAt(at - 1))]) {
      case "" -> initial;
      case "l", "n" -> "l";
      default -> "n";
    };
  }

  private static String end(String text, int at) {
    int last = finalOf(text.charAt(at));
    String next = continuesWord(text, at + 1) ? initialOf(text.charAt(at + 1)) : "-";
    if (next.isEmpty()) {
      return FINALS_BEFORE_A_VOWEL[last];
    }
    return switch (FINALS[last] + next) {
      case "nr" -> "l";
      case "kr", "kn", "km" -> "ng";
      case "tr", "tn", "tm" -> "n";
      case "pr", "pn", "pm" -> "m";
      default -> FINALS[last];
    };
  }

  /** Within a word, as in Jongno-gu, such a syllable is no unit. */
  private static boolean continuesWord(String text, int at) {
    return at > 0
        && at < text.length()
        && isHangul(text.charAt(at - 1))
        && isHangul(text.charAt(at))
        && (UNITS.indexOf(text.charAt(at)) < 0
            || (at + 1 < text.length() && isHangul(text.charAt(at + 1))));
  }

  private static boolean isHangul(int c) {
    return c >= FIRST && c <= LAST;
  }

  private static String initialOf(char syllable) {
    return INITIALS[(syllable - FIRST) / FINALS.length / VOWELS.length];
  }

  private static String vowelOf(char syllable) {
    return VOWELS[(syllable - FIRST) / FINALS.length % VOWELS.length];
  }

  private static int finalOf(char syllable) {
    return (syllable - FIRST) % FINALS.length;
  }
}
