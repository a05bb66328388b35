package coref.inference.stages.admission;

import coref.inference.context.Models;
import coref.inference.context.Recovery;
import coref.inference.context.Recovery.Action;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Change;
import coref.inference.schema.Channels;
import coref.inference.schema.Lookup;
import coref.inference.schema.Quarantined;
import coref.inference.schema.Resolution;
import coref.inference.schema.Resolution.Quarantine;
import coref.inference.schema.Tables;
import coref.inference.stages.decisions.Ruling;
import coref.inference.updates.Unsealing;
import coref.model.Model;
import coref.model.features.Features;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Map;
import java.util.TreeMap;

/**
 * Moves mentions into the quarantine and out of it, between {@link Admit} and {@link
 * coref.inference.stages.attach.Dispatch}.
 *
 * <p>A quarantined mention keeps its text, but every stage sees a {@linkplain Mention#placeholder
 * placeholder} instead. So entering and leaving are both revisions, and the later stages need no
 * other case. A placeholder has no keys and stays alone, and a mention that is alone scores 0
 * whatever its text, so the score stays exact.
 *
 * @param recovery null in an ordinary pass
 */
public record UpdateQuarantine(Resolution previous, Models models, Recovery recovery)
    implements Stage {
  public static final String MENTIONS = "quarantined";
  public static final String PENDING = "quarantine_pending";

  /** A ruling is quarantined by way of its mentions: decisions on those are not enforced. */
  static void sendMentionsOf(Ruling ruling, Mail mail) {
    for (String id : ruling.decision().mentions()) {
      mail.post(Channels.SUSPECTS, Lookup.keyOf(id)).string(id);
    }
  }

  /** The counts after a pass with this tally. */
  public static Quarantine after(Quarantine before, Tally totals) {
    return new Quarantine(
        before.mentions() + totals.get(MENTIONS),
        before.pending() + totals.get(PENDING),
        before.retryRequests());
  }

  /** Throws if the model cannot read the mention or, without one, if no fit could. */
  public static void read(Mention mention, Model model) {
    var unused = model == null ? Features.of(mention) : model.summarize(mention);
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Editor editor = new Editor(shard, tally);
    if (previous.quarantine().mentions() > 0) {
      editor.changed().forEach(editor::releaseIfRevised);
    }
    if (previous.quarantine().pending() > 0) {
      editor.separateAfterRebuild();
    }
    if (recovery == null) {
      return;
    }
    Unsealing.clear(shard);
    shard.clear(Tables.RESTLESS);
    if (recovery.quarantines()) {
      mail.each(
          Channels.SUSPECTS, (key, in) -> editor.markChanged(editor.lookup.handleOf(in.string())));
      editor.changed().forEach(editor::quarantine);
    } else if (recovery.action() == Action.CONFIRM) {
      editor.pending().forEach(editor::quarantine);
    } else if (recovery.action() == Action.RETRY) {
      editor.pending().forEach(editor::release);
    }
    if (recovery.action() == Action.RESOLVE || recovery.action() == Action.RETRY) {
      editor.changed().forEach(editor::screen);
    }
  }

  /** Writes one shard's rows, and tallies how the counts change. */
  private final class Editor {
    private final Shard shard;
    private final Lookup lookup;
    private final Tally tally;
    private final long requests = previous.quarantine().retryRequests();

    Editor(Shard shard, Tally tally) {
      this.shard = shard;
      this.lookup = new Lookup(shard, previous);
      this.tally = tally;
    }

    LongList changed() {
      LongList handles = new LongArrayList();
      shard.scan(Tables.CHANGES, (handle, row) -> handles.add(handle));
      return handles;
    }

    LongList pending() {
      LongList handles = new LongArrayList();
      Quarantined.forEachPending(shard, recovery.keys(), requests, handles::add);
      return handles;
    }

    /** A new body gets a chance of its own. What it replaces is the placeholder. */
    void releaseIfRevised(long handle) {
      if (lookup.isQuarantined(handle)) {
        Change change = Change.fromRow(shard.get(Tables.CHANGES, handle));
        Mention placeholder = Mention.placeholder(change.replaced().type());
        shard.put(Tables.CHANGES, handle, new Change(change.before(), placeholder).toRow());
        remove(handle);
      }
    }

    /** Has an old mention taken out of its entity, as it was summarized until now. */
    void markChanged(long handle) {
      if (shard.get(Tables.CHANGES, handle) == null && lookup.assignment(handle) != null) {
        Change change = new Change(lookup.assignment(handle), lookup.evidence(handle));
        shard.put(Tables.CHANGES, handle, change.toRow());
      }
    }

    /** All at once, whatever the pass is for, since the score is inexact until they are alone. */
    void separateAfterRebuild() {
      Map<Long, String> errors = new TreeMap<>();
      shard.scan(
          Tables.QUARANTINE,
          (handle, row) -> {
            Quarantined entry = Quarantined.fromRow(row);
            if (entry.failedAt() == Quarantined.NOT_ALONE) {
              errors.put(handle, entry.error());
            }
            return true;
          });
      errors.forEach(
          (handle, error) -> {
            markChanged(handle);
            put(handle, new Quarantined(requests, error));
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
    void screen(long handle) {
      Model model = previous.model() == null ? null : models.load(previous.model().address());
      try {
        read(lookup.mention(handle), model);
      } catch (RuntimeException | StackOverflowError e) {
        put(handle, new Quarantined(requests, e.toString()));
      }
    }

    void quarantine(long handle) {
      long failedAt = recovery.action() == Action.SUSPECT ? Quarantined.SUSPECT : requests;
      put(handle, new Quarantined(failedAt, recovery.error()));
    }

    private void put(long handle, Quarantined entry) {
      remove(handle);
      shard.put(Tables.QUARANTINE, handle, entry.toRow());
      count(entry, 1);
    }

    private void remove(long handle) {
      byte[] row = shard.get(Tables.QUARANTINE, handle);
      if (row != null) {
        shard.delete(Tables.QUARANTINE, handle);
        count(Quarantined.fromRow(row), -1);
      }
    }

    private void count(Quarantined entry, int sign) {
      tally.add(MENTIONS, sign);
      tally.add(PENDING, entry.isPending(requests) ? sign : 0);
    }
  }
}
