package coref.inference.schema;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the distributor knows of a resolved corpus, beside the shards' rows. A snapshot records it.
 *
 * @param epoch how many epochs made it
 * @param model the model that {@code score} is under, or null while there are no mentions
 * @param generation which of the two sets of tables is in use: a refit builds the other
 * @param restless how many entities are unsettled: the search has still to look at them. Manifests
 *     store it under this name
 * @param refit the refit under way, or null
 * @param mentionsWhenSettled how many mentions the last settled resolution had
 * @param companies how many of the mentions are of companies
 * @param decisions how many of the analysts' decisions are active
 * @param contradicted how many of those are contradicted
 * @param quarantine the mentions that made epochs fail
 * @param expansions how often mentions were marked for expansion since the last new evidence
 * @param queuedExpansions at most how many mentions are in the queue of large expansions
 */
@RecordBuilder
public record ResolutionState(
    long epoch,
    long mentions,
    long entities,
    long score,
    long conflicts,
    ModelRef model,
    int generation,
    long restless,
    RefitProgress refit,
    long mentionsWhenSettled,
    long companies,
    long decisions,
    long contradicted,
    QuarantineCounts quarantine,
    int expansions,
    LongMentions longMentions,
    long queuedExpansions)
    implements Serializable, ResolutionStateBuilder.With {

  public static final ResolutionState EMPTY =
      new ResolutionState(
          0, 0, 0, 0, 0, null, 0, 0, null, 0, 0, 0, 0, QuarantineCounts.EMPTY, 0, null, 0);

  /** A manifest of an older version has no quarantine, and no count of long mentions. */
  public ResolutionState {
    quarantine = quarantine == null ? QuarantineCounts.EMPTY : quarantine;
    longMentions = longMentions == null ? LongMentions.NONE : longMentions;
  }

  /**
   * The counts of {@link InferenceTables#QUARANTINE}.
   *
   * @param pending how many of its mentions are to be tried again by the next epochs
   * @param retryRequests how many requests to try them all again have been processed
   */
  public record QuarantineCounts(long mentions, long pending, long retryRequests)
      implements Serializable {
    public static final QuarantineCounts EMPTY = new QuarantineCounts(0, 0, 0);
  }

  /** The same after so many requests for a retry. A new one makes all of the quarantine pending. */
  public ResolutionState afterRetryRequests(long requests) {
    if (requests <= quarantine.retryRequests) {
      return this;
    }
    return withQuarantine(new QuarantineCounts(quarantine.mentions, quarantine.mentions, requests));
  }

  /** After an epoch that did nothing but move mentions between entities. */
  public ResolutionState afterMoves(long gain, long entitiesMade) {
    return withEpoch(epoch + 1).withEntities(entities + entitiesMade).withScore(score + gain);
  }

  public ResolutionState with(ModelRef model, RefitProgress refit) {
    return withModel(model).withRefit(refit);
  }

  /** How many more mentions the model was fitted to than have come, as in the load of a base. */
  public long mentionsAwaited() {
    return model == null ? 0 : Math.max(0, model.corpusSize() - mentions - model.removed());
  }

  /**
   * This result of one pass, with the epoch number of {@code base}, as the start of the next pass
   * of the same epoch. That pass can then tell what is still unpublished, and which entity each
   * mention had in the last snapshot.
   */
  public ResolutionState atSameEpoch(ResolutionState base) {
    return withEpoch(base.epoch);
  }

  /**
   * A saved model: its version, where it is kept, how many mentions it was fitted to or last tried
   * on, and how many of those were of companies.
   *
   * @param madeFor the size of the corpus that its weights assume
   * @param arrived since it was fitted or last tried: about how many mentions of each {@linkplain
   *     coref.model.Model#kindOf kind} but the main one, as {@code NewSourceDetector} counts them
   * @param refitGivenUp why a refit or a search was given up that no refit has made up for, or null
   * @param timesGivenUp how often that has happened since the corpus last settled with nothing to
   *     make up for
   */
  @RecordBuilder
  public record ModelRef(
      String version,
      String address,
      long corpusSize,
      long companies,
      long madeFor,
      Map<Integer, Long> arrived,
      String refitGivenUp,
      int timesGivenUp)
      implements Serializable, ResolutionStateModelRefBuilder.With {
    /** Among the arrivals: those that left a corpus which was then smaller than at the fit. */
    public static final int REMOVED = -3;

    /** The counts are null in a snapshot of an older version. */
    public ModelRef {
      arrived = arrived == null ? new TreeMap<>() : new TreeMap<>(arrived);
    }

    public ModelRef(String version, String address, long corpusSize, long companies, long madeFor) {
      this(version, address, corpusSize, companies, madeFor, Map.of(), null, 0);
    }

    private long removed() {
      return arrived.getOrDefault(REMOVED, 0L);
    }

    /** So that a corpus which has shrunk does not pass for a base of which more is to come. */
    public ModelRef afterRemoving(long count, long mentionsLeft) {
      if (count == 0 || mentionsLeft >= corpusSize) {
        return this;
      }
      Map<Integer, Long> all = new TreeMap<>(arrived);
      all.merge(REMOVED, count, Long::sum);
      return withArrived(all);
    }

    public ModelRef afterGivingUp(String reason) {
      return withRefitGivenUp(reason).withTimesGivenUp(timesGivenUp + 1);
    }

    /** In place of another, whose work that was given up is still to be done. */
    public ModelRef replacing(ModelRef old) {
      return withRefitGivenUp(old.refitGivenUp).withTimesGivenUp(old.timesGivenUp);
    }

    /** In place of another, with no review, so that growth since the last still calls for one. */
    public ModelRef replacingUnreviewed(ModelRef old) {
      return new ModelRef(
              version,
              address,
              Math.min(corpusSize, old.corpusSize),
              Math.min(companies, old.companies),
              madeFor)
          .replacing(old);
    }

    /** In place of another, after a refit whose review does what was given up. */
    public ModelRef makingUpFor(ModelRef old) {
      return withRefitGivenUp(null).withTimesGivenUp(old.timesGivenUp);
    }
  }

  /**
   * How far a refit has come.
   *
   * @param model the new model, while rescoring; the old one, until the review has begun
   * @param slice the next to rescore or to review; while due, the quiet epochs so far
   * @param score of what has been rescored
   * @param forPurge whether only a purge has asked for it. It then moves no mention
   */
  public record RefitProgress(
      RefitPhase phase, ModelRef model, Slice slice, long score, boolean forPurge)
      implements Serializable {
    public static final RefitProgress FOR_PURGE =
        new RefitProgress(RefitPhase.FITTING, null, null, 0, true);

    public RefitProgress(RefitPhase phase, ModelRef model, Slice slice, long score) {
      this(phase, model, slice, score, false);
    }

    public RefitProgress with(ModelRef other) {
      return new RefitProgress(phase, other, slice, score, forPurge);
    }

    /** Until the rescoring there is no score, and its place holds this count. */
    public long fitsBegun() {
      return score;
    }

    public RefitProgress afterBeginningFit() {
      return new RefitProgress(phase, model, slice, score + 1, forPurge);
    }

    /** A trial writes nothing. */
    public boolean needsDiskSpace() {
      return phase != RefitPhase.DUE && phase != RefitPhase.TRYING;
    }
  }

  /** The steps of a refit, in order. The old model is in use until the rescoring is complete. */
  public enum RefitPhase {
    /** Waiting for a lull in ingest. */
    DUE,
    /** Fitting a model that will be used only if it does better than the old one. */
    TRYING,
    /** Fitting one that will be used, or waiting for room to rescore under it. */
    FITTING,
    RESCORING,
    REVIEWING,
    /** To begin with the next epoch. This one has to show a rebuilt snapshot as it was. */
    OWED
  }

  /** One of a number of equal shares of the corpus, of which an epoch takes one. */
  public record Slice(int index, int of) implements Serializable {
    /** The first of as many as so many mentions need. */
    public static Slice firstOf(long mentions, long perSlice) {
      return new Slice(0, Math.toIntExact((mentions + perSlice - 1) / perSlice));
    }

    /** Where this share of the numbers from 0 to {@code span} begins. */
    public long first(long span) {
      return span / of * index;
    }

    /** The last number in it. */
    public long last(long span) {
      return index == of - 1 ? span : span / of * (index + 1) - 1;
    }

    /** The slice after this, or null. */
    public Slice next() {
      return index == of - 1 ? null : new Slice(index + 1, of);
    }
  }

  /**
   * What clients are told as "settled": the search has no work left, not even in a queue. A purge's
   * refit gives it none, since that moves no mention.
   */
  public boolean hasNoWorkLeft() {
    return restless == 0
        && (refit == null || refit.forPurge)
        && quarantine.pending == 0
        && queuedExpansions == 0;
  }

  /**
   * Whether the search had no work left but queued expansions. If it had, another epoch follows at
   * once, mentions or not.
   */
  public boolean settled() {
    return restless == 0 && refit == null && quarantine.pending == 0;
  }

  /** The addresses of the models that have to be kept with this snapshot. */
  public List<String> modelAddresses() {
    return Stream.concat(
            Stream.ofNullable(model), Stream.ofNullable(refit == null ? null : refit.model))
        .map(ModelRef::address)
        .toList();
  }
}
