package coref.inference;

import coref.dataflow.Counters;
import coref.dataflow.Stage;
import coref.inference.blocking.BlockingKeyUpdates;
import coref.inference.context.InferenceSettings.PlacementStrategy;
import coref.inference.context.RecoveryPass.RecoveryAction;
import coref.inference.context.RoundContext.BlockingMode;
import coref.inference.pass.PassSpec;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.stages.admission.AdmitMentionsStage;
import coref.inference.stages.admission.DetectCommonValuesStage;
import coref.inference.stages.admission.DetectCommonValuesStage.ModelToCheck;
import coref.inference.stages.admission.DropCarriedSearchStage;
import coref.inference.stages.admission.ReadMentionsStage;
import coref.inference.stages.admission.UpdateQuarantineStage;
import coref.inference.stages.attach.SendRevisionsStage;
import coref.inference.stages.attach.SummarizeMentionsStage;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.refit.ModelAmender;
import coref.inference.stages.refit.ModelState;
import coref.inference.stages.refit.RefitPolicy;
import coref.inference.stages.refit.RefitRunner;
import coref.inference.superentities.NewMention;
import coref.inference.updates.SummaryRevision;
import coref.model.Model;
import java.util.Optional;

/**
 * The first step of a pass: stores the new mentions, settles which model scores them, and
 * summarizes them under that model for the search.
 */
final class Admission {
  /**
   * What the search starts from.
   *
   * @param read how many mentions the pass has read, repeats included
   * @param newEvidence whether it has read any mention or decision, or a refit is at work
   * @param revisions sends the old mentions that have to be summarized again
   * @param summarized the counters of the stage that summarized the new mentions
   * @param refitted whether the pass has begun by fitting a model and rescoring under it
   */
  record Admitted(
      long read,
      boolean newEvidence,
      SendRevisionsStage revisions,
      Counters summarized,
      boolean refitted) {}

  /**
   * For each shard. So few mentions are summarized in the task that stores them, which saves a
   * stage. More wait until the model is settled, since an amendment would have that done twice.
   */
  private static final long MAX_FUSED_MENTIONS = 2000;

  private final PassState pass;
  private final PassSpec spec;
  private final ResolutionState previous;
  private final RefitRunner refits;
  private final Model given;

  /** With a model given, none is fitted or amended. */
  Admission(PassState pass, RefitRunner refits, Model given) {
    this.pass = pass;
    this.spec = pass.spec;
    this.previous = pass.previous;
    this.refits = refits;
    this.given = given;
  }

  /** Returns nothing if the corpus still has no mention. */
  Optional<Admitted> run() {
    ModelRef known = previous.model();
    long read = read();
    boolean newEvidence =
        read + pass.totals.get(DecisionStages.DECISION_EVENTS) > 0
            || spec.refitRequested()
            || previous.refit() != null;
    boolean keepsModel = known != null && (spec.isRecovery() || !mayFit(read));
    boolean fused = keepsModel && read < MAX_FUSED_MENTIONS * pass.workers.sharding().shards();
    Stage store = storeStage(read);
    Counters stored =
        pass.workers.run(fused ? store.then(summarizeStage(revisions(read, known))) : store);
    stored.sums().forEach(pass.totals::add);
    if (pass.size().mentions() == 0) {
      return Optional.empty();
    }
    if (!keepsModel) {
      pass.model = chooseModel();
    }
    ModelRef chosen = pass.model.model();
    boolean amended = !spec.isRecovery() && amendModel(stored, fused);
    // With no entities, none is stored under another model.
    SendRevisionsStage revisions = revisions(read, known == null ? pass.model.model() : chosen);
    Counters summarized = stored;
    if (!fused || amended) {
      // This replaces the rows of an earlier SummarizeMentionsStage.
      summarized = pass.workers.run(summarizeStage(revisions));
      pass.totals.add(summarized);
    }
    return Optional.of(
        new Admitted(read, newEvidence, revisions, summarized, !chosen.equals(known)));
  }

  /** Sends each mention to the shard of its id, and returns how many there were. */
  private long read() {
    Counters counters =
        new ReadMentionsStage(
                spec.mentions(), pass.settings.taskBytes(), modelToCheck(), spec.quarantines())
            .runOn(pass.workers);
    pass.totals.add(counters);
    return counters.get(ReadMentionsStage.READ);
  }

