package coref.inference.context;

import coref.dataflow.KeyRange;
import java.io.Serializable;

/**
 * What a pass does in an epoch that has kept failing. Such a pass does no optional work, since that
 * might be what fails: it takes no step of a refit, and leaves the search that was carried over to
 * the next ordinary pass.
 *
 * @param keys the quarantined mentions that {@code RETRY} and {@code CONFIRM} concern
 * @param error what to record as the reason for a quarantine
 */
public record RecoveryPass(RecoveryAction action, KeyRange keys, String error)
    implements Serializable {
  /** The next step in regrouping a long chain of decisions. */
  public static final RecoveryPass STEP =
      new RecoveryPass(RecoveryAction.REGROUP, KeyRange.NONE, null);

  /** What becomes of the mentions. */
  public enum RecoveryAction {
    /** The source's mentions are resolved as usual. */
    RESOLVE,
    /**
     * They are stored and quarantined as a group. Some may be harmless, so all are pending, to be
     * tried again.
     */
    SUSPECT,
    /** The source's one mention is stored and quarantined, until a retry is requested. */
    QUARANTINE,
    /** Pending mentions leave the quarantine, and are resolved. */
    RETRY,
    /** A pending mention has failed alone, and stays until a retry is requested. */
    CONFIRM,
    /** There are no mentions. The refit is given up, or else the search that was carried over. */
    ABANDON_REFIT,
    /** There are no mentions, and no failure. What was carried over is left for the next pass. */
    REGROUP
  }

  /** Whether its mentions are new ones that get an entity as usual. */
  public boolean resolves() {
    return action == RecoveryAction.RESOLVE;
  }

  public boolean quarantines() {
    return action == RecoveryAction.SUSPECT || action == RecoveryAction.QUARANTINE;
  }
}
