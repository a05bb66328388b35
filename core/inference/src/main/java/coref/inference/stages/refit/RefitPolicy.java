package coref.inference.stages.refit;

import coref.inference.context.RefitDiskSpace;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.schema.ResolutionState.Slice;

/**
 * Decides when the model is fitted again. Its functions are pure; {@link RefitRunner} acts on them.
 *
 * <p>After each search the corpus's {@link Demand} first moves the phase ({@link #afterDemand}):
 *
 * <pre>
 * phase       NONE        OUTGROWN    URGENT      REQUESTED
 * none        none        DUE         TRYING      FITTING
 * DUE         DUE (1)     DUE (1)     TRYING      FITTING
 * TRYING      TRYING      TRYING      TRYING      FITTING
 * FITTING     FITTING     FITTING     FITTING     FITTING
 * RESCORING   RESCORING   RESCORING   RESCORING   RESCORING
 * REVIEWING   REVIEWING   REVIEWING   TRYING      FITTING
 * OWED (2)    FITTING     FITTING     FITTING     FITTING
 *
 * (1) TRYING after two quiet epochs in a row.  (2) Nothing more happens in this epoch.
 * </pre>
 *
 * <p>The phase and the free disk then give the {@link Action} ({@link #nextAction}):
 *
 * <pre>
 * phase        ENOUGH          NOT_YET          NONE
 * none, DUE    WAIT            WAIT             WAIT
 * TRYING       TRY_MODEL       TRY_MODEL        TRY_MODEL
 * FITTING      FIT_MODEL       WAIT             GIVE_UP
 * RESCORING    RESCORE_SLICE   UPDATE_SLICES    GIVE_UP
 * REVIEWING    WAIT            WAIT             GIVE_UP
 * </pre>
 *
 * <p>The search itself does the review, one slice in each epoch.
 */
public final class RefitPolicy {
  /**
   * The growth since the fit that calls for another, at the next pause in ingest. A small part of a
   * corpus has few entities of several mentions to learn from. A model of a quarter can fail the
   * gate on the entities that a day joins or splits (journal/loading-a-base.md).
   */
  static final double REFIT_GROWTH = 2;

  /** A load refits sooner, so that no day soon after it has to. */
  private static final double GROWTH_BY_LOAD = 1.5;

  /** With this much, it does not wait for a pause. */
  private static final int REFIT_GROWTH_WHILE_BUSY = 32;

  /** A model that is this many times too large loses about 0.002 of F1. */
  private static final int MAX_OVERSIZE = 3;

  static final long TINY_CORPUS_MENTIONS = 10_000;

  /** An epoch that adds no more than this share of the corpus is no part of a load. */
  private static final double QUIET_EPOCH_SHARE = 0.01;

  private static final int QUIET_EPOCHS = 2;

  private static final RefitProgress TRYING = new RefitProgress(RefitPhase.TRYING, null, null, 0);
  static final RefitProgress FITTING = new RefitProgress(RefitPhase.FITTING, null, null, 0);

  /** How badly the corpus needs another model. */
  enum Demand {
    NONE,
    /** The model no longer suits the corpus, but can serve until ingest pauses. */
    OUTGROWN,
    /** The corpus has grown too much to wait for a pause. */
    URGENT,
    /** The new model is to be used even if it does no better. */
    REQUESTED
  }

  /** What the epoch does for the refit. */
  enum Action {
    WAIT,
    /** Fits a model beside the epochs, and goes on with it only if it is worth the rescoring. */
    TRY_MODEL,
    /** Fits a model beside the epochs, and begins to rescore once it is there. */
    FIT_MODEL,
    /** Rescores the next slice. The last one switches to the new model. */
    RESCORE_SLICE,
    /** Only keeps the slices that were rescored up to date. */
    UPDATE_SLICES,
    GIVE_UP
  }

  private RefitPolicy() {}

