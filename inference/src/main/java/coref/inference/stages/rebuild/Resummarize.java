package coref.inference.stages.rebuild;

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
import coref.model.Model;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.codec.Hashes;
import java.util.Arrays;

/**
 * Summarizes the mentions of one slice of the entities, and sends them to {@link
 * coref.inference.stages.refit.Rescore}. Slices go by entity, so that most entities are written
 * once. A slice that holds a very large entity or very long mentions is cut short, and its
 * remainder is taken in further passes.
 *
 * @param context of the generation that is being filled. The other has the assignments
 * @param from for each shard, the first handle to look at, or {@link Ids#NONE} if it has finished
 * @param halvings how often a pass of this slice has needed too much memory
 */
record Resummarize(Context context, Slice slice, long[] from, int halvings) implements Stage {
  static final String SUMMARIZED = "summarized";

  /** Slices differ in size by chance, and that alone should not cost another pass. */
  private static final double SLACK = 1.25;

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    long start = from[shard.index()];
    long next = start == Ids.NONE ? Ids.NONE : summarize(start, shard, mail, tally);
    tally.note(new ByteWriter().fixed64(next).toBytes());
  }

  /** Returns the first handle that was left for another pass, or {@link Ids#NONE}. */
  private long summarize(long start, Shard shard, Mail mail, Tally tally) {
    Model model = context.model();
    Lookup lookup = new Lookup(shard, context.tables());
    Bundles bundles = new Bundles(context, shard, mail);
    long maxMentions = Math.max(1, (long) (SLACK * context.settings().sliceMentions()) >> halvings);
    long maxBytes = Math.max(1, context.settings().textBytes() >> halvings);
    long first = slice.first(Long.MAX_VALUE);
    long last = slice.last(Long.MAX_VALUE);
    long[] mentions = {0};
    long[] bytes = {0};
    long[] next = {Ids.NONE};
    shard.scan(
        Tables.of(1 - context.generation()).assignments(),
        start,
        Long.MAX_VALUE,
        (handle, row) -> {
          long entity = Assignment.fromRow(row).entity();
          long turn = Sharding.key(Hashes.of(entity, 0));
          byte[] body = turn < first || turn > last ? null : shard.get(Tables.MENTIONS, handle);
          if (body == null) {
            return true;
          }
          if (mentions[0] >= maxMentions || bytes[0] >= maxBytes) {
            next[0] = handle;
            return false;
          }
          mentions[0]++;
          bytes[0] += body.length;
          shard.put(Tables.CHANGES, handle, Change.NEW.toRow());
          bundles.add(
              entity,
              handle,
              model.summarize(lookup.evidence(handle)).tie(Tied.now(shard, handle)));
          return true;
        });
    bundles.flush();
    tally.add(SUMMARIZED, mentions[0]);
    return next[0];
  }

  /**
   * The stage that takes up what this one has left of the slice, or null if it has left nothing.
   */
  Resummarize remainder(Tally tally) {
    long[] next = tally.notes().stream().mapToLong(n -> new ByteReader(n).fixed64()).toArray();
    return Arrays.stream(next).allMatch(handle -> handle == Ids.NONE)
        ? null
        : new Resummarize(context, slice, next, halvings);
  }

  /** The same stage, taking half as much. */
  Resummarize halved() {
    return new Resummarize(context, slice, from, halvings + 1);
  }
}
