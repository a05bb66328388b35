package coref.tools.corpus.world;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * Random choices that are the same on every JVM. Dice {@linkplain #split(String) about a topic}
 * depend only on their parent's seed and the topic, never on what was rolled before.
 */
public final class SeededRandom {
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

  private final long seed;
  private long draws;

  public SeededRandom(long seed) {
    this.seed = seed;
  }

  public SeededRandom split(String topic) {
    return split(topic.hashCode());
  }

  public SeededRandom split(long topic) {
    return new SeededRandom(
        HashCommon.murmurHash3(seed ^ HashCommon.murmurHash3(topic + GOLDEN_GAMMA)));
  }

  /** Uniform in [0, 1). */
  public double nextDouble() {
    return (HashCommon.murmurHash3(seed + ++draws * GOLDEN_GAMMA) >>> 11) * 0x1p-53;
  }

  public boolean chance(double probability) {
    return nextDouble() < probability;
  }

  public int nextBelow(int bound) {
    return (int) (nextDouble() * bound);
  }

  public long nextBelow(long bound) {
    return (long) (nextDouble() * (double) bound);
  }

  /** Both ends included. */
  public int nextBetween(int least, int most) {
    return least + nextBelow(most - least + 1);
  }

  /**
   * A rank whose weights have a Pareto tail of index 1.8: a few get thousands of times the mean.
   */
  public long paretoRank(long bound) {
    double u = nextDouble();
    return (long) (u * u * Math.sqrt(Math.sqrt(u)) * (double) bound);
  }

  /** A rank drawn in proportion to 1 / (rank + offset). */
  public long zipf(long bound, double offset) {
    return (long) (offset * StrictMath.pow((double) bound / offset + 1, nextDouble()) - offset);
  }

  public <T> T pick(List<T> choices) {
    return choices.get(nextBelow(choices.size()));
  }

  /** The first choice is four times as likely as the average one, the last less than half. */
  public <T> T pickSkewed(List<T> choices) {
    double u = nextDouble();
    return choices.get((int) (u * (0.25 + 0.75 * u * u) * choices.size()));
  }

  /** Fills a pattern: 9 becomes a digit, and A a capital. */
  public String fillPattern(String pattern) {
    char[] code = pattern.toCharArray();
    for (int i = 0; i < code.length; i++) {
      if (code[i] == '9') {
        code[i] = (char) ('0' + nextBelow(10));
      } else if (code[i] == 'A') {
        code[i] = (char) ('A' + nextBelow(26));
      }
    }
    return new String(code);
  }
}
