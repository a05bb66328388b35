package coref.inference;

import static coref.dataflow.plan.Plan.await;
import static coref.dataflow.plan.Plan.named;
import static coref.dataflow.plan.Plan.note;
import static coref.dataflow.plan.Plan.sequence;
import static coref.dataflow.plan.Plan.stage;
import static coref.dataflow.plan.Plan.step;
import static coref.dataflow.plan.Plan.when;

import coref.dataflow.Counters;
import coref.dataflow.Stage;
import coref.dataflow.plan.Plan;
import coref.inference.context.InferenceSettings.PlacementStrategy;
import coref.inference.context.RecoveryPass;
import coref.inference.context.RoundContext.BlockingMode;
import coref.inference.pass.PassKind;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.stages.admission.AdmitMentionsStage;
import coref.inference.stages.admission.ReadMentionsStage;
import coref.inference.stages.attach.LookUpKeysStage;
import coref.inference.stages.attach.ModelAmendment;
import coref.inference.stages.attach.ReleaseExpansionsStage;
import coref.inference.stages.attach.SendRevisionsStage;
import coref.inference.stages.attach.SummarizeMentionsStage;
import coref.inference.stages.commonvalues.DetectCommonValuesStage;
import coref.inference.stages.commonvalues.DetectCommonValuesStage.ModelToCheck;
import coref.inference.stages.quarantine.UpdateQuarantineStage;
import coref.inference.stages.refit.ModelAmender;
import coref.inference.stages.refit.RefitPolicy;
import coref.inference.superentities.NewMention;
import coref.inference.updates.SummaryRevision;
import java.util.Map;

/**
 * The first steps of a pass, from which {@link PassPlans} chooses. They store the new mentions,
 * settle which model scores them, and summarize them under that model for the search.
 */
final class Admission {
  /**
   * For each shard. So few mentions are summarized in the task that stores them, which saves a
   * barrier. More wait until the model is settled, since an amendment would have that done twice.
   */
  private static final long MAX_EARLY_SUMMARIES = 2000;

  /** A large pass that adds more than this share of the corpus often amends the model. */
  private static final double AMENDING_SHARE = 0.01;

  /** Sends each mention to the shard of its id. */
  static final Plan<PassState> READ =
      step(
          "ReadMentionsStage, and PartyNumbering for one-line filings",
          pass -> read(pass, modelToCheck(pass), /* quarantines= */ false));

  /** Only mentions that get an entity as usual may make a value common. */
  static final Plan<PassState> READ_IN_RECOVERY =
      step(
          "ReadMentionsStage, which also names the suspects",
          pass -> {
            RecoveryPass recovery = pass.recovery();
            read(pass, recovery.resolves() ? modelToCheck(pass) : null, recovery.quarantines());
          });

  /**
   * Most mentions of a base, or of an epoch that doubles the corpus, have no old entity to join.
   */
  static final Plan<PassState> CHOOSE_TO_ATTACH =
      note(
          pass -> {
            if (pass.read > 0
                && pass.read <= pass.previous.mentions()
                && pass.settings.placement() == PlacementStrategy.EDGES) {
              pass.mode = BlockingMode.ATTACHING;
            }
          });

  static final Plan<PassState> ALLOW_A_CHEAP_FIT =
      note(
          pass ->
              pass.mayFit |=
                  pass.spec.kind() instanceof PassKind.LoadStart
                      || RefitPolicy.isCheap(pass.previous, pass.previous.mentions() + pass.read));

  static final Plan<PassState> STORE =
      stage(AdmitMentionsStage.class, pass -> new AdmitMentionsStage(pass.previous.generation()));

  static final Plan<PassState> COUNT_VALUES =
      stage(
          DetectCommonValuesStage.class,
          pass ->
              countValues(pass, pass.previous.mentions(), pass.previous.mentions() + pass.read));

  /**
   * A pass by name holds all of the base's mentions of its names, so their high counts do not mean
   * that they turned common.
   */
  static final Plan<PassState> COUNT_VALUES_OF_BASE =
      stage(
          DetectCommonValuesStage.class,
          pass ->
              pass.previous.model() == null
                  ? countValues(
                      pass, pass.previous.mentions(), pass.previous.mentions() + pass.read)
                  : countValues(pass, 0, pass.previous.model().corpusSize()));

  static final Plan<PassState> UPDATE_QUARANTINE =
      stage(
          UpdateQuarantineStage.class,
          pass -> new UpdateQuarantineStage(pass.previous, pass.models, pass.recovery()));

  static final Plan<PassState> RELEASE_FROM_QUARANTINE =
      when(
          "a mention is in quarantine",
          pass -> pass.previous.quarantine().mentions() > 0,
          UPDATE_QUARANTINE);

