package coref.inference.blocking;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.blocking.BlockingKeyUpdates.KeyUpdate;
import coref.inference.blocking.BlockingKeyUpdates.Operation;
import coref.inference.schema.EntityIds;
import coref.model.factors.EntitySignature;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A row of the blocking index: how many entities hold one key, and which, up to a cap. Of a fuller
 * block the largest are listed, since they are the likeliest to be meant. A task reads all of its
 * rows into one such object, in which an entity is known by its <i>place</i>, the largest first.
 *
 * <p>Most rows are one entity, in eight or nine bytes. A row is a list of varints: an even one is a
 * {@linkplain EntityIds#reverseBits flipped} id of rank 0, and an odd one is that plus one,
 * followed by a rank. If that rank is 0, the number is no id, but counts the holders that are not
 * listed. Each id ends with the entity's {@link EntitySignature}.
 */
public final class BlockingIndexRow {
  public static final int MAX_LISTED = 24;

  /** So many of a crowded block's largest entities are candidates for all who probe it. */
  public static final int LARGEST_TO_PAIR = 2;

  private static final byte[] NO_ROW = new byte[0];
  private static final Comparator<KeyUpdate> LARGEST_FIRST =
      (one, other) -> compare(one.rank(), one.entity(), other);

  private final ByteWriter out = new ByteWriter();
  private long[] entities = new long[2 * MAX_LISTED];
  private int[] ranks = new int[entities.length];
  private int[] signatures = new int[entities.length];

  /** Null for an entity that has sent no update. */
  private KeyUpdate[] updates = new KeyUpdate[entities.length];

  private byte[] stored = NO_ROW;
  private int listed;
  private long holders;

  /** Becomes the block in the row, which may be null. Returns this. */
  public BlockingIndexRow read(byte[] row) {
    stored = row == null ? NO_ROW : row;
    listed = 0;
    holders = 0;
    for (ByteReader in = new ByteReader(stored); in.hasMore(); ) {
      long number = in.varint();
      int rank = (number & 1) == 0 ? 0 : in.count();
      if ((number & 1) == 1 && rank == 0) {
        holders += number >> 1;
      } else {
        set(listed++, EntityIds.reverseBits(number & ~1L), rank, in.fixed24(), null);
        holders++;
      }
    }
    return this;
  }

  /** Applies one stage's updates of the key, and reorders that list. Returns this. */
  public BlockingIndexRow apply(List<KeyUpdate> changes) {
    int added = 0;
    for (int i = 0; i < changes.size(); i++) {
      Operation kind = changes.get(i).operation();
      holders += kind == Operation.REMOVE ? -1 : kind == Operation.UPSERT ? 0 : 1;
      added += kind == Operation.REMOVE ? 0 : 1;
      unlist(changes.get(i).entity());
    }
    if (changes.size() > 1) {
      changes.sort(LARGEST_FIRST);
    }
    reserve(listed + added);
    int old = listed - 1;
    listed += added;
    for (int i = changes.size() - 1, place = listed - 1; i >= 0; i--) {
      KeyUpdate update = changes.get(i);
      if (update.operation() != Operation.REMOVE) {
        for (; old >= 0 && compare(ranks[old], entities[old], update) > 0; old--) {
          move(old, place--);
        }
        set(place--, update.entity(), update.rank(), update.signature(), update);
      }
    }
    return this;
  }

  private static int compare(int rank, long entity, KeyUpdate other) {
    return rank == other.rank() ? Long.compare(entity, other.entity()) : other.rank() - rank;
  }

  private void unlist(long entity) {
    int place = 0;
    while (place < listed && entities[place] != entity) {
      place++;
    }
    if (place < listed) {
      for (listed--; place < listed; place++) {
        move(place + 1, place);
      }
    }
  }

  private void move(int from, int to) {
    set(to, entities[from], ranks[from], signatures[from], updates[from]);
  }

  private void set(int place, long entity, int rank, int signature, KeyUpdate update) {
    entities[place] = entity;
    ranks[place] = rank;
    signatures[place] = signature;
    updates[place] = update;
  }

  private void reserve(int places) {
    if (places > entities.length) {
      entities = Arrays.copyOf(entities, places);
      ranks = Arrays.copyOf(ranks, places);
      signatures = Arrays.copyOf(signatures, places);
      updates = Arrays.copyOf(updates, places);
    }
  }

  /** Exact until the block has been over its cap, and a little low after that. */
  public long holders() {
    return Math.max(holders, listed);
  }

  /** How many places. Until the row is stored they may exceed the cap. */
  public int listed() {
    return listed;
  }

  public long entity(int place) {
    return entities[place];
  }

  public int rank(int place) {
    return ranks[place];
  }

  public int signature(int place) {
    return signatures[place];
  }

  /** The update by which the entity looks for candidates in this block, or null. */
  public KeyUpdate probe(int place) {
    KeyUpdate update = updates[place];
    return update != null && update.probes(holders()) ? update : null;
  }

  /** How many of the first {@link #LARGEST_TO_PAIR} are very large. */
  public int veryLarge() {
    int count = Math.min(LARGEST_TO_PAIR, listed);
    while (count > 0 && ranks[count - 1] < BlockingKeyUpdates.VERY_LARGE_RANK) {
      count--;
    }
    return count;
  }

  /** No bytes if nobody holds the key. Null if they would be those that were read. */
  public byte[] changedRow() {
    out.clear();
    int kept = Math.min(MAX_LISTED, listed);
    for (int place = 0; place < kept; place++) {
      long number = EntityIds.reverseBits(entities[place]);
      if (ranks[place] == 0) {
        out.varint(number);
      } else {
        out.varint(number | 1).varint(ranks[place]);
      }
      out.fixed(signatures[place], EntitySignature.BYTES);
    }
    if (holders > kept || listed > kept) {
      out.varint((holders() - kept) << 1 | 1).varint(0);
    }
    return Arrays.equals(out.array(), 0, out.size(), stored, 0, stored.length)
        ? null
        : out.toBytes();
  }
}
