package coref.inference.blocking;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.RoundContext;
import coref.inference.schema.InferenceTables;
import coref.model.Model;
import coref.model.Summary;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Lists the names and identifiers of a shard's mentions, so that the holders of a value that turns
 * common are found without reading any text. Whoever stores a mention's summary takes it from
 * {@link #summarize}, or {@linkplain #list lists} its values.
 *
 * <p>A row has what one pass has listed for one bucket. An entry has six bytes: three of the
 * value's hash, and the three that follow the bucket in the handle. Entries are never removed,
 * since a stale one only costs a needless read. The table belongs to a generation, so each refit
 * and each purge writes it anew. See journal/holders-of-a-value.md.
 */
public final class ValueHolders {
  private static final int VALUE_BITS = 24;
  private static final long VALUE = (1L << VALUE_BITS) - 1;
  private static final int ENTRY_BYTES = 6;

  /** How many of a handle's lowest bits an entry leaves out. */
  private static final int OMITTED_BITS = 23;

  private final RoundContext context;
  private final Model model;
  private final Shard shard;

  /** Each has its bucket in the two highest bytes. */
  private final LongArrayList entries = new LongArrayList();

  public ValueHolders(RoundContext context, Shard shard) {
    this.context = context;
    this.model = context.model();
    this.shard = shard;
  }

  /** Summarizes the mention under the context's model, and lists its values. */
  public Summary summarize(long handle, Mention mention) {
    return model.summarize(mention, value -> list(handle, value));
  }

  /** Lists one of the values that {@link Model#summarize} has given for this mention. */
  public void list(long handle, long value) {
    entries.add((handle >>> OMITTED_BITS) << VALUE_BITS | (value & VALUE));
  }

  /** True of a mention's value if one of these may change its summary, and of a few others. */
  public static LongPredicate mayBeOneOf(long[] values) {
    // Nearly every test fails, at its first slot. For a few values the set stays in the CPU's
    // cache.
    IntSet wanted = new IntOpenHashSet(values.length, 1 / 16f);
    LongStream.of(values).forEach(value -> wanted.add((int) (value & VALUE)));
    return value -> wanted.contains((int) (value & VALUE));
  }

  /** Stores what has been listed. */
  public void flush() {
    entries.unstableSort(null);
    ByteWriter row = new ByteWriter();
    for (int i = 0; i < entries.size(); i++) {
      long entry = entries.getLong(i);
      row.fixed(entry, ENTRY_BYTES);
      if (i + 1 == entries.size() || rowKey(entries.getLong(i + 1)) != rowKey(entry)) {
        append(rowKey(entry), row.toBytes());
        row.clear();
      }
    }
    entries.clear();
  }

  private long rowKey(long entry) {
    long handle = (entry >>> VALUE_BITS) << OMITTED_BITS;
    return Sharding.colocatedKey(handle, context.epoch() << Sharding.SHORT_KEY_ZEROS);
  }

  /** Several stages of a pass may list mentions, and the same ones again. */
  private void append(long key, byte[] row) {
    byte[] earlier = shard.get(context.tables().holders(), key);
    if (earlier != null) {
      ByteWriter both = new ByteWriter();
      LongStream.concat(LongStream.of(entriesOf(earlier)), LongStream.of(entriesOf(row)))
          .distinct()
          .forEach(entry -> both.fixed(entry, ENTRY_BYTES));
      row = both.toBytes();
    }
    shard.put(context.tables().holders(), key, row);
  }

  private static long[] entriesOf(byte[] row) {
    long[] entries = new long[row.length / ENTRY_BYTES];
    new ByteReader(row).fixeds(entries, ENTRY_BYTES);
    return entries;
  }

  /** The handles of all assigned mentions that have one of the values, and of a few others. */
  public static LongSortedSet find(long[] values, RowReader rows, InferenceTables tables) {
    LongPredicate wanted = mayBeOneOf(values);
    LongSortedSet prefixes = new LongRBTreeSet();
    rows.scan(
        tables.holders(),
        (key, row) -> {
          for (ByteReader in = new ByteReader(row); in.hasMore(); ) {
            int value = in.fixed24();
            long holder = in.fixed24();
            if (wanted.test(value)) {
              prefixes.add(Sharding.colocatedKey(key, holder << OMITTED_BITS));
            }
          }
          return true;
        });
    LongSortedSet handles = new LongRBTreeSet();
    for (long first : prefixes) {
      long last = first | ((1L << OMITTED_BITS) - 1);
      rows.scan(tables.assignments(), first, last, (handle, row) -> handles.add(handle));
    }
    return handles;
  }
}