  static final Plan<PassState> RELEASE_EXPANSIONS =
      when(
          "the queue of large expansions is due",
          pass ->
              pass.resumes
                  && (pass.spec.releasesExpansions()
                      || (pass.releasesExpansions() && pass.previous.queuedExpansions() > 0)),
          stage(
              ReleaseExpansionsStage.class,
              pass -> new ReleaseExpansionsStage(pass.previous.generation())));

  /** It has to come just before the first sampling. */
  static final Plan<PassState> SEND_REVISIONS =
      stage(
          SendRevisionsStage.class,
          pass ->
              new SendRevisionsStage(
                  pass.context().with(pass.mode), pass.storedUnder().address(), pass.resumes));

  private static final Plan<PassState> SUMMARIZE_NOW =
      sequence(
          stage(
              SummarizeMentionsStage.class,
              pass -> new SummarizeMentionsStage(pass.context().with(pass.mode), pass.amendment)),
          when("they are not attached first", pass -> !pass.attaches(), SEND_REVISIONS),
          note(pass -> pass.isSummarized = true));

  static final Plan<PassState> FIT =
      when(
          "there is no model, or a new one is cheap",
          pass -> pass.mayFit,
          step("fit", Admission::fit));

  static final Plan<PassState> AMEND =
      step("add the values that have turned common to the model", Admission::amend);

  /** This replaces the rows of an earlier {@link SummarizeMentionsStage}. */
  static final Plan<PassState> SUMMARIZE =
      when(
          "the mentions are not summarized under this model",
          pass -> !pass.isSummarized,
          SUMMARIZE_NOW,
          await(Admission::takeResults));

  private Admission() {}

  /** The stages that take the mail of {@link #READ}. */
  @SafeVarargs
  @SuppressWarnings("varargs")
  static Plan<PassState> admit(Plan<PassState>... stages) {
    return named(
        "admit",
        sequence(stages),
        when(
            "the mentions are few",
            Admission::areFew,
            SUMMARIZE_NOW.abridged("summarize them, as below")),
        await(Admission::takeResults));
  }

  private static void read(PassState pass, ModelToCheck modelToCheck, boolean quarantines) {
    Counters counters =
        new ReadMentionsStage(
                pass.spec.mentions(),
                pass.settings.taskBytes(),
                modelToCheck,
                quarantines,
                /* sendsNotes= */ true)
            .runOn(pass.workers, pass.spec.lateMentions());
    pass.totals.add(counters);
    pass.read = counters.get(ReadMentionsStage.READ);
    pass.modelToCheck = modelToCheck;
  }

  /** Null if the model is given, and so is never amended. */
  private static ModelToCheck modelToCheck(PassState pass) {
    ModelRef known = pass.previous.model();
    return pass.given == null
        ? new ModelToCheck(pass.models, known == null ? null : known.address())
        : null;
  }

  private static Stage countValues(PassState pass, long before, long after) {
    DetectCommonValuesStage count =
        DetectCommonValuesStage.of(pass.modelToCheck, pass.previous.model(), before, after);
    return pass.spec.endsRecovery() ? count.andAllThatHaveSurged() : count;
  }

  private static boolean areFew(PassState pass) {
    boolean mayWellAmend = pass.isLarge() && pass.read > AMENDING_SHARE * pass.previous.mentions();
    return !pass.mayFit
        && !mayWellAmend
        && pass.read < MAX_EARLY_SUMMARIES * pass.workers.sharding().shards();
  }

  private static void takeResults(PassState pass, Counters results) {
    results.sums().forEach(pass.totals::add);
    pass.admitted = results;
  }

  private static void fit(PassState pass) {
    pass.model =
        pass.given == null
            ? pass.refits.beforeSearch(pass.model, pass.size())
            : pass.model.with(pass.size().save(pass.given, pass.models)).withRefit(null);
    pass.fitted = pass.model.model();
  }

  /**
   * It also recounts the list of a model that has just taken over. Any summaries that were sent
   * under the model as it was are discarded.
   */
  private static void amend(PassState pass) {
    ModelRef chosen = pass.model.model();
    ModelAmender amender = new ModelAmender(pass.workers, pass.models, pass.settings, pass.epoch());
    boolean takesOver = pass.model.predecessor() != null;
    Map<Long, Long> reported = DetectCommonValuesStage.reported(pass.admitted);
    pass.model = amender.addCommonValues(pass.model, reported);
    if (!takesOver && !pass.model.model().equals(chosen)) {
      pass.amendment = ModelAmendment.of(chosen.address(), pass.model.model().address(), reported);
      var unused = pass.amendment.applyIn(pass.models);
    }
    boolean recounts = takesOver && pass.context().model().commonValues().size() > 0;
    if (pass.isSummarized && (recounts || !pass.model.model().equals(chosen))) {
      pass.isSummarized = false;
      pass.workers.discard(
          NewMention.CHANNEL, SummaryRevision.CHANNEL, LookUpKeysStage.Lookup.CHANNEL);
    }
    if (recounts) {
      pass.model = amender.recountCommonValues(pass.model);
    }
  }
}
