package coref.query.terms;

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
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/**
 * How many of an entity's mentions have each of their {@link AttributeTerms}. With counts a mention
 * leaves at the cost of joining, and no other mention is read.
 *
 * <p>The first {@linkplain Terms entries} lie in the entity's profile, in the order in which they
 * came, so that a changed row is a short patch. Each further term has a row of its own, so no row
 * grows with the entity.
 */
public final class TermCounts {
  public static final int MAX_INLINE = 192;

  /** Room for the new entries of a mention. */
  private static final int SPARE = 16;

  private static final int USUAL_ENTRY_BYTES = 5;
  private static final long[] NO_ENTRIES = {};
  private static final int[] NO_COUNTS = {};
  private static final byte[] ONCE = {};

  private final RowReader rows;
  private final long entity;
  private long[] entries = NO_ENTRIES;
  private int[] counts = NO_COUNTS;
  private int size;
  private boolean overflowed;

  /** The present counts of the overflow rows that were changed, by their keys. Mostly null. */
  private Long2LongMap changed;

  public TermCounts(RowReader rows, long entity) {
    this.rows = rows;
    this.entity = entity;
  }

  /** Reads to the end of the row. */
  public void readFrom(ByteReader in, boolean overflowed) {
    this.overflowed = overflowed;
    resize((in.length() - in.position()) / USUAL_ENTRY_BYTES + SPARE);
    TermCodec codec = new TermCodec();
    while (in.hasMore()) {
      append(codec.read(in), codec.flag() ? in.count() : 1);
    }
  }

  public boolean hasOverflowed() {
    return overflowed;
  }

  /** All the terms, unless it has overflowed. */
  public LongList inline() {
    LongSet held = new LongLinkedOpenHashSet(2 * size);
    for (int i = 0; i < size; i++) {
      if (counts[i] > 0) {
        Terms.forEachTerm(entries[i], held::add);
      }
    }
    return new LongArrayList(held);
  }

  public long count(long term) {
    return inlineCount(term) + (overflowed ? overflowCount(keyOf(term)) : 0);
  }

  private long inlineCount(long term) {
    if (!Terms.isDate(term)) {
      int at = indexOf(term);
      return at < 0 ? 0 : counts[at];
    }
    long count = 0;
    for (int i = 0; i < size; i++) {
      count += Terms.coversDate(entries[i], term) ? counts[i] : 0;
    }
    return count;
  }

  /** Adds those of the entry's terms that no mention has yet. */
  public void collectMissing(long entry, LongList missing) {
    Terms.forEachTerm(
        entry,
        term -> {
          if (count(term) == 0) {
            missing.add(term);
          }
        });
  }

  /** An entry may be counted in both places, if the profile has had room again. */
  public void add(long entry, int amount) {
    int at = indexOf(entry);
    if (at >= 0) {
      int sum = Math.addExact(counts[at], amount);
      counts[at] = Math.max(0, sum);
      if (sum < 0) {
        addOverflow(entry, sum);
      }
    } else if (amount > 0 && size < MAX_INLINE) {
      append(entry, amount);
    } else if (amount != 0) {
      addOverflow(entry, amount);
    }
  }

  private void addOverflow(long entry, int amount) {
    Terms.forEachTerm(
        entry,
        term -> {
          long key = keyOf(term);
          long count = overflowCount(key) + amount;
          if (count < 0) {
            throw new IllegalStateException(
                "entity %d has too few of term %d: a change was reported twice, or not at all"
                    .formatted(entity, term));
          }
          setOverflowCount(key, count);
        });
  }

  /** Closes the gaps of the entries that no mention has any more. */
  public void compact() {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      entries[kept] = entries[i];
      counts[kept] = counts[i];
      kept += counts[i] > 0 ? 1 : 0;
    }
    size = kept;
  }

  /** The inline entries, of which {@link #size} count. They must not be changed. */
  public long[] entries() {
    return entries;
  }

  public int size() {
    return size;
  }

  /**
   * Ends the profile's row with the inline entries, and writes the overflow rows that changed. It
   * has to be {@linkplain #compact compacted}.
   */
  public void save(Shard shard, ByteWriter profile) {
    TermCodec codec = new TermCodec();
    for (int i = 0; i < size; i++) {
      codec.write(entries[i], counts[i] > 1, profile);
      if (counts[i] > 1) {
        profile.varint(counts[i]);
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

  private int indexOf(long entry) {
    for (int i = 0; i < size; i++) {
      if (entries[i] == entry) {
        return i;
      }
    }
    return -1;
  }

  private void append(long entry, int count) {
    if (size == counts.length) {
      resize(2 * size + SPARE);
    }
    entries[size] = entry;
    counts[size++] = count;
  }

  private void resize(int capacity) {
    entries = Arrays.copyOf(entries, capacity);
    counts = Arrays.copyOf(counts, capacity);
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
