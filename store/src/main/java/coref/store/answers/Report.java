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
    int[] changed = {0};
    shard.scan(
        Tables.CHANGES,
        (handle, row) -> {
          changed[0] += report(lookup, handle, Change.fromRow(row), flows, mail) ? 1 : 0;
          return true;
        });
    flows.send(mail);
    tally.add(CHANGED, changed[0]);
  }

  private static boolean report(
      Lookup lookup, long handle, Change change, History.Flows flows, Mail mail) {
    long entity = lookup.assignment(handle).entity();
    if (change.before() != null
        && change.before().entity() == entity
        && change.replaced() == null) {
      return false;
    }
    Mention mention = lookup.mention(handle);
    if (change.before() != null) {
      Mention before = change.replaced() == null ? mention : change.replaced();
      send(mail, change.before().entity(), Contribution.leaving(before));
      flows.add(change.before().entity(), entity);
    }
    send(mail, entity, Contribution.joining(mention));
    return true;
  }

  private static void send(Mail mail, long entity, Contribution contribution) {
    mail.send(CONTRIBUTIONS, entity).fixed64(entity).bytes(contribution.toBytes());
  }
}
