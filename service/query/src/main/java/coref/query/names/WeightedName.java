package coref.query.names;

import coref.model.features.NameWords;
import coref.model.text.EditDistance;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * A name whose words weigh as much as they are rare, for screening. Unlike a search, this lets both
 * names have words that the other lacks, so it finds aliases that share only their telling part.
 */
public final class WeightedName {
  /** In nats, for a legal form, a title, a particle or an initial. */
  private static final double MINOR_WEIGHT = 1;

  private static final int MAX_JOINED = 3;
  private static final int MIN_BLEND = 5;
  private static final int MIN_WITH_TYPO = 4;

  // How alike two words are, from 0 to 1.
  private static final double RESPELLED = 0.95;
  private static final double BARELY_RESPELLED = 0.65;
  private static final double TYPO = 0.8;
  private static final double BEGINNING = 0.6;
  private static final double INITIAL = 0.4;
  private static final double ACRONYM = 0.7;
  private static final double MIN_OF_WORDS = 0.5;
  private static final double MIN_OF_JOINED = 0.75;
  private static final double MIN_SOUND_OF_JOINED = 0.85;

  /** A {@linkplain Phonemes#distance distance} that a search no longer accepts. */
  private static final double VAGUELY_ALIKE = 1.35;

  /** The name that is covered better counts for this much, since an alias is often a short form. */
  private static final double BETTER_SHARE = 0.6;

  /** A word, or a few in a row run together. {@code words} has a bit for each. */
  private record Token(String text, long words, int steady, LetterPairs pairs) {
    static Token of(String text, long words) {
      return new Token(text, words, ConsonantCode.steadyHash(text), LetterPairs.of(text));
    }

    boolean isJoined() {
      return Long.bitCount(words) > 1;
    }
  }

  private record Pair(long mine, long theirs, double alike) {}

  private final SearchName name;
  private final double[] weights;
  private final List<Token> tokens = new ArrayList<>();
  private final StringBuilder initials = new StringBuilder();
  private final List<Integer> initialled = new ArrayList<>();

  /** {@code idf} gives a word's rarity in nats. */
  public WeightedName(SearchName name, ToDoubleFunction<String> idf) {
    this.name = name;
    List<String> words = name.words();
    weights = new double[words.size()];
    for (int i = 0; i < words.size(); i++) {
      String word = words.get(i);
      boolean minor = !name.majorWords().contains(word) || NameWords.isParticle(word);
      weights[i] =
          minor
              ? MINOR_WEIGHT
              : Math.max(MINOR_WEIGHT, idf.applyAsDouble(NameWords.writtenOut(word)));
      tokens.add(Token.of(minor ? word : NameWords.writtenOut(word), 1L << i));
      for (int end = i + 2; end <= Math.min(words.size(), i + MAX_JOINED); end++) {
        tokens.add(Token.of(String.join("", words.subList(i, end)), (1L << end) - (1L << i)));
      }
      if (!minor && !word.isEmpty()) {
        initials.append(word.charAt(0));
        initialled.add(i);
      }
    }
  }

  public SearchName name() {
    return name;
  }

  public double weightOf(String word) {
    return weights[name.words().indexOf(word)];
  }

  /** The first letters of its words, but for the minor ones. */
  public String acronym() {
    return initials.toString();
  }

  /**
   * From 0 to {@link SearchName#EXACT}: about the share of the names' weight that they have in
   * common.
   */
  public int similarity(WeightedName other) {
    if (name.sorted().equals(other.name.sorted())) {
      return SearchName.EXACT;
    }
    double[] mine = new double[weights.length];
    double[] theirs = new double[other.weights.length];
    List<Pair> pairs = new ArrayList<>();
    for (Token one : tokens) {
      for (Token two : other.tokens) {
        double alike = one.isJoined() && two.isJoined() ? 0 : similarity(one, two);
        if (alike > 0) {
          pairs.add(new Pair(one.words, two.words, alike));
        }
      }
    }
    // Each word has one partner at most, or "Guo" would be covered by "Guoping" too.
    pairs.sort(Comparator.comparingDouble(pair -> -pair.alike));
    long myPaired = 0;
    long theirPaired = 0;
    for (Pair pair : pairs) {
      if ((pair.mine & myPaired) == 0 && (pair.theirs & theirPaired) == 0) {
        cover(mine, pair.mine, pair.alike);
        cover(theirs, pair.theirs, pair.alike);
        myPaired |= pair.mine;
        theirPaired |= pair.theirs;
      }
    }
    coverAcronyms(mine, other, theirs);
    other.coverAcronyms(theirs, this, mine);
    double better = Math.max(covered(mine), other.covered(theirs));
    double worse = Math.min(covered(mine), other.covered(theirs));
    return (int) ((SearchName.EXACT - 1) * (BETTER_SHARE * better + (1 - BETTER_SHARE) * worse));
  }

