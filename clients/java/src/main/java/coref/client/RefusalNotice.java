package coref.client;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Says why a client waits, once a request has been refused for longer than a large epoch takes. */
final class RefusalNotice {
  static final Duration INTERVAL = Duration.ofMinutes(2);

  private final Consumer<String> user;
  private final LongSupplier clock;
  private long saidAt;

  /**
   * @param clock monotonic, in nanoseconds
   */
  RefusalNotice(Consumer<String> user, LongSupplier clock) {
    this.user = user;
    this.clock = clock;
    saidAt = clock.getAsLong();
  }

  /** All of a client's requests together give one notice in an interval. */
  synchronized void refused(long firstSentAt, String reason) {
    long now = clock.getAsLong();
    if (Math.min(now - firstSentAt, now - saidAt) >= INTERVAL.toNanos()) {
      saidAt = now;
      user.accept(
          "still trying after %d minutes. %s"
              .formatted(Duration.ofNanos(now - firstSentAt).toMinutes(), reason));
    }
  }
}
