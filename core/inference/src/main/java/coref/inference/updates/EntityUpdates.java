package coref.inference.updates;

import coref.dataflow.Channel;
import coref.dataflow.Channels;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.RoundContext;
import coref.inference.schema.Assignment;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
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
  /** An entity's new row. With no bytes it is retired, and its id may be reserved. */
  public record EntityRow(byte[] row, boolean reserved) {
    public static final Channel<EntityRow> CHANNEL =
        Channel.of("entity_rows", EntityRow::writeTo, EntityRow::read);

    private void writeTo(ByteWriter out) {
      out.bytes(row);
      if (row.length == 0) {
        out.varint(reserved ? 1 : 0);
      }
    }

    private static EntityRow read(ByteReader in) {
      byte[] row = in.bytes();
      return new EntityRow(row, row.length == 0 && in.count() == 1);
    }
  }

  /** The row of a mention's {@link Assignment}, which is stored as it is. */
  public static final Channel<byte[]> ASSIGNMENTS = Channel.ofBytes("assignments");

  /** The handle of a mention that leaves the page. */
  public static final Channel<Long> PAGE_REMOVALS = Channel.ofLong("page_removals");

  /** The entity that the page now belongs to. */
  public static final Channel<Long> PAGE_MOVES = Channel.ofLong("page_moves");

  /** The keys by which an entity probes, packed as in {@link InferenceTables#UNSETTLED}. */
  public static final Channel<byte[]> PENDING_PROBES = Channel.ofBytes("pending_probes");

  /** What a stage that calls {@link #apply} has to declare. It sends only if a page had mail. */
  public static final Channels APPLYING =
      new Channels()
          .reads(EntityRow.CHANNEL, ASSIGNMENTS, PAGE_REMOVALS, PAGE_MOVES)
          .reads(SubEntityExpander.PageMark.CHANNEL, SubEntityExpander.MENTION_MARKS)
          .maySend(ASSIGNMENTS, SubEntityExpander.MENTION_MARKS);

  private EntityUpdates() {}

  public static void store(long entity, byte[] row, Exchange exchange) {
    exchange.send(EntityRow.CHANNEL, entity, new EntityRow(row, false));
  }

  /** An id that is reserved leads nowhere until the epoch ends, so that no later round draws it. */
  public static void retire(long entity, boolean reserved, Exchange exchange) {
    exchange.send(EntityRow.CHANNEL, entity, new EntityRow(new byte[0], reserved));
  }

  public static void assign(long handle, Assignment assignment, Exchange exchange) {
    exchange.send(ASSIGNMENTS, handle, assignment.toRow());
  }

  public static void removeFromPage(long page, long handle, Exchange exchange) {
    exchange.send(PAGE_REMOVALS, page, handle);
  }

  public static void movePage(long page, long entity, Exchange exchange) {
    exchange.send(PAGE_MOVES, page, entity);
  }

  /** Notes the keys by which the entity probes in the next round. */
  public static void scheduleProbe(long entity, long[] keys, Exchange exchange) {
    exchange.send(PENDING_PROBES, entity, new ByteWriter().longs(keys).toBytes());
  }

  /** If no round follows, keeps those keys for the next epoch. */
  public static void carryOver(Shard shard, Exchange exchange) {
    exchange.forEach(
        PENDING_PROBES,
        (entity, keys) -> leaveUnsettled(entity, new ByteReader(keys).longs(), shard));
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
        ASSIGNMENTS,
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
        EntityRow.CHANNEL,
        (entity, update) -> {
          if (update.row.length > 0) {
            shard.put(tables.entities(), entity, update.row);
            return;
          }
          shard.delete(tables.entities(), entity);
          if (update.reserved) {
            Redirect.NOWHERE.store(shard, entity);
          }
        });
  }

  private static void applyPages(ShardLookup lookup, Shard shard, Exchange exchange) {
    exchange.forEachKey(
        PAGE_REMOVALS,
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
        PAGE_MOVES,
        (page, entity) -> {
          Assignment assignment = new Assignment(entity, page);
          for (long handle : lookup.page(page)) {
            assign(handle, assignment, exchange);
          }
        });
  }
}
