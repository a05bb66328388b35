package coref.inference.stages.refit;

import coref.inference.context.Context;
import coref.inference.context.Counts;
import coref.inference.context.Models;
import coref.inference.context.Recovery;
import coref.inference.context.RefitRoom;
import coref.inference.context.Settings;
import coref.inference.dataflow.Tally;
import coref.inference.dataflow.Workers;
import coref.inference.schema.Resolution;
import coref.inference.schema.Resolution.Fitted;
import coref.inference.schema.Resolution.Phase;
import coref.inference.schema.Resolution.Refit;
import coref.inference.schema.Resolution.Slice;
import coref.inference.stages.admission.Source;
import coref.inference.stages.fitting.CountBearers;
import coref.inference.stages.fitting.Fitting;
import coref.inference.stages.fitting.SourceGrowth;
import coref.inference.stages.fitting.Survey;
import coref.inference.stages.fitting.Trial;
import coref.inference.stages.rounds.Probe;
import coref.model.CommonValues;
import coref.model.Model;
import coref.model.Sample;
import coref.model.SampleBySource;
import coref.model.mentions.Mention;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the model fit for the corpus, without stopping the epochs.
 *
 * <p>A refit has three phases. The model is fitted on a sample, beside the epochs. Each epoch then
 * rescores one slice of the corpus into the other generation's tables, and the last one switches to
 * them. Finally each epoch reviews one slice of the entities under the new model. A corpus that is
 * tiny, or that this epoch has more than doubled, goes through all of it at once.
 *
 * <p>Rescoring is dear, so a load avoids it. A bulk load's model is fitted to all of its mentions
 * while they are in the log. That of another load is made for a larger corpus than it has seen. At
 * the end of the load it stays, if its size is about right and no new one beats it in a {@link
 * Trial}.
 */
public final class Refitting {
  /**
   * The growth since the fit that calls for another, at the next lull in ingest. A refit costs most
   * of what resolving the corpus again would, and a model that is 16 times too small loses up to
   * 0.009 of F1.
   */
  private static final int GROWTH = 8;

  /** With this much, it does not wait for a lull. */
  private static final int GROWTH_WHILE_BUSY = 32;

  /** A model that is so many times too large loses about 0.002 of F1. */
  private static final int MAX_OVERSIZE = 3;

  /** A model of fewer mentions than this has much to learn, and is refitted when they double. */
  private static final long YOUNG = 50_000;

  private static final long TINY = 10_000;

  /** An epoch that adds no more than this share of the corpus is no part of a load. */
  private static final double LULL = 0.01;

  private static final int QUIET_EPOCHS = 2;

  private static final Refit TRYING = new Refit(Phase.TRYING, null, null, 0);
  private static final Refit FITTING = new Refit(Phase.FITTING, null, null, 0);

  private final Models models;
  private final Settings settings;

  /** Lost with the distributor, whose successor fits again. */
  private CompletableFuture<Trial> fitting;

  /** The corpus that it sees. */
  private Size surveyed;

  private long surveyedBytes;

  /** A corpus's mentions, and how many of them are of companies. */
  public record Size(long mentions, long companies) {
    /** A type with less than this share is no reason to rescore all the rest. */
    private static final double NOTABLE = 0.01;

    /** Each type has weights of its own, and one may begin to come long after the other. */
    boolean hasGrown(int times, Fitted model) {
      return mentions >= times * model.corpusSize()
          || hasGrown(times, model.companies(), companies)
          || hasGrown(times, model.corpusSize() - model.companies(), mentions - companies);
    }

    private boolean hasGrown(int times, long then, long now) {
      return now >= times * then && now >= NOTABLE * mentions;
    }
  }

  /** The model in use, its tables, the score under it, and the refit under way or null. */
  public record State(Fitted model, int generation, long score, Refit refit) {
    State with(Refit refit) {
      return new State(model, generation, score, refit);
    }

    boolean is(Phase phase) {
      return refit != null && refit.phase() == phase;
    }

    boolean isFitting() {
      return is(Phase.TRYING) || is(Phase.FITTING);
    }
  }

  public Refitting(Models models, Settings settings) {
    this.models = models;
    this.settings = settings;
  }

  public Fitted save(Model model, Size size) {
    return new Fitted(
        model.version(), models.save(model), size.mentions, size.companies, model.corpusSize());
  }

  /** Whether rescoring all that there was costs little beside an epoch that ends with so many. */
  public static boolean isCheap(Resolution previous, long mentions) {
    return previous.mentions() <= Math.max(TINY, mentions / 2);
  }

  /**
   * The entities to review in this pass, or null. A refit that was made at once is reviewed at
   * once: its single slice would hold all that later passes add.
   */
  public Slice review(State state, boolean refittedAtOnce) {
    boolean now = refittedAtOnce || models.roomForRefit() == RefitRoom.ENOUGH;
    return now && state.is(Phase.REVIEWING) ? state.refit.slice() : null;
  }

