package coref.server;

import coref.model.mentions.BadInputException;
import coref.model.mentions.Mention;

/** The limit on revisions, which gateways and the client's check share. */
public final class Revisions {
  /**
   * A revision may be this plus the newest epoch's number. The epoch that publishes a mention thus
   * makes room for a higher revision, whereas the highest under a fixed limit could never be
   * corrected. Nanosecond timestamps stay below this until the year 2116.
   */
  public static final long BASE_MAX = 1L << 62;

  private Revisions() {}

  public static Mention check(Mention mention, long newestEpoch) {
    long max = BASE_MAX + newestEpoch;
    if (mention.revision() > max) {
      throw new BadInputException(
          "\"revision\" is %d, which leaves no room to correct it; expected %d or less"
              .formatted(mention.revision(), max));
    }
    return mention;
  }
}
