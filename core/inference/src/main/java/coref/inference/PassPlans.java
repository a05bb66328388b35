package coref.inference;

import static coref.dataflow.plan.Plan.named;
import static coref.dataflow.plan.Plan.note;
import static coref.dataflow.plan.Plan.sequence;
import static coref.dataflow.plan.Plan.stage;
import static coref.dataflow.plan.Plan.step;
import static coref.dataflow.plan.Plan.stopIf;
import static coref.dataflow.plan.Plan.when;

import coref.dataflow.plan.Plan;
import coref.inference.context.CounterNames;
import coref.inference.context.RecoveryPass.RecoveryAction;
import coref.inference.context.RoundContext.BlockingMode;
import coref.inference.context.RoundContext.Marks;
import coref.inference.pass.PassKind;
import coref.inference.stages.ids.SettleIds;
import coref.inference.stages.rebuild.DropCarriedSearchStage;
import coref.inference.stages.rounds.Rounds;
import coref.inference.stages.rounds.Search;
import java.util.function.Function;

/** The plan of each kind of pass. {@code coref plan} prints them. */
final class PassPlans {
  private static final Plan<PassState> ERASE =
      when(
          "mentions are erased or withdrawn",
          Corrections::anyErased,
          step("remove them, and sample their entities again", Corrections::erase));

  /** Withdrawn mentions can still be erased, and their decisions revoked. */
  private static final Plan<PassState> STOP_IF_EMPTY =
      stopIf(
          "the corpus has no mention",
          PassState::isEmpty,
          sequence(ERASE, enforceDecisions(pass -> Marks.NONE), note(PassState::finishEmpty))
              .abridged("erase, and store the decisions"));

  private static final Plan<PassState> AFTER_SEARCH =
      sequence(
          ERASE,
          enforceDecisions(PassState::allowedMarks),
          stopIf(
              "no mention is left",
              PassState::isEmpty,
              step("drop the model and its tables", Corrections::startAfresh)),
          when(
              "a snapshot will show this pass",
              pass -> pass.spec.published() != null && pass.previous.mentions() > 0,
              SettleIds.PLAN.within(
                  pass -> new SettleIds(pass.context(), pass.spec.published()),
                  (pass, ids) -> pass.totals.add(SettleIds.RENAMED, ids.renamed()))),
          note(PassState::addGainToScore));

  private static final Plan<PassState> LEAVE_CARRIED_SEARCH =
      step("leave the search that was carried over to a later pass", pass -> pass.resumes = false);

  /** The ordinary pass. It also takes a first load that is no base, and the work of a refit. */
  private static final Plan<PassState> DAY =
      resolve(
          "day",
          Admission.ALLOW_A_CHEAP_FIT,
          Admission.RELEASE_EXPANSIONS,
          search(Searches::ofDay, Rounds.SEARCH));

  /** A small epoch's time goes to its barriers, and most of those to rounds that move little. */
  private static final Plan<PassState> FEED =
      resolve(
          "feed",
          note(pass -> pass.totals.add(CounterNames.SHORT_PASSES, 1)),
          sequence(),
          search(Searches::ofFeed, Rounds.SEARCH_ONE_ROUND));

  private static final Plan<PassState> BASE =
      named(
          "base",
          Admission.READ,
          step("pair strictly", pass -> pass.mode = BlockingMode.INDEXING_STRICTLY),
          Admission.admit(
              Admission.STORE,
              Admission.COUNT_VALUES_OF_BASE,
              Admission.RELEASE_FROM_QUARANTINE,
              Admission.RELEASE_EXPANSIONS),
          STOP_IF_EMPTY,
          Admission.FIT,
          Admission.AMEND,
          Admission.SUMMARIZE,
          note(pass -> pass.search = Searches.ofBase(pass)),
          ofSearch(Rounds.SEARCH),
          note(PassState::endSearch),
          AFTER_SEARCH,
          step("take a refit one step on", Refits::afterPartOfBase),
          note(PassState::finish));

  /** It does no optional work: it neither amends the model nor advances a refit. */
  private static final Plan<PassState> RECOVERY =
      named(
          "recovery",
          LEAVE_CARRIED_SEARCH,
          Admission.READ_IN_RECOVERY,
          when(
              "it resolves new mentions",
              pass -> pass.recovery().resolves(),
              Admission.CHOOSE_TO_ATTACH),
          Admission.admit(
              Admission.STORE,
              Admission.COUNT_VALUES,
              Admission.UPDATE_QUARANTINE,
              when(
                  "the epoch fails without any mention, and has no refit to give up",
                  Refits::dropsCarriedSearch,
                  stage(DropCarriedSearchStage.class, pass -> new DropCarriedSearchStage()))),
          STOP_IF_EMPTY,
          Admission.FIT,
          Admission.SUMMARIZE,
          search(Searches::ofRecovery, Rounds.SEARCH),
          AFTER_SEARCH,
          step("pause the refit, or give it up", Refits::afterRecovery),
          note(PassState::finishRecovery));

  /** Goes on where the last pass has left a long chain of decisions unfinished. */
  private static final Plan<PassState> REGROUP =
      named(
          "regroup",
          LEAVE_CARRIED_SEARCH,
          step("enforce the decisions that are left", Corrections::regroupFurther),
          note(PassState::addGainToScore),
          step("pause the refit", pass -> pass.model = pass.refits.standStill(pass.model)),
          note(PassState::finishStep));

  private PassPlans() {}

  static Plan<PassState> of(PassKind kind) {
    if (kind instanceof PassKind.Feed) {
      return FEED;
    }
    if (kind instanceof PassKind.ByName) {
      return BASE;
    }
    if (kind instanceof PassKind.Recovery recovery) {
      return recovery.pass().action() == RecoveryAction.REGROUP ? REGROUP : RECOVERY;
    }
    if (kind instanceof PassKind.AfterSteps || kind instanceof PassKind.Restored) {
      return sequence(LEAVE_CARRIED_SEARCH, DAY);
    }
    return DAY;
  }

  /** What a day and a feed have in common. */
  private static Plan<PassState> resolve(
      String name,
      Plan<PassState> afterReading,
      Plan<PassState> whileAdmitting,
      Plan<PassState> search) {
    return named(
        name,
        Admission.READ,
        Admission.CHOOSE_TO_ATTACH,
        afterReading,
        Admission.admit(
            Admission.STORE,
            Admission.COUNT_VALUES,
            Admission.RELEASE_FROM_QUARANTINE,
            whileAdmitting),
        STOP_IF_EMPTY,
        Admission.FIT,
        Admission.AMEND,
        Admission.SUMMARIZE,
        search,
        AFTER_SEARCH,
        step("take a refit one step on", Refits::afterDay),
        note(PassState::finish));
  }

  private static Plan<PassState> search(Function<PassState, Search> begin, Plan<Search> rounds) {
    return sequence(
        note(pass -> pass.search = begin.apply(pass)),
        when(
            "the mentions are fewer than those stored",
            PassState::attaches,
            ofSearch(Rounds.ATTACH),
            Admission.SEND_REVISIONS),
        ofSearch(rounds),
        note(PassState::endSearch));
  }

  private static Plan<PassState> ofSearch(Plan<Search> plan) {
    return plan.within(pass -> pass.search, (pass, search) -> {});
  }

  private static Plan<PassState> enforceDecisions(Function<PassState, Marks> marks) {
    return step(
        "enforce the decisions that the pass concerns",
        pass -> Corrections.enforceDecisions(pass, marks.apply(pass)));
  }
}
