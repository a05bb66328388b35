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
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.decisions.MentionConstraints;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Once a merge is revoked, leads the id that it retired to the entity that has most of that id's
 * mentions at the end of the epoch. It would otherwise go on leading to the other side of the
 * merge.
 *
 * <p>Another "same" may still hold those mentions there. Then they stay noted, and the id follows
 * them again whenever a "same" is revoked.
 */
public final class UnmergedIds {
  /** So many mentions of an id on each shard stand for all of them. */
  public static final int SAMPLED_MENTIONS = 1024;

  static final String PENDING = "unmerged_ids";

  private UnmergedIds() {}

  /** Where a noted mention is now, and whether a "same" holds it. */
  private record Location(long handle, long entity, boolean held) {
    static Location read(ByteReader in) {
      return new Location(in.fixed64(), in.fixed64(), in.varint() == 1);
    }

    void send(long id, Exchange exchange) {
      exchange
          .send(MessageChannels.ID_CLAIMS, id)
          .fixed64(handle)
          .fixed64(entity)
          .varint(held ? 1 : 0);
    }
  }

  /** Notes that the mention was in this entity when the merge was made. */
  public static void add(long handle, long entity, Shard shard) {
    byte[] row = shard.get(InferenceTables.UNMERGED, handle);
    LongArrayList ids = LongArrayList.wrap(row == null ? new long[0] : new ByteReader(row).longs());
    ids.add(entity);
    shard.put(
        InferenceTables.UNMERGED, handle, new ByteWriter().longs(ids.toLongArray()).toBytes());
  }

  static void countPending(Shard shard, Counters counters) {
    if (DecisionStore.isAt(shard)
        && shard.get(InferenceTables.UNMERGED, DecisionStore.FIRST_KEY) != null) {
      counters.add(PENDING, 1);
    }
  }

  /** In the stage after {@link LocateUnmergedStage}: the entity with most of each id's mentions. */
  static Map<Long, Long> holders(Exchange exchange) {
    Map<Long, Long> holders = new HashMap<>();
    exchange.forEachKey(
        MessageChannels.ID_CLAIMS,
        Location::read,
        (id, found) -> holders.put(id, holderOfMost(found)));
    return holders;
  }

  private static long holderOfMost(List<Location> locations) {
    Map<Long, Long> counts = new TreeMap<>();
    locations.forEach(location -> counts.merge(location.entity, 1L, Long::sum));
    return Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  /** Runs once every entity has its final id. */
  static void redirect(FusingWorkers workers, RoundContext context) {
    workers.flush();
    workers.run(new LocateUnmergedStage(context));
    workers.run(new RedirectUnmergedStage());
    workers.run(new KeepUnmergedStage());
  }

  /** Tells each noted id where its mentions are. */
  record LocateUnmergedStage(RoundContext context) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, context.tables());
      shard.scan(
          InferenceTables.UNMERGED,
          (handle, row) -> {
            Assignment now = lookup.assignment(handle); // A later pass may have erased it.
            for (long id : now == null ? new long[0] : new ByteReader(row).longs()) {
              boolean held =
                  Arrays.stream(MentionConstraints.current(shard, handle))
                      .anyMatch(Bindings::isOfSame);
              new Location(handle, now.entity(), held).send(id, exchange);
            }
            return true;
          });
    }
  }

  private record RedirectUnmergedStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      LongList handles = new LongArrayList();
      shard.scan(InferenceTables.UNMERGED, (handle, row) -> handles.add(handle));
      handles.forEach((long handle) -> shard.delete(InferenceTables.UNMERGED, handle));
      exchange.forEachKey(
          MessageChannels.ID_CLAIMS,
          Location::read,
          (id, locations) -> {
            long holder = holderOfMost(locations);
            if (shard.get(InferenceTables.REDIRECTS, id) != null) {
              ShardLookup.redirect(id, holder, shard);
            }
            if (locations.stream().anyMatch(one -> one.held && one.entity == holder)) {
              locations.forEach(
                  one -> exchange.send(MessageChannels.DEPARTURES, one.handle).fixed64(id));
            }
          });
    }
  }

  private record KeepUnmergedStage() implements Stage.MailDriven {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      exchange.forEach(
          MessageChannels.DEPARTURES, (handle, in) -> add(handle, in.fixed64(), shard));
    }
  }
}
