package coref.inference.stages.rebuild;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.inference.context.Context;
import coref.inference.context.Counts;
import coref.inference.context.Models;
import coref.inference.context.OverflowException;
import coref.inference.context.Settings;
import coref.inference.dataflow.Pipeline;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.dataflow.Workers;
import coref.inference.schema.Resolution;
import coref.inference.schema.Resolution.Fitted;
import coref.inference.schema.Resolution.Phase;
import coref.inference.schema.Resolution.Quarantine;
import coref.inference.schema.Resolution.Refit;
import coref.inference.schema.Resolution.Slice;
import coref.inference.stages.admission.UpdateQuarantine;
import coref.inference.stages.decisions.Decisions;
import coref.inference.stages.fitting.Fitting;
import coref.inference.stages.refit.Discard;
import coref.inference.stages.refit.Refitting.Size;
import coref.inference.stages.refit.Rescore;
import coref.inference.stages.rounds.Probe;
import coref.model.Model;
import coref.model.mentions.Mention;
import java.io.Serializable;
import java.util.concurrent.CancellationException;
import java.util.function.Function;

/**
 * Makes the derived tables of inference anew from the record: the mentions, the entity id of each,
 * and the decisions. No mention changes its entity. It reads no old summary or key, and needs no
 * old model, so the record may come from another version of coref or from an export.
 *
 * <p>A mention that makes it fail is quarantined, and leaves its entity in the epoch that is built
 * on the result.
 *
 * <p>The entities are built one slice at a time, each in a pass that is written to disk before the
 * next begins. So memory follows the size of a slice, and not that of the corpus.
 */
public final class Rebuild {
  /** A pass that is still too large then holds one huge entity, which no halving makes smaller. */
  private static final int MAX_HALVINGS = 5;

  /**
   * More unreadable mentions than both of these stop the rebuild. So many would lose their entity
   * ids to a bug that is better mended first.
   */
  private static final long MAX_UNREADABLE = 100;

  private static final double MAX_UNREADABLE_SHARE = 0.01;

  /** Reads one mention as the stages of {@link Passes#built} do, and throws if they would. */
  public interface Indexer extends Serializable {
    void read(Mention mention);
  }

  /** Runs stages on shards whose entities, pages and key index have been dropped. */
  public interface Passes {
    /** Runs the stages, and stores what they wrote for the passes that follow. */
    default <T> T run(Function<Pipeline, T> stages) {
      return run(/* bounded= */ false, stages);
    }

    /**
     * The same. If bounded, it throws {@link OverflowException} and stores nothing when a task
     * needs more than {@link Settings#taskBytes}.
     */
    <T> T run(boolean bounded, Function<Pipeline, T> stages);

    /**
     * Ends a pass that has built entities in this generation's tables. Its mentions are listed as
     * new in {@link coref.inference.schema.Tables#CHANGES}.
     */
    void built(Pipeline workers, Resolution resolution, Slice slice);

    Indexer indexer();

    /** Drops the derived tables that earlier passes have written. */
    void startOver();
  }

  /** The record does not assign each of its mentions to an entity. */
  public static final class IncompleteRecordException extends IllegalStateException {
    private static final long serialVersionUID = 1L;

    IncompleteRecordException(long mentions, long assigned) {
      super("%d of the %d mentions have no entity id".formatted(mentions - assigned, mentions));
    }
  }

  private final Models models;
  private final Settings settings;
  private final Passes passes;

  /** Null until it has been chosen. */
  private Fitted fitted;

  private long mentions;

  public Rebuild(Models models, Settings settings, Passes passes) {
    this.models = models;
    this.settings = settings;
    this.passes = passes;
  }

  /**
   * Returns the rebuilt resolution, whose counts are all taken from the record.
   *
   * @param previous says which generation holds the assignments
   * @param model the one to score under, or null to fit one
   */
  public Resolution run(Resolution previous, Model model) {
    for (long unreadable = 0; ; passes.startOver()) {
      try {
        return attempt(previous, model);
      } catch (IncompleteRecordException | CancellationException e) {
        throw e;
      } catch (RuntimeException | StackOverflowError e) {
        Tally found = Thread.currentThread().isInterrupted() ? new Tally() : quarantineUnreadable();
        if (found.get(QuarantineUnreadable.FOUND) == 0) {
          throw e;
        }
        unreadable += found.get(QuarantineUnreadable.FOUND);
        if (unreadable > Math.max(MAX_UNREADABLE, MAX_UNREADABLE_SHARE * mentions)) {
          throw new IllegalStateException(
              "%d mentions cannot be read, too many to quarantine. One is %s"
                  .formatted(unreadable, new String(found.notes().get(0), UTF_8)),
              e);
        }
      }
    }
  }

