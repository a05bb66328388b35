package coref.inference;

import coref.inference.context.CounterNames;
import coref.inference.context.RecoveryPass.RecoveryAction;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.stages.erasure.RemoveErasedMentionsStage;
import coref.inference.stages.fitting.NewSourceDetector;

/** The last step of a pass: notes what has arrived since the fit, and takes a refit one step on. */
final class Refits {
  private Refits() {}

  static void afterDay(PassState pass) {
    countArrivals(pass);
    advance(pass, isOutgrown(pass));
  }

  /** The fit has seen a base's mentions, so they tell only of sources that it has missed. */
  static void afterPartOfBase(PassState pass) {
    countArrivals(pass);
    if (!pass.hasRefitted()) {
      ModelRef counted = pass.model.model();
      pass.model = pass.model.with(NewSourceDetector.inherit(counted, counted));
    }
    advance(pass, /* isOutgrown= */ false);
  }

  static void afterRecovery(PassState pass) {
    countArrivals(pass);
    pass.model =
        pass.recovery().action() == RecoveryAction.ABANDON_REFIT
            ? pass.refits.giveUpAfterFailure(pass.model, pass.size())
            : pass.refits.duringRecovery(pass.model, pass.size(), isOutgrown(pass));
  }

  /**
   * An epoch that fails without any mention gives up its refit, if it has one that may be at fault,
   * and otherwise the search that was carried over. A purge begins its refit again at once, so that
   * refit is blamed only the first time.
   */
  static boolean dropsCarriedSearch(PassState pass) {
    ResolutionState previous = pass.previous;
    RefitProgress refit = previous.refit();
    boolean mayBlameRefit =
        previous.model() != null
            && (pass.spec.refitRequested()
                || (refit != null
                    && (!refit.forPurge() || previous.model().refitGivenUp() == null)));
    return pass.recovery().action() == RecoveryAction.ABANDON_REFIT && !mayBlameRefit;
  }

  private static void countArrivals(PassState pass) {
    if (!pass.hasRefitted()) {
      long added = pass.totals.get(CounterNames.ADDED);
      pass.model =
          pass.model.with(
              NewSourceDetector.add(pass.model.model(), pass.admitted, added, pass.models));
    }
    long removed = pass.totals.get(RemoveErasedMentionsStage.REMOVED);
    pass.model = pass.model.with(pass.model.model().afterRemoving(removed, pass.size().mentions()));
  }

  /** A refit's own review can make a row shrink and grow again, which must not call for another. */
  private static boolean isOutgrown(PassState pass) {
    boolean unseen = pass.read > 0 || pass.model.model().corpusSize() != pass.size().mentions();
    return pass.given == null && unseen && pass.totals.get(CounterNames.OUTGROWN) > 0;
  }

  private static void advance(PassState pass, boolean isOutgrown) {
    if (pass.given == null) {
      boolean needed = isOutgrown || (pass.spec.refitRequested() && !pass.hasRefitted());
      pass.model = pass.refits.afterSearch(pass.model, pass.size(), needed, pass.totals);
    }
  }
}
