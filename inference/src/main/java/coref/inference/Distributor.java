package coref.inference;

import coref.inference.context.Context;
import coref.inference.context.Context.Mode;
import coref.inference.context.Counts;
import coref.inference.context.Models;
import coref.inference.context.Recovery;
import coref.inference.context.Settings;
import coref.inference.dataflow.Pipeline;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Resolution;
import coref.inference.schema.Resolution.Fitted;
import coref.inference.schema.Resolution.Slice;
import coref.inference.schema.Tables;
import coref.inference.stages.admission.Admit;
import coref.inference.stages.admission.Read;
import coref.inference.stages.admission.Source;
import coref.inference.stages.admission.Source.NamePass;
import coref.inference.stages.admission.UpdateQuarantine;
import coref.inference.stages.attach.Dispatch;
import coref.inference.stages.attach.DispatchRevisions;
import coref.inference.stages.decisions.Decisions;
import coref.inference.stages.fitting.CountBearers;
import coref.inference.stages.fitting.CountBearers.Watch;
import coref.inference.stages.fitting.SourceGrowth;
import coref.inference.stages.refit.Refitting;
import coref.inference.stages.refit.Refitting.Size;
import coref.inference.stages.refit.Refitting.State;
import coref.inference.stages.rounds.Rounds;
import coref.inference.stages.rounds.StoppingRule;
import coref.model.Model;
import java.util.List;

/** Drives the stages of an epoch. It sees tallies and a bounded sample, never the corpus. */
public final class Distributor {
  /** The new resolution, the whole epoch's {@link Counts}, and those of each round. */
  public record Outcome(Resolution resolution, Tally totals, List<Tally> rounds) {}

  /** Of the mentions of an epoch. */
  private static final double NOTABLE_SHARE = 0.02;

  private final Models models;
  private final Settings settings;
  private final Model given;
  private final Refitting refitting;

  /** With a model given, none is ever fitted. */
  public Distributor(Models models, Settings settings, Model given) {
    this.models = models;
    this.settings = settings;
    this.given = given;
    this.refitting = new Refitting(models, settings);
  }

