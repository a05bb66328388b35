package coref.inference.stages.ids;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.FusingWorkers;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.RoundContext;
import coref.inference.schema.Assignment;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * Once a merge is revoked, leads the id that it retired to the entity that has most of that id's
 * mentions at the end of the epoch. It would otherwise go on leading to the other side of the
 * merge.
 */
public final class UnmergedIds {
  /** So many mentions of an id on each shard stand for all of them. */
  public static final int SAMPLED_MENTIONS = 1024;

  static final String PENDING = "unmerged_ids";

  private UnmergedIds() {}

  /** Notes that the mention was in this entity when the merge was made. */
  public static void add(long handle, long entity, Shard shard) {
    byte[] row = shard.get(InferenceTables.UNMERGED, handle);
    LongArrayList ids = LongArrayList.wrap(row == null ? new long[0] : new ByteReader(row).longs());
    ids.add(entity);
    shard.put(
        InferenceTables.UNMERGED, handle, new ByteWriter().longs(ids.toLongArray()).toBytes());
  }

  static void countPending(Shard shard, Counters counters) {
    shard.scan(
        InferenceTables.UNMERGED,
        (handle, row) -> {
          counters.add(PENDING, 1);
          return false;
        });
  }

  /** Runs once every entity has its final id. */
  static void redirect(FusingWorkers workers, RoundContext context) {
    workers.flush();
    workers.run(new LocateUnmergedStage(context));
    workers.run(new RedirectUnmergedStage());
  }

  private record LocateUnmergedStage(RoundContext context) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, context.tables());
      LongList handles = new LongArrayList();
      shard.scan(
          InferenceTables.UNMERGED,
          (handle, row) -> {
            Assignment now = lookup.assignment(handle); // A later pass may have erased it.
            for (long id : now == null ? new long[0] : new ByteReader(row).longs()) {
              exchange.send(MessageChannels.DEPARTURES, id).fixed64(now.entity());
            }
            return handles.add(handle);
          });
      handles.forEach((long handle) -> shard.delete(InferenceTables.UNMERGED, handle));
    }
  }

  private record RedirectUnmergedStage() implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEachKey(
          MessageChannels.DEPARTURES,
          ByteReader::fixed64,
          (id, entities) -> {
            if (shard.get(InferenceTables.REDIRECTS, id) != null) {
              Map<Long, Long> counts = new TreeMap<>();
              entities.forEach(entity -> counts.merge(entity, 1L, Long::sum));
              ShardLookup.redirect(
                  id,
                  Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey(),
                  shard);
            }
          });
    }
  }
}
