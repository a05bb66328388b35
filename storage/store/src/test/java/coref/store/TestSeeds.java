package coref.store;

import java.util.Random;

/** Randomness for tests, which {@code -Dseed=N} repeats. */
public final class TestSeeds {
  private TestSeeds() {}

  public static Random random() {
    long seed = Long.getLong("seed", new Random().nextLong());
    System.out.println("-Dseed=" + seed);
    return new Random(seed);
  }
}