  /**
   * Takes up the source's mentions and any work left over. Once the stages that it leaves deferred
   * have run, every mention is assigned, and {@link Tables#CHANGES} says what became different.
   *
   * @param refit whether to begin a refit although the corpus has not outgrown its model
   * @throws coref.inference.context.OverflowException if the source has to be taken in shares
   */
  public Outcome advance(Pipeline workers, Resolution previous, Source source, boolean refit) {
    Fitted known = previous.model();
    Recovery recovery = source.recovery();
    Watch watch =
        given != null || recovery != null
            ? null
            : new Watch(models, known == null ? null : known.address());
    Tally totals = new Read(source, settings.taskBytes(), watch).runOn(workers);
    long epoch = previous.epoch() + 1;
    State state =
        new State(previous.model(), previous.generation(), previous.score(), previous.refit());
    long atMost = previous.mentions() + totals.get(Read.READ);
    NamePass byName = source.namePass();
    // Such a pass has all of the epoch's mentions of its names, which is no surge.
    Stage count =
        byName == null
            ? CountBearers.of(known, previous.mentions(), atMost)
            : CountBearers.of(known, byName.before(), byName.after());
    Stage admit = new Admit(previous.generation()).then(count);
    if (recovery != null || previous.quarantine().mentions() > 0) {
      admit = admit.then(new UpdateQuarantine(previous, models, recovery));
    }
    // If no fit is near, mentions are summarized in the task that admits them.
    // A corpus that has more of some names than of others would mislead a fit.
    boolean biased = byName != null && !byName.last();
    boolean mayFit = source.beginsLoad() || (!biased && Refitting.isCheap(previous, atMost));
    boolean stays = known != null && (recovery != null || !mayFit);
    long read = totals.get(Read.READ);
    // Most mentions of an epoch that doubles the corpus would find no old entity to join.
    boolean doubling = byName == null ? read > previous.mentions() : byName.doubling();
    boolean attaching =
        read > 0
            && !doubling
            && recovery == null
            && settings.placement() == Settings.Placement.EDGES;
    Mode mode = attaching ? Mode.ATTACHING : Mode.LISTING;
    Tally admitted =
        workers.run(
            stays ? admit.then(dispatch(revisions(epoch, state, mode, known, recovery))) : admit);
    admitted.sums().forEach(totals::add);
    long mentions = previous.mentions() + totals.get(Counts.ADDED);
    if (mentions == 0) {
      return new Outcome(previous, totals, List.of());
    }
    Size size = new Size(mentions, previous.companies() + totals.get(Counts.COMPANIES));
    if (!stays) {
      state =
          given == null
              ? refitting.beforeSearch(workers, previous, state, size, refit, source)
              : new State(refitting.save(given, size), state.generation(), state.score(), null);
    }
    Fitted storedUnder = state.model();
    if (recovery == null) {
      state = refitting.amend(state, CountBearers.reported(admitted));
    }
    // With no entities, none is stored under another model.
    Fitted former = known == null ? state.model() : storedUnder;
    DispatchRevisions revisions = revisions(epoch, state, mode, former, recovery);
    Context search = revisions.context();
    Tally dispatched = admitted;
    if (!stays || !state.model().equals(storedUnder)) {
      // It drops the messages of an earlier Dispatch, and overwrites its rows.
      dispatched = workers.run(dispatch(revisions));
      totals.add(dispatched);
    }
    boolean refitted = !storedUnder.equals(known);
    Slice review = recovery == null ? refitting.review(state, refitted) : null;
    boolean quarantines = recovery != null && recovery.quarantines();
    List<Tally> rounds =
        Rounds.search(
            workers,
            quarantines ? search.withoutRounds() : search,
            revisions,
            review,
            (attaching || byName != null) && review == null
                ? StoppingRule.afterAttaching(read)
                : StoppingRule.THOROUGH);
    rounds.forEach(totals::add);
    for (Tally round : Deciding.enforce(workers, context(epoch, state), totals)) {
      rounds.add(round);
      totals.add(round);
    }
    long score = state.score() + totals.get(Counts.GAIN);
    Fitted model = state.model();
    if (!refitted) {
      model = SourceGrowth.add(model, dispatched, totals.get(Counts.ADDED), models);
    }
    state = new State(model, state.generation(), score, state.refit());
    if (review != null) {
      state = Refitting.reviewed(state, review);
    }
    if (recovery != null) {
      state = refitting.duringRecovery(workers, state, size, epoch, recovery);
    } else if (biased) {
      state = refitting.standStill(workers, state, epoch);
    } else if (given == null) {
      state = refitting.afterSearch(workers, previous, state, size, refit && !refitted);
    }

    long restless =
        totals.get(Counts.RESTLESS) + (isWorthUnsealingNow(totals, previous, review) ? 1 : 0);
    Resolution resolution =
        new Resolution(
            epoch,
            mentions,
            previous.entities() + totals.get(Counts.ENTITIES),
            state.score(),
            previous.conflicts() + totals.get(Counts.CONFLICTS),
            state.model(),
            state.generation(),
            restless,
            state.refit(),
            restless == 0 && state.refit() == null ? mentions : previous.mentionsWhenSettled(),
            size.companies(),
            previous.decisions() + totals.get(Decisions.STANDING),
            previous.contradicted() + totals.get(Decisions.CONTRADICTED),
            UpdateQuarantine.after(previous.quarantine(), totals));
    return new Outcome(resolution, totals, rounds);
  }

  /**
   * Whether the mentions that were marked for {@link coref.inference.updates.Unsealing} call for an
   * epoch of their own. A large day always marks a few, which wait for the next mentions. So do
   * those of an idle epoch, or an entity that comes together again would keep the service busy for
   * ever.
   */
  private static boolean isWorthUnsealingNow(Tally totals, Resolution previous, Slice review) {
    long marked = totals.get(Counts.UNSEALED);
    long read = totals.get(Read.READ);
    return marked > 0
        && (review != null
            || read > previous.mentions()
            || (read > 0 && marked >= NOTABLE_SHARE * read));
  }

  /**
   * Revisions are sent in the stage before {@link coref.inference.stages.attach.Gather}, which
   * attaching puts off.
   */
  private static Stage dispatch(DispatchRevisions revisions) {
    Stage dispatch = new Dispatch(revisions.context());
    return revisions.context().attaching() ? dispatch : dispatch.then(revisions);
  }

  private DispatchRevisions revisions(
      long epoch, State state, Mode mode, Fitted storedUnder, Recovery recovery) {
    return new DispatchRevisions(
        context(epoch, state).with(mode), storedUnder.address(), recovery == null);
  }

  private Context context(long epoch, State state) {
    return new Context(
        epoch, 0, settings, models, state.model().address(), state.generation(), Mode.LISTING);
  }
}