  /** The state once the search has reviewed a slice. */
  public static State reviewed(State state, Slice slice) {
    return state.with(
        slice.next() == null ? null : new Refit(Phase.REVIEWING, null, slice.next(), 0));
  }

  /** Runs after the epoch's mentions are admitted, and before they are resolved. */
  public State beforeSearch(
      Workers workers,
      Resolution previous,
      State state,
      Size size,
      boolean requested,
      Source source) {
    if (state.model == null) {
      return new State(fit(workers, source, size, CommonValues.NONE), 0, 0, null);
    }
    boolean due =
        source.beginsLoad()
            || (isCheap(previous, size.mentions)
                && (requested || isOutgrown(state.model, previous, size)));
    if (!due || !models.mayRefitAtOnce()) {
      return state;
    }
    giveUp(workers, state);
    CommonValues common = models.load(state.model.address()).commonValues();
    Fitted model = fit(workers, source, size, common);
    Refit refit = new Refit(Phase.RESCORING, model, new Slice(0, 1), 0);
    return rescore(workers, state.with(refit), previous.epoch() + 1, false, true);
  }

  /**
   * Adds values that have turned common to the model in use. A model that has just taken over also
   * gets those that its predecessor was given while the corpus was being rescored.
   */
  public State amend(State state, Map<Long, Long> reported) {
    Fitted predecessor = state.is(Phase.REVIEWING) ? state.refit.model() : null;
    if (reported.isEmpty() && predecessor == null) {
      return state;
    }
    Fitted old = state.model;
    Model model = models.load(old.address()).with(CommonValues.NONE.with(reported));
    Refit refit = state.refit;
    if (predecessor != null) {
      model = model.with(models.load(predecessor.address()).commonValues());
      refit = new Refit(Phase.REVIEWING, null, refit.slice(), 0);
    }
    Fitted amended =
        model.version().equals(old.version())
            ? old
            : new Fitted(
                model.version(),
                models.save(model),
                old.corpusSize(),
                old.companies(),
                old.madeFor(),
                old.arrived());
    return new State(amended, state.generation, state.score, refit);
  }

  /** Runs after the search: takes a refit one step on, and begins one if it is due. */
  public State afterSearch(
      Workers workers, Resolution previous, State state, Size size, boolean requested) {
    long added = size.mentions - previous.mentions();
    if (requested && !state.is(Phase.RESCORING)) {
      state = state.with(FITTING);
    } else if (size.hasGrown(GROWTH_WHILE_BUSY, state.model)
        && !state.is(Phase.RESCORING)
        && !state.isFitting()) {
      state = state.with(TRYING);
    } else if (state.is(Phase.DUE)
        || (state.refit == null
            && (isOversized(state.model, size)
                || isOutgrown(state.model, previous, size)
                || SourceGrowth.callsForFit(state.model, models, size.mentions)))) {
      state = state.with(awaitLull(state.refit, added <= LULL * size.mentions));
    }
    RefitRoom room = models.roomForRefit();
    if (room == RefitRoom.NONE && state.refit != null && state.refit.needsRoom()) {
      return giveUp(workers, state);
    }
    boolean advancing = room == RefitRoom.ENOUGH;
    if (state.is(Phase.TRYING) && hasFitted(workers, state, size, added)) {
      state = judge(state);
    }
    if (advancing && state.is(Phase.FITTING) && hasFitted(workers, state, size, added)) {
      Slice first = new Slice(0, slices(size, workers.sharding().shards()));
      Model model = takeTrial().model().with(CountBearers.underrated(workers));
      state = state.with(new Refit(Phase.RESCORING, save(model, surveyed), first, 0));
    }
    return state.is(Phase.RESCORING)
        ? rescore(workers, state, previous.epoch() + 1, true, advancing)
        : state;
  }

  /** So many that none has too many mentions for a shard, or too many bytes. */
  private int slices(Size size, int shards) {
    long perSlice = settings.sliceMentions() * shards;
    long byCount = (size.mentions + perSlice - 1) / perSlice;
    long byBytes = 1 + surveyedBytes / shards / settings.textBytes();
    return Math.toIntExact(Math.max(byCount, byBytes));
  }

  /** Takes the place of {@link #afterSearch}: the refit stands still, or is given up. */
  public State duringRecovery(
      Workers workers, State state, Size size, long epoch, Recovery recovery) {
    if (recovery.action() == Recovery.Action.ABANDON_REFIT) {
      // The model counts as tried on this corpus, or the same refit would be due again at once.
      Fitted old = state.model;
      Fitted tried =
          new Fitted(
              old.version(),
              old.address(),
              size.mentions,
              size.companies,
              Math.min(old.madeFor(), size.mentions));
      return giveUp(workers, new State(tried, state.generation, state.score, state.refit));
    }
    return standStill(workers, state, epoch);
  }