  /**
   * The refit is null if none is under way, and so is the result.
   *
   * @param quiet whether the epoch added few mentions: see {@link #isQuiet}
   */
  static RefitProgress afterDemand(RefitProgress refit, Demand demand, boolean quiet) {
    if (demand == Demand.REQUESTED) {
      return request(refit);
    }
    if (refit == null) {
      return switch (demand) {
        case URGENT -> TRYING;
        case OUTGROWN -> awaitQuietEpochs(null, quiet);
        default -> null;
      };
    }
    return switch (refit.phase()) {
      case DUE -> demand == Demand.URGENT ? TRYING : awaitQuietEpochs(refit, quiet);
      case REVIEWING -> demand == Demand.URGENT ? TRYING : refit;
      case TRYING, FITTING, RESCORING -> refit;
      case OWED -> FITTING;
    };
  }

  static Action nextAction(RefitProgress refit, RefitDiskSpace room) {
    if (refit == null) {
      return Action.WAIT;
    }
    if (room == RefitDiskSpace.NONE && refit.needsDiskSpace()) {
      return Action.GIVE_UP;
    }
    boolean enough = room == RefitDiskSpace.ENOUGH;
    return switch (refit.phase()) {
      case TRYING -> Action.TRY_MODEL;
      case FITTING -> enough ? Action.FIT_MODEL : Action.WAIT;
      case RESCORING -> enough ? Action.RESCORE_SLICE : Action.UPDATE_SLICES;
      case DUE, REVIEWING, OWED -> Action.WAIT;
    };
  }

  /** Notes that a refit is needed. One that is rescoring will do, but not for a purge alone. */
  static RefitProgress request(RefitProgress refit) {
    return refit != null && refit.phase() == RefitPhase.RESCORING
        ? new RefitProgress(refit.phase(), refit.model(), refit.slice(), refit.score())
        : FITTING;
  }

  /**
   * A load would outgrow the new model too, so wait for it to end. One quiet epoch may only be its
   * feeds backing off.
   */
  private static RefitProgress awaitQuietEpochs(RefitProgress due, boolean quiet) {
    Slice lull = new Slice(0, QUIET_EPOCHS);
    if (quiet) {
      lull = (due == null ? lull : due.slice()).next();
    }
    return lull == null ? TRYING : new RefitProgress(RefitPhase.DUE, null, lull, 0);
  }

  static boolean isQuiet(ResolutionState previous, CorpusSize size) {
    return size.mentions() - previous.mentions() <= QUIET_EPOCH_SHARE * size.mentions();
  }

  static boolean isUrgent(ModelRef model, CorpusSize size) {
    return size.hasGrown(REFIT_GROWTH_WHILE_BUSY, model);
  }

  /**
   * Whether the model was made for a corpus of quite another size. One that has seen a whole base
   * is not too large while the rest of that may be on its way.
   */
  static boolean isOfAnotherSize(
      ModelRef model, ResolutionState previous, CorpusSize size, boolean mayBeInBase) {
    boolean awaitsBase = mayBeInBase && model.madeFor() <= model.corpusSize();
    boolean loaded = 4 * size.mentions() >= 5 * previous.mentionsWhenSettled();
    return (isOversized(model, size) && !awaitsBase)
        || size.hasGrown(loaded ? GROWTH_BY_LOAD : REFIT_GROWTH, model);
  }

  /**
   * Whether a trial may keep this model. Its regret is an average, which hides what a model of too
   * small a corpus gets wrong.
   */
  static boolean suitsSample(ModelRef model, CorpusSize sampled) {
    return !isOversized(model, sampled)
        && !sampled.hasGrown(GROWTH_BY_LOAD, model)
        && sampled.mentions() < REFIT_GROWTH * model.madeFor();
  }

  private static boolean isOversized(ModelRef model, CorpusSize size) {
    return model.madeFor() > MAX_OVERSIZE * size.mentions();
  }

  /** Whether rescoring all that there was costs little beside an epoch that ends with so many. */
  public static boolean isCheap(ResolutionState previous, long mentions) {
    return previous.mentions() <= Math.max(TINY_CORPUS_MENTIONS, mentions / 2);
  }
}
