package coref.query.index;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.IndexTables;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/**
 * How many of an entity's mentions have each of their {@link AttributeTerms}. With counts a mention
 * leaves at the cost of joining, and no other mention is read.
 *
 * <p>The first terms lie in the entity's profile, in the order in which they came, so that a
 * changed row is a short patch. Each further term has a row of its own, so no row grows with the
 * entity.
 */
final class TermCounts {
  static final int MAX_INLINE = 192;

  private static final long HAS_COUNT = 1L << AttributeTerms.BITS;
  private static final byte[] ONCE = {};

  private final RowReader rows;
  private final long entity;
  private long[] terms = new long[32];
  private int[] counts = new int[32];
  private int size;
  private boolean overflowed;

  /** The present counts of the overflow rows that were changed, by their keys. Mostly null. */
  private Long2LongMap changed;

  TermCounts(RowReader rows, long entity) {
    this.rows = rows;
    this.entity = entity;
  }

  /** Reads to the end of the row. */
  void readFrom(ByteReader in, boolean overflowed) {
    this.overflowed = overflowed;
    while (in.hasMore()) {
      long entry = Integer.toUnsignedLong(in.fixed32()) | (long) in.fixed24() << Integer.SIZE;
      append(entry & ~HAS_COUNT, (entry & HAS_COUNT) == 0 ? 1 : in.count());
    }
  }

  boolean hasOverflowed() {
    return overflowed;
  }

  /** All the terms, unless it has overflowed. */
  LongList inline() {
    LongList held = new LongArrayList(size);
    for (int i = 0; i < size; i++) {
      if (counts[i] > 0) {
        held.add(terms[i]);
      }
    }
    return held;
  }

  long count(long term) {
    int at = indexOf(term);
    return (at < 0 ? 0 : counts[at]) + (overflowed ? overflowCount(keyOf(term)) : 0);
  }

  /** Returns whether the term may be new to the entity. */
  boolean add(long term, int amount) {
    if (amount <= 0) {
      remove(term, -amount);
      return false;
    }
    int at = indexOf(term);
    if (at >= 0) {
      counts[at] = Math.addExact(counts[at], amount);
      return counts[at] == amount;
    }
    if (size < MAX_INLINE) {
      append(term, amount);
      return true;
    }
    long key = keyOf(term);
    long before = overflowCount(key);
    setOverflowCount(key, before + amount);
    return before == 0;
  }

  /** A term may be counted in both places, if the profile has had room again. */
  private void remove(long term, int amount) {
    long key = keyOf(term);
    long held = overflowed ? overflowCount(key) : 0;
    if (held > 0) {
      setOverflowCount(key, Math.max(0, held - amount));
    }
    if (held < amount) {
      int at = indexOf(term);
      if (at < 0 || held + counts[at] < amount) {
        throw new IllegalStateException(
            "entity %d has too few of term %d: a change was reported twice, or not at all"
                .formatted(entity, term));
      }
      counts[at] -= (int) (amount - held);
    }
  }

  /** Ends the profile's row with the inline terms, and writes the overflow rows that changed. */
  void save(Shard shard, ByteWriter profile) {
    for (int i = 0; i < size; i++) {
      if (counts[i] == 1) {
        profile.fixed(terms[i], AttributeTerms.BYTES);
      } else if (counts[i] > 1) {
        profile.fixed(terms[i] | HAS_COUNT, AttributeTerms.BYTES).varint(counts[i]);
      }
    }
    if (changed == null) {
      return;
    }
    long[] keys = changed.keySet().toLongArray();
    Arrays.sort(keys);
    for (long key : keys) {
      long count = changed.get(key);
      if (count == 0) {
        shard.delete(IndexTables.OVERFLOW_TERMS, key);
      } else {
        shard.put(
            IndexTables.OVERFLOW_TERMS,
            key,
            count == 1 ? ONCE : new ByteWriter(10).varint(count).toBytes());
      }
    }
  }

  private int indexOf(long term) {

    for (int i = 0; i < size; i++) {
      if (terms[i] == term) {
        return i;
      }
    }
    return -1;
  }

  private void append(long term, int count) {
    if (size == counts.length) {
      terms = Arrays.copyOf(terms, MAX_INLINE);
      counts = Arrays.copyOf(counts, MAX_INLINE);
    }
    terms[size] = term;
    counts[size++] = count;
  }

  private long keyOf(long term) {
    return Sharding.colocatedKey(entity, Hashes.of(entity, term));
  }

  private long overflowCount(long key) {
    if (changed != null && changed.containsKey(key)) {
      return changed.get(key);
    }
    byte[] row = rows.get(IndexTables.OVERFLOW_TERMS, key);
    return row == null ? 0 : row.length == 0 ? 1 : new ByteReader(row).varint();
  }

  private void setOverflowCount(long key, long count) {
    if (changed == null) {
      changed = new Long2LongOpenHashMap();
    }
    changed.put(key, count);
    overflowed = true;
  }
}