  /** Takes the place of {@link #afterSearch}: no refit begins or advances. */
  public State standStill(Workers workers, State state, long epoch) {
    return state.is(Phase.RESCORING) ? rescore(workers, state, epoch, true, false) : state;
  }

  private State giveUp(Workers workers, State state) {
    fitting = null;
    if (state.is(Phase.RESCORING)) {
      workers.run(new Discard(1 - state.generation));
    }
    return state.with(null);
  }

  /** Fits to a whole bulk load, or else to the stored mentions, for the corpus that is expected. */
  private Fitted fit(Workers workers, Source source, Size stored, CommonValues common) {
    Source unread = source.namePass() == null ? null : source.namePass().unread();
    if (unread != null) {
      SampleBySource sample = Fitting.survey(workers, unread);
      Size whole =
          new Size(
              sample.samples().stream().mapToLong(Sample::offered).sum(),
              sample.samples().stream().mapToLong(own -> own.offered(Mention.Type.COMPANY)).sum());
      return save(Fitting.fit(sample).with(common), whole);
    }
    SampleBySource sample = Fitting.survey(workers, new Tally());
    double ahead = Math.max(1, (double) source.expectedCorpus() / stored.mentions);
    sample.samples().forEach(own -> own.extrapolate(ahead));
    return save(Fitting.fit(sample).with(common), stored);
  }

  private static boolean isOversized(Fitted model, Size size) {
    return model.madeFor() > MAX_OVERSIZE * size.mentions;
  }

  private static boolean isOutgrown(Fitted model, Resolution previous, Size size) {
    // A load that grew the corpus by a quarter refits early, so that no day soon after has to.
    boolean loaded = 4 * size.mentions >= 5 * previous.mentionsWhenSettled();
    int growth = model.corpusSize() < YOUNG ? 2 : loaded ? GROWTH / 2 : GROWTH;
    return size.hasGrown(growth, model);
  }

  /** A load would outgrow the new model too. One quiet epoch may be its feeds backing off. */
  private static Refit awaitLull(Refit due, boolean quiet) {
    Slice lull = new Slice(0, QUIET_EPOCHS);
    if (quiet) {
      lull = (due == null ? lull : due.slice()).next();
    }
    return lull == null ? TRYING : new Refit(Phase.DUE, null, lull, 0);
  }

  /** Begins the fit if need be. An epoch that has added nothing can afford to wait for it. */
  private boolean hasFitted(Workers workers, State state, Size size, long added) {
    if (fitting == null) {
      Model old = models.load(state.model.address());
      Tally survey = new Tally();
      SampleBySource sample = Fitting.survey(workers, survey);
      surveyed = size;
      surveyedBytes = survey.get(Survey.BYTES);
      fitting = CompletableFuture.supplyAsync(() -> Trial.of(old, sample));
    }
    return added == 0 || fitting.isDone();
  }

  /** Forgets the fit even if it has failed, so that the next attempt makes another. */
  private Trial takeTrial() {
    CompletableFuture<Trial> fitted = fitting;
    fitting = null;
    return fitted.join();
  }

  /** Either way the old model counts as tried, so that a refit without room is not begun daily. */
  private State judge(State state) {
    Trial trial = takeTrial();
    Fitted old = state.model;
    boolean ofItsSize = !isOversized(old, surveyed) && surveyed.mentions < GROWTH * old.madeFor();
    // The trial would average a new source's errors away, if the fit could not tell it apart.
    boolean stays =
        ofItsSize
            && !trial.isWorthRescoring((double) surveyed.mentions / old.corpusSize())
            && !SourceGrowth.hasUnfamiliar(old, surveyed.mentions);
    fitting = stays ? null : CompletableFuture.completedFuture(trial);
    Fitted tried =
        new Fitted(
            old.version(), old.address(), surveyed.mentions, surveyed.companies, old.madeFor());
    return new State(tried, state.generation, state.score, stays ? null : FITTING);
  }

  /** Unless it is advancing, it only keeps the earlier slices up to date. */
  private State rescore(
      Workers workers, State state, long epoch, boolean dispatched, boolean advancing) {
    Refit refit = state.refit;
    int other = 1 - state.generation;
    Context context =
        new Context(
            epoch, 0, settings, models, refit.model().address(), other, Context.Mode.RESCORING);
    workers.run(new Mirror(context, refit.slice(), dispatched, advancing));
    long score = refit.score() + workers.run(new Rescore(context)).get(Counts.GAIN);
    workers.run(new Probe(context, false));
    Slice next = advancing ? refit.slice().next() : refit.slice();
    if (next != null) {
      return state.with(new Refit(Phase.RESCORING, refit.model(), next, score));
    }
    workers.run(new Discard(state.generation));
    Slice first = new Slice(0, refit.slice().of());
    return new State(
        refit.model(), other, score, new Refit(Phase.REVIEWING, state.model, first, 0));
  }
}
