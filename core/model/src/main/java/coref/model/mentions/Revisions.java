package coref.model.mentions;

import coref.common.BadInputException;

/** The limit on revisions, which gateways and the client's check share. */
public final class Revisions {
  /**
   * A revision may be this plus the newest epoch's number. The epoch that publishes a mention thus
   * makes room for a higher revision, whereas the highest under a fixed limit could never be
   * corrected. Nanosecond timestamps stay below this until the year 2116.
   */
  public static final long BASE_MAX = 1L << 62;

  private Revisions() {}

  /**
   * @param restored the highest that a restore has brought, from a service that may have had more
   *     epochs
   */
  public static long max(long newestEpoch, long restored) {
    return Math.min(Math.max(BASE_MAX, restored), Long.MAX_VALUE - newestEpoch) + newestEpoch;
  }

  public static Mention check(Mention mention, long max) {
    if (mention.revision() > max) {
      throw new BadInputException(
          "\"revision\" is %d, which leaves no room to correct it; expected %d or less"
              .formatted(mention.revision(), max));
    }
    return mention;
  }
}
