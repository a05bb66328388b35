package coref.inference.stages.quarantine;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.ModelStore;
import coref.inference.context.RecoveryPass;
import coref.inference.context.RecoveryPass.RecoveryAction;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.QuarantineEntry;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.QuarantineCounts;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.AdmitMentionsStage;
import coref.model.Model;
import coref.model.features.Features;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Map;
import java.util.TreeMap;

/**
 * Moves mentions into the quarantine and out of it, between {@link AdmitMentionsStage} and {@link
 * coref.inference.stages.attach.SummarizeMentionsStage}.
 *
 * <p>A quarantined mention keeps its text, but every stage sees a {@linkplain Mention#placeholder
 * placeholder} instead. So entering and leaving are both revisions, and the later stages need no
 * other case. A placeholder has no keys and stays alone, and a mention that is alone scores 0
 * whatever its text, so the score stays exact.
 *
 * @param recovery null in an ordinary pass
 */
public record UpdateQuarantineStage(
    ResolutionState previous, ModelStore models, RecoveryPass recovery) implements Stage {
  public static final String MENTIONS = "quarantined";
  public static final String PENDING = "quarantine_pending";

  /** The ids of the mentions to quarantine. */
  public static final Channel<String> SUSPECTS = Channel.ofString("suspects");

  /**
   * A decision or an erasure that fails has its mentions quarantined. Such a decision is not
   * enforced, and such an erasure finds its mention alone.
   */
  public static void sendSuspect(String id, Exchange exchange) {
    exchange.send(SUSPECTS, ShardLookup.keyOf(id), id);
  }

  /** The counts after a pass with these counters. */
  public static QuarantineCounts after(QuarantineCounts before, Counters totals) {
    return new QuarantineCounts(
        before.mentions() + totals.get(MENTIONS),
        before.pending() + totals.get(PENDING),
        before.retryRequests());
  }

  /** Throws if the model cannot read the mention or, without one, if no fit could. */
  public static void read(Mention mention, Model model) {
    var unused = model == null ? Features.of(mention) : model.summarize(mention);
  }

  @Override
  public Channels channels() {
    return recovery != null && recovery.quarantines()
        ? new Channels().reads(SUSPECTS)
        : new Channels();
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    QuarantineWriter writer = new QuarantineWriter(shard, counters);
    if (previous.quarantine().mentions() > 0) {
      writer.changed().forEach(writer::releaseIfRevised);
    }
    if (previous.quarantine().pending() > 0) {
      writer.separateAfterRebuild();
    }
    if (recovery == null) {
      return;
    }
    if (recovery.quarantines()) {
      exchange.forEach(SUSPECTS, (key, id) -> writer.markChanged(writer.lookup.handleOf(id)));
      writer.changed().forEach(writer::quarantine);
    } else if (recovery.action() == RecoveryAction.CONFIRM) {
      writer.pending().forEach(writer::quarantine);
    } else if (recovery.action() == RecoveryAction.RETRY) {
      writer.pending().forEach(writer::release);
    }
    if (recovery.action() == RecoveryAction.RESOLVE || recovery.action() == RecoveryAction.RETRY) {
      writer.changed().forEach(writer::quarantineIfUnreadable);
    }
  }

  /** Writes one shard's rows, and counts how the counts change. */
  private final class QuarantineWriter {
    private final Shard shard;
    private final ShardLookup lookup;
    private final Counters counters;
    private final long requests = previous.quarantine().retryRequests();

    QuarantineWriter(Shard shard, Counters counters) {
      this.shard = shard;
      this.lookup = new ShardLookup(shard, previous);
      this.counters = counters;
    }

    LongList changed() {
      LongList handles = new LongArrayList();
      shard.scan(InferenceTables.CHANGES, (handle, row) -> handles.add(handle));
      return handles;
    }

    LongList pending() {
      LongList handles = new LongArrayList();
      QuarantineEntry.forEachPending(shard, recovery.keys(), requests, handles::add);
      return handles;
    }

    /** A new revision is released from the quarantine, and replaces the placeholder. */
    void releaseIfRevised(long handle) {
      if (lookup.isQuarantined(handle)) {
        MentionChange change = MentionChange.fromRow(shard.get(InferenceTables.CHANGES, handle));
        Mention placeholder = Mention.placeholder(change.replaced().type());
        shard.put(
            InferenceTables.CHANGES,
            handle,
            new MentionChange(change.before(), placeholder).toRow());
        remove(handle);
      }
    }

    /** Marks an old mention as revised, so that its former summary is taken out of its entity. */
    void markChanged(long handle) {
      if (shard.get(InferenceTables.CHANGES, handle) == null && lookup.assignment(handle) != null) {
        MentionChange change =
            new MentionChange(lookup.assignment(handle), lookup.effectiveMention(handle));
        shard.put(InferenceTables.CHANGES, handle, change.toRow());
      }
    }

    /**
     * Separates all of them in any kind of pass, since the score is inexact until each is alone.
     */
    void separateAfterRebuild() {
      Map<Long, String> errors = new TreeMap<>();
      shard.scan(
          InferenceTables.QUARANTINE,
          (handle, row) -> {
            QuarantineEntry entry = QuarantineEntry.fromRow(row);
            if (entry.failedAt() == QuarantineEntry.NOT_ALONE) {
              errors.put(handle, entry.error());
            }
            return true;
          });
      errors.forEach(
          (handle, error) -> {
            markChanged(handle);
            put(handle, new QuarantineEntry(requests, error));
          });
    }

    void release(long handle) {
      markChanged(handle);
      remove(handle);
    }

    /**
     * Quarantines a mention that the model cannot read. Such a bug tends to hit many mentions, and
     * this finds them all in one pass, where bisection would take several passes for each.
     */
    void quarantineIfUnreadable(long handle) {
      Model model = previous.model() == null ? null : models.load(previous.model().address());
      try {
        read(lookup.mention(handle), model);
      } catch (RuntimeException | StackOverflowError e) {
        put(handle, new QuarantineEntry(requests, e.toString()));
      }
    }

    void quarantine(long handle) {
      long failedAt =
          recovery.action() == RecoveryAction.SUSPECT ? QuarantineEntry.SUSPECT : requests;
      put(handle, new QuarantineEntry(failedAt, recovery.error()));
    }

    private void put(long handle, QuarantineEntry entry) {
      remove(handle);
      shard.put(InferenceTables.QUARANTINE, handle, entry.toRow());
      count(entry, 1, requests, counters);
    }

    private void remove(long handle) {
      UpdateQuarantineStage.remove(handle, requests, shard, counters);
    }
  }

  /** Deletes the mention's entry, if it has one. */
  public static void remove(long handle, long retryRequests, Shard shard, Counters counters) {
    byte[] row = shard.get(InferenceTables.QUARANTINE, handle);
    if (row != null) {
      shard.delete(InferenceTables.QUARANTINE, handle);
      count(QuarantineEntry.fromRow(row), -1, retryRequests, counters);
    }
  }

  private static void count(
      QuarantineEntry entry, int sign, long retryRequests, Counters counters) {
    counters.add(MENTIONS, sign);
    counters.add(PENDING, entry.isPending(retryRequests) ? sign : 0);
  }
}
