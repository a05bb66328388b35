package coref.query.results;

import coref.common.BadInputException;
import coref.dataflow.Sharding;

/** The mentions whose handles lie from {@code first} to {@code last}, both included. */
public record HandleRange(long first, long last) {
  public static final HandleRange ALL = new HandleRange(0, Long.MAX_VALUE);

  /**
   * One of {@code parts} ranges of about equal size, counted from 0.
   *
   * @throws BadInputException if there is no such part
   */
  public static HandleRange of(int part, int parts) {
    if (parts < 1 || parts > Sharding.BUCKETS) {
      throw new BadInputException("\"parts\" is " + parts + "; expected 1 to " + Sharding.BUCKETS);
    }
    if (part < 0 || part >= parts) {
      throw new BadInputException("\"part\" is " + part + "; expected 0 to " + (parts - 1));
    }
    Sharding even = new Sharding(parts);
    return new HandleRange(even.firstKey(part), even.lastKey(part));
  }

  public boolean contains(long handle) {
    return handle >= first && handle <= last;
  }
}