  /** Null if this pass does not look for values that have turned common. */
  private ModelToCheck modelToCheck() {
    ModelRef known = previous.model();
    return given == null && spec.resolvesMentions()
        ? new ModelToCheck(pass.models, known == null ? null : known.address())
        : null;
  }

  private boolean mayFit(long read) {
    return spec.beginsLoad()
        || (!spec.isByName() && RefitPolicy.isCheap(previous, previous.mentions() + read));
  }

  private Stage storeStage(long read) {
    Stage store = new AdmitMentionsStage(previous.generation()).then(countValuesStage(read));
    if (spec.isRecovery() || previous.quarantine().mentions() > 0) {
      store = store.then(new UpdateQuarantineStage(previous, pass.models, spec.recovery()));
    }
    return dropsCarriedSearch(previous, spec) ? store.then(new DropCarriedSearchStage()) : store;
  }

  private Stage countValuesStage(long read) {
    // A pass by name holds all of the base's mentions of its names, so their high counts do not
    // mean that they turned common.
    boolean ofBase = spec.isByName() && previous.model() != null;
    long before = ofBase ? 0 : previous.mentions();
    long after = ofBase ? previous.model().corpusSize() : before + read;
    DetectCommonValuesStage count =
        DetectCommonValuesStage.of(modelToCheck(), previous.model(), before, after);
    return spec.endsRecovery() ? count.andAllThatHaveSurged() : count;
  }

  /**
   * An epoch that fails without any mention gives up its refit, if it has one that may be at fault,
   * and otherwise the search that was carried over. A purge begins its refit again at once, so that
   * refit is blamed only the first time.
   */
  static boolean dropsCarriedSearch(ResolutionState previous, PassSpec spec) {
    RefitProgress refit = previous.refit();
    boolean mayBlameRefit =
        previous.model() != null
            && (spec.refitRequested()
                || (refit != null
                    && (!refit.forPurge() || previous.model().refitGivenUp() == null)));
    return spec.is(RecoveryAction.ABANDON_REFIT) && !mayBlameRefit;
  }

  private ModelState chooseModel() {
    return given == null
        ? refits.beforeSearch(pass.model, pass.size())
        : pass.model.with(pass.size().save(given, pass.models)).withRefit(null);
  }

  /**
   * Adds the values that have turned common, and recounts the list of a model that has just taken
   * over. Returns whether it did either. Any summaries that were sent are then discarded.
   */
  private boolean amendModel(Counters stored, boolean summariesWereSent) {
    ModelRef chosen = pass.model.model();
    ModelAmender amender = new ModelAmender(pass.workers, pass.models, pass.settings, pass.epoch());
    boolean takesOver = pass.model.predecessor() != null;
    pass.model = amender.addCommonValues(pass.model, DetectCommonValuesStage.reported(stored));
    boolean recounts = takesOver && pass.context().model().commonValues().size() > 0;
    boolean amends = recounts || !pass.model.model().equals(chosen);
    if (amends && summariesWereSent) {
      pass.workers.discard(
          NewMention.CHANNEL, SummaryRevision.CHANNEL, BlockingKeyUpdates.KeyUpdate.CHANNEL);
    }
    if (recounts) {
      pass.model = amender.recountCommonValues(pass.model);
    }
    return amends;
  }

  private SendRevisionsStage revisions(long read, ModelRef storedUnder) {
    BlockingMode indexing =
        spec.isByName() ? BlockingMode.INDEXING_STRICTLY : BlockingMode.INDEXING;
    BlockingMode mode = attachesFirst(read) ? BlockingMode.ATTACHING : indexing;
    return new SendRevisionsStage(
        pass.context().with(mode), storedUnder.address(), spec.resumesSearch());
  }

  /**
   * Most mentions of a base, or of an epoch that doubles the corpus, have no old entity to join.
   */
  private boolean attachesFirst(long read) {
    return read > 0
        && read <= previous.mentions()
        && !spec.isByName()
        && spec.resolvesMentions()
        && pass.settings.placement() == PlacementStrategy.EDGES;
  }

  /**
   * Revisions have to be sent in the stage just before {@link
   * coref.inference.stages.attach.InitialClusteringStage}. An epoch that attaches first has further
   * stages in between, and sends them later.
   */
  private static Stage summarizeStage(SendRevisionsStage revisions) {
    Stage summarize = new SummarizeMentionsStage(revisions.context());
    return revisions.context().attaching() ? summarize : summarize.then(revisions);
  }
}
