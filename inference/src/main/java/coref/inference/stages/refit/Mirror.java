package coref.inference.stages.refit;

import coref.inference.context.Context;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Sharding;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Assignment;
import coref.inference.schema.Change;
import coref.inference.schema.Ids;
import coref.inference.schema.Lookup;
import coref.inference.schema.Resolution.Slice;
import coref.inference.schema.Tables;
import coref.inference.stages.decisions.Tied;
import coref.inference.updates.Bundles;
import coref.inference.updates.Revision;
import coref.model.Model;
import coref.model.Summary;
import coref.model.codec.Hashes;
import coref.model.mentions.Mention;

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
