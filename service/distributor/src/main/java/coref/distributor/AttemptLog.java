package coref.distributor;

import coref.dataflow.ChannelException;
import coref.dataflow.WorkerFailure;
import coref.store.BlobStore;
import coref.store.DiskReserve;
import coref.store.segment.CorruptSegmentException;
import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.PassScope;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the stored {@link EpochAttempts} up to date. An attempt is recorded before it begins, so
 * that a distributor that dies during it is counted as a failure by its successor.
 */
final class AttemptLog {
  private static final Logger LOG = LoggerFactory.getLogger(AttemptLog.class);

  private static final String DISTRIBUTOR_STOPPED = "DistributorStopped";

  /** This many failures are simply retried, since most are caused by a node that died. */
  private static final int PLAIN_RETRIES = 2;

  /** If more distributors than this die at one epoch, its mentions may be what kills them. */
  private static final int MAX_CONTINUED_FAILURES = 4;

  private final EpochPointer pointer;

  /** Null until the predecessor's record has been read. */
  private EpochAttempts attempts;

  private boolean continuing;
  private Throwable lastFailure;
  private PassScope withoutRoom;

  AttemptLog(EpochPointer pointer) {
    this.pointer = pointer;
  }

  /** Names the epoch that is to be built next. The record of any other is forgotten. */
  void startEpoch(long epoch) throws IOException {
    lastFailure = null;
    if (attempts == null) {
      attempts = pointer.progress().attempts();
      if (attempts.epoch() == epoch && attempts.running()) {
        failed(DISTRIBUTOR_STOPPED, "The distributor was stopped or died while building it");
      }
    }
    if (attempts.epoch() != epoch) {
      attempts = EpochAttempts.of(epoch);
      withoutRoom = null;
      continuing = false;
    }
  }

  /** Whether the last attempt ended only with its distributor, and no mention is suspected. */
  boolean mayContinue() {
    return DISTRIBUTOR_STOPPED.equals(attempts.cause())
        && attempts.failures() <= MAX_CONTINUED_FAILURES
        && attempts.blamed().isEmpty();
  }

  /** The attempt that begins now continues that one. */
  void continuing() {
    continuing = true;
  }

  /** Whether so many attempts have failed that the next one looks for the cause. */
  boolean callsForExamining() {
    return attempts.failures() >= PLAIN_RETRIES && !continuing;
  }

  EpochAttempts current() {
    return attempts;
  }

  /**
   * Records that an attempt is under way. If it fails now, the failure is attributed to this scope,
   * unless that is null.
   */
  void running(PassScope onTrial) {
    lastFailure = null; // The JVM throws the same OutOfMemoryError again and again.
    EpochAttempts next = attempts.running(onTrial);
    if (!next.equals(attempts)) {
      store(next);
    }
  }

  /** Records that the attempt goes on after this share. */
  void succeeded(PassScope share) {
    lastFailure = null;
    EpochAttempts next = attempts.succeeded(share);
    if (!next.equals(attempts)) {
      store(next);
    }
  }

  /** A failure that is reported again on its way up counts once. */
  @SuppressWarnings("ReferenceEquality")
  void failed(Throwable failure) {
    if (attempts != null && failure != lastFailure) {
      lastFailure = failure;
      continuing = false;
      withoutRoom =
          DiskReserve.isLackOfSpace(failure) && isTryingTheCut() ? attempts.onTrial() : null;
      if (isOfNoShare(failure) || withoutRoom != null) {
        attempts = attempts.running(null);
      }
      String cause = EpochAttempts.causeOf(failure);
      store(
          attempts.failed(
              cause,
              EpochAttempts.describe(failure),
              isOfCode(failure),
              WorkerFailure.ranOutOfMemory(failure),
              System.currentTimeMillis()));
    }
  }

  /** Other work can be left out, and so can be blamed for a lack of room. */
  private boolean isTryingTheCut() {
    PassScope share = attempts.onTrial();
    return share != null
        && (share.kind() == PassScope.Kind.ORDINARY || share.kind() == PassScope.Kind.ISOLATED);
  }

  /** The share of the cut that was on trial if the last failure was for lack of room, or null. */
  PassScope withoutRoom() {
    return withoutRoom;
  }

  /** Whether it is a bug or a lack of memory, which no machine's fault looks like. */
  static boolean isOfCode(Throwable failure) {
    return WorkerFailure.ranOutOfMemory(failure) || !mayBeOfMachine(failure);
  }

  private static boolean mayBeOfMachine(Throwable failure) {
    return failure instanceof IOException
        || failure instanceof TimeoutException
        || failure instanceof CancellationException
        || failure instanceof InterruptedException
        || (failure instanceof WorkerFailure remote && !remote.isBug())
        || (failure.getCause() != null && mayBeOfMachine(failure.getCause()));
  }

  /**
   * Whether the failure is blamed on no share of the mentions, although the control has not met it.
   * The control reads too little to meet a bad blob, and runs too few stages to meet lost mail.
   */
  static boolean isOfNoShare(Throwable failure) {
    return isOfStorage(failure) || ChannelException.isCauseOf(failure);
  }

  private static boolean isOfStorage(Throwable failure) {
    return failure instanceof BlobStore.UnreadableBlobException
        || failure instanceof CorruptSegmentException
        || (failure.getCause() != null && isOfStorage(failure.getCause()));
  }

  private void failed(String cause, String error) {
    store(attempts.failed(cause, error, System.currentTimeMillis()));
  }

  /**
   * Records that no attempt can be made, and why. That counts as one failure, however long it
   * lasts.
   */
  void blocked(String cause, String reason) {
    if (!reason.equals(attempts.error())) {
      failed(cause, reason);
    }
  }

  /** There turned out to be nothing to do, so nothing is failing. */
  void idle() throws IOException, DeposedException {
    EpochAttempts none = EpochAttempts.of(attempts.epoch());
    if (!attempts.equals(none)) {
      pointer.progress().record(none);
      attempts = none;
    }
  }

  /** An epoch does not fail for want of this record. */
  private void store(EpochAttempts next) {
    attempts = next;
    try {
      pointer.progress().record(next);
    } catch (IOException | DeposedException e) {
      LOG.warn("could not record the attempts at epoch {}: {}", next.epoch(), e.toString());
    }
  }
}
