package coref.client;

import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps the clients of a base at the same place in the order of names, so that all parts' mentions
 * of a name meet in one epoch. They never talk to each other: each sends as far as the share of the
 * base that the distributor has taken up, and one epoch more.
 *
 * <p>A part that is missing or slow holds that share back. So a client also goes on, by one epoch,
 * whenever all that it has sent is published. See journal/clients-in-step.md.
 */
final class PartPacer {
  /** A shorter advance than this share of an epoch is not worth the epoch's stages. */
  private static final double MIN_ADVANCE = 0.25;

  /** The last epoch may be larger by this share, so that no small one follows it. */
  private static final double MAX_REMAINDER = 0.1;

  /**
   * A step's lines are sent over this share of the time that the step before took. Sent at once,
   * they would all compete with the epoch's first stage, which waits for the busiest node.
   */
  private static final double SENDING_SHARE = 1.0 / 3;

  private static final Duration MAX_SENDING_TIME = Duration.ofSeconds(30);

  /**
   * How far the load has come. The sizes are shares of the whole base.
   *
   * @param takenUp what the newest snapshot holds, with the epoch under way
   * @param epochSize what fills an epoch
   */
  record Progress(long epoch, double takenUp, double epochSize) {}

  /** What a client can learn of the service. */
  interface Service {
    Progress progress() throws IOException, InterruptedException;

    /** Whether this epoch is known to lack some of what this client has sent. */
    boolean lacksSent(long epoch) throws InterruptedException;

    /** Waits between two looks at the progress. */
    void pause() throws InterruptedException;
  }

  private final Service service;
  private final LongSupplier clock;
  private double previousLimit;
  private double limit;
  private long advancedAt;
  private double sendingNanos;

  /** The clock is monotonic, in nanoseconds. */
  PartPacer(Service service, LongSupplier clock) {
    this.service = service;
    this.clock = clock;
    advancedAt = clock.getAsLong();
  }

  /** How long the request that ends at this share of the lines should wait. It may be negative. */
  long nanosUntilDue(double share) {
    double ofStep = Math.min(1, (share - previousLimit) / (limit - previousLimit));
    return advancedAt + (long) (ofStep * sendingNanos) - clock.getAsLong();
  }

  /**
   * Whether the line that follows this share of the part's lines may be sent now. A share of the
   * keys would not do: some keys have so many mentions that epochs would overrun the backlog.
   */
  boolean allows(double share) {
    return share < limit;
  }

  /** Waits until the limit moves on. All that was sent has to be acknowledged by now. */
  void advance() throws IOException, InterruptedException {
    Progress now = service.progress();
    long surelyPublished = now.epoch + 2;
    while (!hasMovedOn(now) && now.epoch < surelyPublished && service.lacksSent(now.epoch)) {
      service.pause();
      now = service.progress();
    }
    long stepNanos = clock.getAsLong() - advancedAt;
    // Unless it has moved on, the service may be idle, and waiting for these lines.
    sendingNanos =
        !hasMovedOn(now)
            ? 0
            : Math.min(SENDING_SHARE * stepNanos, (double) MAX_SENDING_TIME.toNanos());
    advancedAt += stepNanos;
    previousLimit = limit;
    limit = (hasMovedOn(now) ? now.takenUp : limit) + now.epochSize;
    if (limit + MAX_REMAINDER * now.epochSize >= 1) {
      limit = 1;
    }
  }

  private boolean hasMovedOn(Progress now) {
    return now.takenUp + now.epochSize >= limit + MIN_ADVANCE * now.epochSize;
  }
}
