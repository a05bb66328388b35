package coref.tools.corpus.world;

import coref.tools.corpus.world.Community.Kind;

/**
 * All the circles under one seed.
 *
 * @param communities how many ordinary circles the base draws on. Days add more, with higher
 *     numbers
 * @param rareNames whether many family names come from a tail of millions, as real ones do
 */
public record SyntheticWorld(long seed, long communities, boolean rareNames) {
  private static final int COMMUNITIES_PER_AGENT = 5000;

  public Community community(Kind kind, long number) {
    return new Community(this, kind, number);
  }

  /** The circle of one of a country's formation agents. A few of them have most of the clients. */
  Community agent(SeededRandom random, Country country) {
    long rank = random.paretoRank(2 + communities / COMMUNITIES_PER_AGENT);
    return community(Kind.AGENT, rank * Country.ALL.size() + Country.ALL.indexOf(country));
  }

  /**
   * Which of the demo's Maria Okafors heads this ordinary circle, or -1. They sit at fixed
   * quantiles of popularity, so each has between a few and a few dozen mentions at any size.
   */
  int mariaOkafor(long number) {
    long step = communities / 80 + 1;
    return number > 0 && number % step == 0 && number / step <= 4 ? (int) (number / step) - 1 : -1;
  }
}
