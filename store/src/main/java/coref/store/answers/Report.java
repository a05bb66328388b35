package coref.store.answers;

import coref.inference.rows.Change;
import coref.inference.rows.Lookup;
import coref.inference.rows.Resolution;
import coref.inference.rows.Tables;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.Mention;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;

/**
 * The directory's first stage: each changed mention tells the entity it left and the one it joined.
 */
record Report(Resolution resolution) implements Stage {
  static final int CONTRIBUTIONS = 32;
  static final String CHANGED = "changed";

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {

    Lookup lookup = new Lookup(shard, resolution);
    History.Flows flows = new History.Flows();
    Outbox outbox = new Outbox(mail);
    int[] changed = {0};
    shard.scan(
        Tables.CHANGES,
        (handle, row) -> {
          changed[0] += report(lookup, handle, Change.fromRow(row), flows, outbox) ? 1 : 0;
          return true;
        });
    outbox.close();
    flows.send(mail);
    tally.add(CHANGED, changed[0]);
  }

  private static boolean report(
      Lookup lookup, long handle, Change change, History.Flows flows, Outbox outbox) {
    long entity = lookup.assignment(handle).entity();
    if (change.before() != null
        && change.before().entity() == entity
        && change.replaced() == null) {
      return false;
    }
    Mention mention = lookup.evidence(handle);
    if (change.before() != null) {
      Mention before = change.replaced() == null ? mention : change.replaced();
      outbox.add(change.before().entity(), before, -1);
      flows.add(change.before().entity(), entity);
    }
    outbox.add(entity, mention, 1);
    return true;
  }

  /**
   * Sends an entity's first few mentions at once, and adds up the rest. So a giant's home gets a
   * few messages from each shard, however many of its mentions change.
   */
  static final class Outbox {
    private static final int SENT_ALONE = 8;

    private final Mail mail;
    private final Long2IntOpenHashMap seen = new Long2IntOpenHashMap();
    private final Long2ObjectMap<Contribution> sums = new Long2ObjectLinkedOpenHashMap<>();

    Outbox(Mail mail) {
      this.mail = mail;
    }

    void add(long entity, Mention mention, int amount) {
      if (seen.addTo(entity, 1) < SENT_ALONE) {
        new Contribution().add(mention, amount).writeTo(mail.post(CONTRIBUTIONS, entity));
      } else {
        Contribution sum = sums.computeIfAbsent(entity, (long absent) -> new Contribution());
        long before = sum.heapBytes();
        mail.budget().reserve(sum.add(mention, amount).heapBytes() - before);
      }
    }

    void close() {
      sums.forEach((entity, sum) -> sum.writeTo(mail.post(CONTRIBUTIONS, entity)));
    }
  }
}
