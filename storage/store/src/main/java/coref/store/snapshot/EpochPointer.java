package coref.store.snapshot;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Which snapshot is the newest, and which older ones are retained. */
public interface EpochPointer {
  /** A snapshot at least as new as any that was published before this call began. */
  Manifest latest() throws IOException;

  /**
   * The same, for a caller that begins further reads meanwhile. It may block, or else complete on a
   * thread that must not.
   */
  default CompletableFuture<Manifest> latestAsync() throws IOException {
    return CompletableFuture.completedFuture(latest());
  }

  /** The same, if it is known without waiting for anything. */
  default Optional<Manifest> latestIfKnown() {
    return Optional.empty();
  }

  /**
   * A snapshot at least as new as any that was published before this storage's last successful read
   * of the users began, if one is known without waiting for anything.
   */
  default Optional<Manifest> latestAsOfUsers() {
    return Optional.empty();
  }

  /** How often a gateway that has no requests looks for a new epoch. */
  default Duration pollInterval() {
    return Duration.ofMillis(500);
  }

  /** A published snapshot, unless it is no longer retained. */
  Optional<Manifest> at(long epoch) throws IOException;

  /** The oldest epoch from which on all are retained. */
  long oldest() throws IOException;

  /** The epochs before {@link #oldest} that are retained too, since an export needs them. */
  Set<Long> held() throws IOException;

  EpochLeases leases();

  /**
   * Publishes the snapshot, if the newest is still its {@link Manifest#previousEpoch} and the
   * caller still leads. If it skips numbers, the snapshots before it are retired.
   *
   * @throws DeposedException if it was certainly not published
   * @throws IOException if the outcome is unknown: nothing may be cleaned up
   */
  void publish(Manifest next) throws IOException, DeposedException;

  /**
   * Stops retaining the epochs before this one. Their blobs may be deleted afterwards.
   *
   * @throws DeposedException unless the caller leads, even if there is nothing to retire
   */
  default void retireBefore(long epoch) throws IOException, DeposedException {
    retireBefore(epoch, Set.of());
  }

  /** The same, but those of {@code kept} that are still retained become or stay {@link #held}. */
  default void retireBefore(long epoch, Set<Long> kept) throws IOException, DeposedException {
    retireBefore(epoch, kept, Long.MAX_VALUE);
  }

  /** It also keeps those from {@code leasedFrom} on that have a lease at that very moment. */
  void retireBefore(long epoch, Set<Long> kept, long leasedFrom)
      throws IOException, DeposedException;

  /**
   * The blobs in which the pointer keeps retained manifests. One that is written for an epoch is
   * among them before that epoch is published.
   *
   * @throws DeposedException unless the caller leads
   */
  default Set<Long> manifestBlobs() throws IOException, DeposedException {
    return Set.of();
  }

  DistributorProgress progress();

  OperatorRequests requests();

  TicketCounter tickets();

  PurgeTracker purges();

  /** Another distributor has taken over. */
  final class DeposedException extends Exception {
    private static final long serialVersionUID = 1L;

    public DeposedException(String message) {
      super(message);
    }
  }
}
