package coref.inference.blocking;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.blocking.BlockingKeyUpdates.KeyUpdate;
import coref.inference.blocking.BlockingKeyUpdates.Operation;
import coref.inference.schema.EntityIds;
import coref.model.factors.EntitySignature;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A row of the blocking index: how many entities hold one key, and which, up to a cap. Of a fuller
 * block the largest are listed, since they are the likeliest to be meant.
 *
 * <p>Most rows are one entity, in eight or nine bytes. A row is a list of varints: an even one is a
 * {@linkplain EntityIds#reverseBits flipped} id of rank 0, and an odd one is that plus one,
 * followed by a rank. If that rank is 0, the number is no id, but counts the holders that are not
 * listed. Each id ends with the entity's {@link EntitySignature}.
 *
 * @param size exact until the block has been over its cap, and a little low after that
 * @param listed the largest first. Until it is stored it may exceed the cap
 */
public record BlockingIndexRow(long size, List<KeyUpdate> listed) {
  public static final int MAX_LISTED = 24;

  /** So many of a crowded block's largest entities are candidates for all who probe it. */
  public static final int LARGEST_TO_PAIR = 2;

  private static final int VERY_LARGE_RANK = BlockingKeyUpdates.rank(64);
  private static final int POSTING_BYTES = 5 + EntitySignature.BYTES;
  private static final byte[] NO_ROW = new byte[0];

  private static final Comparator<KeyUpdate> LARGEST_FIRST =
      (one, other) ->
          one.rank() == other.rank()
              ? Long.compare(one.entity(), other.entity())
              : other.rank() - one.rank();

  /** The block in the row, which may be null, with the updates applied. */
  public static BlockingIndexRow of(byte[] row, List<KeyUpdate> updates) {
    List<KeyUpdate> listed =
        new ArrayList<>(updates.size() + (row == null ? 0 : row.length / POSTING_BYTES));
    long holders = 0;
    for (ByteReader in = new ByteReader(row == null ? NO_ROW : row); in.hasMore(); ) {
      long number = in.varint();
      int rank = (number & 1) == 0 ? 0 : in.count();
      if ((number & 1) == 1 && rank == 0) {
        holders += number >> 1;
      } else {
        listed.add(KeyUpdate.stored(EntityIds.reverseBits(number & ~1L), rank, in.fixed24()));
        holders++;
      }
    }
    int stored = listed.size();
    for (KeyUpdate update : updates) {
      Operation kind = update.operation();
      holders += kind == Operation.REMOVE ? -1 : kind == Operation.UPSERT ? 0 : 1;
      int place = 0;
      while (place < stored && listed.get(place).entity() != update.entity()) {
        place++;
      }
      if (place < stored) {
        listed.remove(place);
        stored--;
      }
      if (kind != Operation.REMOVE) {
        listed.add(update);
      }
    }
    if (!updates.isEmpty() && listed.size() > 1) {
      listed.sort(LARGEST_FIRST);
    }
    return new BlockingIndexRow(Math.max(holders, listed.size()), listed);
  }

  /** How many of the first {@link #LARGEST_TO_PAIR} are very large. */
  public int veryLarge() {
    int count = Math.min(LARGEST_TO_PAIR, listed.size());
    while (count > 0 && listed.get(count - 1).rank() < VERY_LARGE_RANK) {
      count--;
    }
    return count;
  }

  /** No bytes if nobody holds the key. */
  public byte[] toRow() {
    ByteWriter out = new ByteWriter(POSTING_BYTES * Math.min(MAX_LISTED, listed.size()) + 12);
    long unlisted = size;
    int room = MAX_LISTED;
    for (KeyUpdate update : listed) {
      if (room-- > 0) {
        unlisted--;
        long number = EntityIds.reverseBits(update.entity());
        if (update.rank() == 0) {
          out.varint(number);
        } else {
          out.varint(number | 1).varint(update.rank());
        }
        out.fixed(update.signature(), EntitySignature.BYTES);
      }
    }
    if (unlisted > 0) {
      out.varint(unlisted << 1 | 1).varint(0);
    }
    return out.toBytes();
  }
}
