package coref.inference.rounds;

import coref.inference.decisions.Tied;
import coref.inference.rows.Assignment;
import coref.inference.rows.Change;
import coref.inference.rows.Ids;
import coref.inference.rows.Lookup;
import coref.inference.rows.Resolution.Slice;
import coref.inference.rows.Tables;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Sharding;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import coref.model.Hashes;
import coref.model.Mention;
import coref.model.Model;
import coref.model.Summary;

/**
 * Summarizes mentions under a new model, for the same entities in the other generation's tables:
 * those of one more slice, and those of earlier slices that this epoch changed. After the last
 * slice the two generations hold the same partition, under the same ids.
 *
 * <p>Slices go by entity, so that a small one is built once, and by page within a large one, so
 * that an epoch takes its share of a giant and no more.
 *
 * @param context of the generation that is being filled
 * @param dispatched whether the epoch's revisions have reached their entities yet
 * @param advancing whether the slice is taken, or left for a later epoch
 */
record Mirror(Context context, Slice slice, boolean dispatched, boolean advancing)
    implements Stage {
  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Model model = context.model();
    Lookup live = new Lookup(shard, Tables.of(1 - context.generation()));
    Lookup mirror = new Lookup(shard, context.tables());
    Bundles bundles = new Bundles(context, shard, mail);
    long first = slice.first(Long.MAX_VALUE);
    long last = advancing ? slice.last(Long.MAX_VALUE) : first - 1;
    shard.scan(
        live.tables().assignments(),
        (handle, row) -> {
          Assignment assignment = Assignment.fromRow(row);
          long turn = turn(assignment);
          if (turn > last && slice.index() == 0) {
            return true;
          }
          byte[] changed = shard.get(Tables.CHANGES, handle);
          if (changed == null && (turn < first || turn > last)) {
            return true;
          }
          Mention replaced = changed == null ? null : Change.fromRow(changed).replaced();
          Assignment mirrored = mirror.assignment(handle);
          long[] oldTies = changed == null ? null : Tied.before(shard, handle);
          if (mirrored == null
              ? turn <= last
              : replaced != null || oldTies != null || mirrored.entity() != assignment.entity()) {
            Mention now = replaced == null || dispatched ? live.evidence(handle) : replaced;
            long[] ties = Tied.now(shard, handle);
            if (mirrored != null) {
              Summary old = model.summarize(replaced == null ? now : replaced);
              Revision.withdraw(mirrored, handle, old.tie(oldTies == null ? ties : oldTies), mail);
            }
            bundles.add(assignment, handle, model.summarize(now).tie(ties));
          }
          return true;
        });
    bundles.flush();
  }

  private static long turn(Assignment assignment) {
    long unit = assignment.page() == Ids.NONE ? assignment.entity() : assignment.page();
    return Sharding.key(Hashes.of(unit, 0));
  }
}
