package coref.store;

import java.time.Duration;

/** A delay that doubles each time that it is needed again, up to a limit. */
public record ExponentialBackoff(Duration first, int maxDoublings) {
  /** The delay that follows so many earlier ones. */
  public Duration after(long earlier) {
    return first.multipliedBy(1L << Math.max(0, Math.min(earlier, maxDoublings)));
  }
}
