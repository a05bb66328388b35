package coref.inference.stages.ids;

import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.FormerId;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * The mentions that ids named before the merges that this epoch revokes. An id that has outlived
 * its merge goes back to them, even if a larger part comes of the other side.
 */
public final class RevokedSides {
  /** So many mentions of a side on each shard stand for all of them. */
  public static final int SAMPLED_MENTIONS = RetiredIds.SAMPLED_MENTIONS;

  private final Map<Departure, IdShare> shares = new HashMap<>();

  /** Reads what {@link #report} has sent to this shard's ids. */
  RevokedSides(Exchange exchange) {
    exchange.forEach(
        MessageChannels.ID_CLAIMS,
        (id, in) -> {
          IdShare share = IdShare.read(in);
          shares.merge(new Departure(id, share.entity()), share, IdShare::plus);
        });
  }

  /** Notes that the id named the mention when the merge was made. */
  public static void add(long handle, long id, Shard shard) {
    byte[] row = shard.get(InferenceTables.REVOKED_SIDES, handle);
    LongList ids = LongArrayList.wrap(row == null ? new long[0] : new ByteReader(row).longs());
    ids.add(id);
    shard.put(
        InferenceTables.REVOKED_SIDES, handle, new ByteWriter().longs(ids.toLongArray()).toBytes());
  }

  /** Tells each id where its noted mentions are, and deletes the notes. */
  static void report(Shard shard, ShardLookup lookup, Exchange exchange) {
    IdShareUpdates sums = new IdShareUpdates(exchange);
    LongList handles = new LongArrayList();
    shard.scan(
        InferenceTables.REVOKED_SIDES,
        (handle, row) -> {
          long entity = Assignment.entityOf(lookup.assignment(handle));
          for (long id : new ByteReader(row).longs()) {
            sums.add(id, IdShare.ofMention(id, FormerId.of(shard, handle), entity));
          }
          return handles.add(handle);
        });
    sums.flush();
    handles.forEach((long handle) -> shard.delete(InferenceTables.REVOKED_SIDES, handle));
  }

  /** Puts first the part with most of the noted mentions that no earlier merge had brought in. */
  Comparator<IdShare> ownFirst(long id) {
    return Comparator.comparingLong(
        part -> {
          IdShare side = shares.get(new Departure(id, part.entity()));
          return side == null || part.mentions() == 0
              ? Long.MAX_VALUE
              : side.absorbed() - side.mentions();
        });
  }
}