  /** Reading every mention an extra time is dear, so it is done only after a failure. */
  private Tally quarantineUnreadable() {
    String address = fitted == null ? null : fitted.address();
    Stage stage = new QuarantineUnreadable(models, address, passes.indexer());
    return passes.run(workers -> workers.run(stage));
  }

  private Resolution attempt(Resolution previous, Model model) {
    int generation = 1 - previous.generation();
    long retryRequests = previous.quarantine().retryRequests();
    Tally counts = passes.run(workers -> count(workers, generation, retryRequests));
    Size size = new Size(counts.get(Counts.ADDED), counts.get(Counts.COMPANIES));
    mentions = size.mentions();
    if (mentions == 0) {
      return Resolution.EMPTY;
    }
    if (fitted == null) {
      fitted = passes.run(workers -> choose(workers, previous, model, size));
    }
    Refit refit = fitted.equals(previous.model()) ? restarted(previous.refit()) : null;
    Context context =
        new Context(
            previous.epoch() + 1,
            0,
            settings,
            models,
            fitted.address(),
            generation,
            Context.Mode.RESCORING);
    Resolution empty = resolution(context, fitted, refit, counts, new Tally(), retryRequests);
    Tally built = buildSlices(context, empty, counts.get(Recount.SHARDS));
    if (built.get(Resummarize.SUMMARIZED) != size.mentions()) {
      throw new IncompleteRecordException(size.mentions(), built.get(Resummarize.SUMMARIZED));
    }
    passes.run(workers -> workers.run(new Discard(previous.generation())));
    return resolution(context, fitted, refit, counts, built, retryRequests);
  }

  private static Tally count(Workers workers, int generation, long retryRequests) {
    Tally counts = workers.run(new Discard(generation).then(new Recount(retryRequests)));
    counts.add(Decisions.rebuild(workers));
    return counts;
  }

  /** A model that is given counts as tried on this corpus, so that no refit follows by itself. */
  private Fitted choose(Workers workers, Resolution previous, Model given, Size size) {
    if (given != null
        && previous.model() != null
        && given.version().equals(previous.model().version())) {
      return previous.model();
    }
    Model model = given == null ? Fitting.fit(Fitting.survey(workers, new Tally())) : given;
    return new Fitted(
        model.version(),
        models.save(model),
        size.mentions(),
        size.companies(),
        Math.min(model.corpusSize(), size.mentions()));
  }

  /**
   * What a refit had rescored is gone with the other derived tables. The model that it has replaced
   * may be lost too, so that one is let go: its common values are found again when they are used.
   */
  private static Refit restarted(Refit refit) {
    if (refit == null) {
      return null;
    }
    return refit.phase() == Phase.RESCORING
        ? new Refit(Phase.FITTING, null, null, 0)
        : new Refit(refit.phase(), null, refit.slice(), 0);
  }

  private Tally buildSlices(Context context, Resolution resolution, long shards) {
    long perSlice = settings.sliceMentions() * shards;
    int slices = Math.toIntExact((resolution.mentions() + perSlice - 1) / perSlice);
    Tally total = new Tally();
    for (Slice slice = new Slice(0, slices); slice != null; slice = slice.next()) {
      Resummarize next = new Resummarize(context, slice, new long[(int) shards], 0);
      while (next != null) {
        Resummarize step = next;
        try {
          Tally tally =
              passes.run(
                  step.halvings() < MAX_HALVINGS, workers -> build(workers, step, resolution));
          tally.sums().forEach(total::add);
          next = step.remainder(tally);
        } catch (OverflowException e) {
          next = step.halved();
        }
      }
    }
    return total;
  }

  private Tally build(Pipeline workers, Resummarize step, Resolution resolution) {
    Tally tally = workers.run(step);
    tally.add(workers.run(new Rescore(step.context())));
    workers.defer(new Probe(step.context(), false));
    passes.built(workers, resolution, step.slice());
    return tally;
  }

  private static Resolution resolution(
      Context context, Fitted model, Refit refit, Tally counts, Tally built, long retryRequests) {
    return new Resolution(
        context.epoch(),
        counts.get(Counts.ADDED),
        built.get(Rescore.CREATED),
        built.get(Counts.GAIN),
        counts.get(Counts.CONFLICTS),
        model,
        context.generation(),
        counts.get(Counts.RESTLESS),
        refit,
        counts.get(Counts.ADDED),
        counts.get(Counts.COMPANIES),
        counts.get(Decisions.STANDING),
        counts.get(Decisions.CONTRADICTED),
        UpdateQuarantine.after(new Quarantine(0, 0, retryRequests), counts));
  }
}
