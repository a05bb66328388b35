package coref.tools.corpus.world;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * Random choices that are the same on every JVM. Dice {@linkplain #about(String) about a topic}
 * depend only on their parent's seed and the topic, never on what was rolled before.
 */
public final class SeededRandom {
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

  private final long seed;
  private long rolls;

  public SeededRandom(long seed) {
    this.seed = seed;
  }

  public SeededRandom about(String topic) {
    return about(topic.hashCode());
  }

  public SeededRandom about(long topic) {
    return new SeededRandom(
        HashCommon.murmurHash3(seed ^ HashCommon.murmurHash3(topic + GOLDEN_GAMMA)));
  }

  /** Uniform in [0, 1). */
  public double unit() {
    return (HashCommon.murmurHash3(seed + ++rolls * GOLDEN_GAMMA) >>> 11) * 0x1p-53;
  }

  public boolean chance(double probability) {
    return unit() < probability;
  }

  public int below(int bound) {
    return (int) (unit() * bound);
  }

  public long below(long bound) {
    return (long) (unit() * (double) bound);
  }

  /** Both ends included. */
  public int between(int least, int most) {
    return least + below(most - least + 1);
  }

  /**
   * A rank whose weights have a Pareto tail of index 1.8: a few get thousands of times the mean.
   */
  public long popular(long bound) {
    double u = unit();
    return (long) (u * u * Math.sqrt(Math.sqrt(u)) * (double) bound);
  }

  /** A rank drawn in proportion to 1 / (rank + offset). */
  public long zipf(long bound, double offset) {
    return (long) (offset * StrictMath.pow((double) bound / offset + 1, unit()) - offset);
  }

  public <T> T any(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  /** The first choice is four times as likely as the average one, the last less than half. */
  public <T> T favoured(List<T> choices) {
    double u = unit();
    return choices.get((int) (u * (0.25 + 0.75 * u * u) * choices.size()));
  }

  /** Fills a pattern: 9 becomes a digit, and A a capital. */
  public String code(String pattern) {
    char[] code = pattern.toCharArray();
    for (int i = 0; i < code.length; i++) {
      if (code[i] == '9') {
        code[i] = (char) ('0' + below(10));
      } else if (code[i] == 'A') {
        code[i] = (char) ('A' + below(26));
      }
    }
    return new String(code);
  }
}
