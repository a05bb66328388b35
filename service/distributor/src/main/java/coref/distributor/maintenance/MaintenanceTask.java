package coref.distributor.maintenance;

import coref.store.log.Cut;
import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.util.Optional;

/**
 * Work that changes the snapshot on which the next epoch is built. A task publishes nothing itself:
 * its changes are published with that epoch, so a kill loses only time. A failed step is a failed
 * attempt at the epoch, and the loop repeats it with its usual back-off.
 */
public interface MaintenanceTask {
  /**
   * What one turn of the loop has found.
   *
   * @param cut taken after {@code published} was read
   * @param mentionsWait whether the cut holds anything that the snapshot does not
   * @param attempts the earlier attempts at the next epoch
   * @param followsOwnEpoch whether the last turn published the snapshot, so that nobody can have
   *     stored anything under the next epoch's number
   */
  record Turn(
      Manifest published,
      Cut cut,
      boolean mentionsWait,
      EpochAttempts attempts,
      boolean followsOwnEpoch) {}

  /**
   * Something for the operator to mend, as the service's status shows it.
   *
   * @param stopsEpochs whether no epoch may be built meanwhile
   */
  record Problem(String cause, String advice, boolean stopsEpochs) {}

  /** Builds the next epoch, with the mentions that wait. */
  interface NextEpoch {
    /** The base is the published snapshot, or what a task has made of it. */
    Manifest buildOn(Manifest base) throws IOException, InterruptedException;
  }

  /** Called at the start of every turn, before the cut is taken. */
  default Optional<Problem> status(Manifest published) throws IOException {
    return Optional.empty();
  }

  /** Whether the next epoch has to be built by {@link #step}, even if no mention waits. */
  boolean isDue(Turn turn) throws IOException;

  /** Whether a step takes long, and the epochs can do without it. */
  default boolean yieldsToDays() {
    return false;
  }

  /** Whether it has no time left to yield, as of the last {@link #status}. */
  default boolean nearsDeadline() {
    return false;
  }

  /** Does the task's next piece of work, and returns the epoch that was built on the result. */
  Manifest step(Turn turn, NextEpoch epoch)
      throws IOException, InterruptedException, DeposedException;

  /** Called last before any snapshot is published. If it throws, that snapshot is not. */
  default void beforePublishing(Manifest next) throws IOException {}
}
