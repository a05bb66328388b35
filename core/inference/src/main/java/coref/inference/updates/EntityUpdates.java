package coref.inference.updates;

import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.RoundContext;
import coref.inference.schema.Assignment;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.Redirect;
import coref.inference.schema.ShardLookup;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * What a worker tells other shards after sampling: an entity's new row or its retirement, and the
 * new assignments of mentions. The next stage applies them. A page that moved takes one stage more,
 * since only the page's shard knows its mentions.
 */
public final class EntityUpdates {
  private EntityUpdates() {}

  public static void store(long entity, byte[] row, Exchange exchange) {
    exchange.send(MessageChannels.ENTITIES, entity).bytes(row);
  }

  /** An id that is reserved leads nowhere until the epoch ends, so that no later round draws it. */
  public static void retire(long entity, boolean reserved, Exchange exchange) {
    exchange.send(MessageChannels.ENTITIES, entity).bytes(new byte[0]).varint(reserved ? 1 : 0);
  }

  public static void assign(long handle, Assignment assignment, Exchange exchange) {
    exchange.send(MessageChannels.ASSIGNMENTS, handle).bytes(assignment.toRow());
  }

  public static void removeFromPage(long page, long handle, Exchange exchange) {
    exchange.send(MessageChannels.PAGE_REMOVALS, page).fixed64(handle);
  }

  public static void movePage(long page, long entity, Exchange exchange) {
    exchange.send(MessageChannels.PAGE_MOVES, page).fixed64(entity);
  }

  /** Notes the keys by which the entity probes in the next round. */
  public static void scheduleProbe(long entity, long[] keys, Exchange exchange) {
    exchange
        .send(MessageChannels.PENDING_PROBES, entity)
        .bytes(new ByteWriter().longs(keys).toBytes());
  }

  /** If no round follows, keeps those keys for the next epoch. */
  public static void carryOver(Shard shard, Exchange exchange) {
    exchange.forEach(
        MessageChannels.PENDING_PROBES,
        (entity, in) -> leaveUnsettled(entity, new ByteReader(in.bytes()).longs(), shard));
  }

  /** Adds to the keys by which it is to probe. None stands for all, after it is sampled again. */
  public static void leaveUnsettled(long entity, long[] keys, Shard shard) {
    byte[] row = shard.get(InferenceTables.UNSETTLED, entity);
    if (row != null && keys.length > 0) {
      long[] earlier = row.length == 0 ? new long[0] : new ByteReader(row).longs();
      if (earlier.length == 0) {
        return;
      }
      keys = LongStream.concat(LongStream.of(earlier), LongStream.of(keys)).distinct().toArray();
    }
    shard.put(InferenceTables.UNSETTLED, entity, new ByteWriter().longs(keys).toBytes());
  }

  public static void apply(RoundContext context, Shard shard, Exchange exchange) {
    ShardLookup lookup = new ShardLookup(shard, context.tables());
    applyEntities(lookup.tables(), shard, exchange);
    applyPages(lookup, shard, exchange);
    SubEntityExpander.apply(lookup, shard, exchange);
    exchange.forEachKey(
        MessageChannels.ASSIGNMENTS,
        ByteReader::bytes,
        (handle, rows) -> {
          if (!context.rescoring() && shard.get(InferenceTables.CHANGES, handle) == null) {
            shard.put(
                InferenceTables.CHANGES,
                handle,
                new MentionChange(lookup.assignment(handle), null).toRow());
          }
          // A mention has one owner at a time, so the last assignment is the right one.
          shard.put(lookup.tables().assignments(), handle, rows.get(rows.size() - 1));
        });
  }

  private static void applyEntities(InferenceTables tables, Shard shard, Exchange exchange) {
    exchange.forEach(
        MessageChannels.ENTITIES,
        (entity, in) -> {
          byte[] row = in.bytes();
          if (row.length > 0) {
            shard.put(tables.entities(), entity, row);
            return;
          }
          shard.delete(tables.entities(), entity);
          if (in.count() == 1) {
            Redirect.NOWHERE.store(shard, entity);
          }
        });
  }

  private static void applyPages(ShardLookup lookup, Shard shard, Exchange exchange) {
    exchange.forEachKey(
        MessageChannels.PAGE_REMOVALS,
        ByteReader::fixed64,
        (page, handles) -> {
          LongOpenHashSet gone = new LongOpenHashSet(handles);
          long[] left = Arrays.stream(lookup.page(page)).filter(h -> !gone.contains(h)).toArray();
          if (left.length == 0) {
            shard.delete(lookup.tables().pages(), page);
          } else {
            shard.put(lookup.tables().pages(), page, new ByteWriter().longs(left).toBytes());
          }
        });
    exchange.forEach(
        MessageChannels.PAGE_MOVES,
        (page, in) -> {
          Assignment assignment = new Assignment(in.fixed64(), page);
          for (long handle : lookup.page(page)) {
            assign(handle, assignment, exchange);
          }
        });
  }
}