  private static double similarity(Token one, Token two) {
    if (one.text.equals(two.text)) {
      return 1;
    }
    double alike = one.pairs.dice(two.pairs);
    double bySound = similarityOfSounds(one, two);
    if (one.isJoined() || two.isJoined()) {
      boolean asLong = Math.abs(one.text.length() - two.text.length()) < 2;
      double best = Math.max(bySound >= MIN_SOUND_OF_JOINED ? bySound : 0, asLong ? alike : 0);
      return best >= MIN_OF_JOINED ? best : 0;
    }
    alike = Math.max(alike, bySound);
    int shorter = Math.min(one.text.length(), two.text.length());
    if (shorter >= MIN_WITH_TYPO && EditDistance.between(one.text, two.text, 1) == 1) {
      return Math.max(alike, TYPO);
    }
    if (shorter != 2 && one.text.regionMatches(0, two.text, 0, shorter)) {
      return shorter == 1 ? INITIAL : Math.max(alike, BEGINNING);
    }
    return alike >= MIN_OF_WORDS ? alike : 0;
  }

  private static double similarityOfSounds(Token one, Token two) {
    if (one.steady != two.steady) {
      return 0;
    }
    double distance = Phonemes.distance(one.text, two.text, VAGUELY_ALIKE);
    if (distance > 1) {
      return distance <= VAGUELY_ALIKE ? MIN_OF_WORDS : 0;
    }
    return RESPELLED - distance * (RESPELLED - BARELY_RESPELLED);
  }

  /** Covers each word of the other name that is an acronym or a blend of this one's words. */
  private void coverAcronyms(double[] mine, WeightedName other, double[] theirs) {
    for (Token token : other.tokens) {
      int at = token.text.length() < 3 ? -1 : initials.indexOf(token.text);
      if (at >= 0) {
        cover(theirs, token.words, ACRONYM);
        initialled
            .subList(at, at + token.text.length())
            .forEach(word -> cover(mine, 1L << word, ACRONYM));
      } else if (!token.isJoined() && token.text.length() >= MIN_BLEND) {
        long blended = blendedInto(token.text);
        if (Long.bitCount(blended) > 1) {
          cover(theirs, token.words, ACRONYM);
          cover(mine, blended, ACRONYM);
        }
      }
    }
  }

  /** The words, from the first on, whose beginnings make up the text, as in Benelux. Or none. */
  private long blendedInto(String text) {
    long used = 0;
    int at = 0;
    for (int index : initialled) {
      String word = name.words().get(index);
      int same = 0;
      while (same < word.length()
          && at + same < text.length()
          && word.charAt(same) == text.charAt(at + same)) {
        same++;
      }
      if (same > 1) {
        used |= 1L << index;
        at += same;
      } else if (at == 0) {
        break;
      }
    }
    return at == text.length() ? used : 0;
  }

  private static void cover(double[] best, long words, double alike) {
    for (long left = words; left != 0; left &= left - 1) {
      int word = Long.numberOfTrailingZeros(left);
      best[word] = Math.max(best[word], alike);
    }
  }

  private double covered(double[] best) {
    double covered = 0;
    double all = 0;
    for (int i = 0; i < weights.length; i++) {
      covered += weights[i] * best[i];
      all += weights[i];
    }
    return covered / all;
  }
}
