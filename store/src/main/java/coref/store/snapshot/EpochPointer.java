package coref.store.snapshot;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/** Which snapshot is the newest, and which older ones are retained. */
public interface EpochPointer {
  /** A snapshot at least as new as any that was published before this call began. */
  Manifest latest() throws IOException;

  /** The same, if it is known without waiting for anything. */
  default Optional<Manifest> latestIfKnown() {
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
  void retireBefore(long epoch, Set<Long> kept) throws IOException, DeposedException;

  /**
   * The blobs in which the pointer keeps retained manifests. One that is written for an epoch is
   * among them before that epoch is published.
   *
   * @throws DeposedException unless the caller leads
   */
  default Set<Long> manifestBlobs() throws IOException, DeposedException {
    return Set.of();
  }

  /** What the distributor last recorded. It may lag, and may be of an epoch that is published. */
  EpochAttempts attempts() throws IOException;

  /**
   * Replaces the record of attempts.
   *
   * @throws DeposedException unless the caller leads
   */
  void record(EpochAttempts attempts) throws IOException, DeposedException;

  /** How far the idle search had come when it last said so. It may lag. */
  IdleSearchProgress idleProgress() throws IOException;

  /**
   * Replaces the record of the idle search.
   *
   * @throws DeposedException unless the caller leads
   */
  void record(IdleSearchProgress progress) throws IOException, DeposedException;

  /** What a distributor last recorded. It may lag. */
  EpochAges ages() throws IOException;

  /**
   * Replaces the record of ages.
   *
   * @throws DeposedException unless the caller leads
   */
  void record(EpochAges ages) throws IOException, DeposedException;

  /** What the distributor last found to be lost. It may lag, and may be of an older snapshot. */
  DataLoss dataLoss() throws IOException;

  /**
   * Replaces the record of damage.
   *
   * @throws DeposedException unless the caller leads
   */
  void record(DataLoss dataLoss) throws IOException, DeposedException;

  /** What an operator last agreed to give up. It may lag. */
  DataLoss.SalvageConsent consent() throws IOException;

  /** Replaces that. Any node may. */
  void consent(DataLoss.SalvageConsent consent) throws IOException;

  /** Asks for a refit, durably. Any node may. */
  void requestRefit() throws IOException;

  /** How many refits were ever asked for. A manifest says how many of them it has processed. */
  long refitRequests() throws IOException;

  /** Asks, durably, that all quarantined mentions are tried again. Any node may. */
  void requestRetry() throws IOException;

  /** How many such retries were ever asked for. A resolution says how many it has processed. */
  long retryRequests() throws IOException;

  /**
   * A number from 1 on that is higher than any returned before this call began, at any node. It
   * puts the analysts' decisions and revocations in order, which the streams of the log do not.
   */
  long nextTicket() throws IOException;

  /** As {@link #nextTicket}, but no loss of disks that the service outlasts has it given again. */
  default long nextConfirmedTicket() throws IOException {
    return nextTicket();
  }

  /**
   * A ticket for a client that cannot wait for three disks: a right must be revocable while one is
   * away. It is no place in the order, but {@link #placeOf} makes it one.
   */
  default long nextProvisionalTicket() throws IOException {
    return nextTicket();
  }

  /**
   * Call it after drawing another ticket. A provisional one that was lost with its disks, or is too
   * old to tell, has the place 0, and so outranks nothing.
   */
  default long placeOf(long ticket) throws IOException {
    return ticket;
  }

  PurgeTracker purges();

  /** Another distributor has taken over. */
  final class DeposedException extends Exception {
    private static final long serialVersionUID = 1L;

    public DeposedException(String message) {
      super(message);
    }
  }
}
