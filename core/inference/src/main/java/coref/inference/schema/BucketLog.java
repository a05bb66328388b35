package coref.inference.schema;

import coref.dataflow.KeyRange;
import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Table;
import coref.dataflow.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * A table with one row for each bucket of keys and each epoch that changed something in it. The
 * row's key is the bucket's first plus the epoch, so dividing a shard divides its log.
 */
public record BucketLog(Table table) {
  /** The bits of a key below its bucket. */
  public static final long WITHIN_BUCKET = Sharding.colocatedKey(0, -1);

  /** A scan steps over so many unwanted rows. Beyond that, beginning another costs less. */
  private static final int MAX_SKIPPED_ROWS = 128;

  public static long bucketOf(long key) {
    return key & ~WITHIN_BUCKET;
  }

  public static long epochOf(long rowKey) {
    return rowKey & WITHIN_BUCKET;
  }

  /**
   * Visits the rows of these epochs in the buckets of these keys: bucket by bucket, and in each the
   * oldest first. All bounds are included.
   */
  public void scan(
      RowReader rows, KeyRange keys, long firstEpoch, long lastEpoch, RowReader.Visitor visitor) {
    long end = bucketOf(keys.last()) + lastEpoch;
    long[] resume = {bucketOf(keys.first()) + firstEpoch};
    // The key after the last bucket overflows, and so is negative too.
    while (firstEpoch <= lastEpoch && resume[0] >= 0 && resume[0] <= end) {
      long start = resume[0];
      int[] skipped = {0};
      resume[0] = -1;
      rows.scan(
          table,
          start,
          end,
          (key, row) -> {
            long epoch = epochOf(key);
            if (epoch >= firstEpoch && epoch <= lastEpoch) {
              skipped[0] = 0;
              return visitor.visit(key, row);
            }
            if (++skipped[0] < MAX_SKIPPED_ROWS) {
              return true;
            }
            resume[0] = bucketOf(key) + (epoch < firstEpoch ? 0 : WITHIN_BUCKET + 1) + firstEpoch;
            return false;
          });
    }
  }

  /**
   * Deletes up to {@code most} rows of the epochs before this one. Returns whether that was all.
   */
  public boolean deleteBefore(Shard shard, long epoch, int most) {
    LongList keys = new LongArrayList();
    scan(shard, KeyRange.ALL, 0, epoch - 1, (key, row) -> keys.add(key) && keys.size() < most);
    keys.forEach((long key) -> shard.delete(table, key));
    return keys.size() < most;
  }

  /** Writes one pass's entries, which have to come in the order of their keys. */
  public static final class Appender {
    private final Table table;
    private final Shard shard;
    private final long epoch;
    private final boolean onlyPass;
    private final ByteWriter row = new ByteWriter();
    private long rowKey = -1;

    public Appender(BucketLog log, Shard shard, long epoch, boolean onlyPass) {
      this.table = log.table;
      this.shard = shard;
      this.epoch = epoch;
      this.onlyPass = onlyPass;
    }

    /** Where to write an entry for the key: after those of the epoch's earlier passes. */
    public ByteWriter entryFor(long key) {
      if (bucketOf(key) + epoch != rowKey) {
        flush();
        rowKey = bucketOf(key) + epoch;
        byte[] earlier = onlyPass ? null : shard.get(table, rowKey);
        if (earlier != null) {
          row.raw(earlier, 0, earlier.length);
        }
      }
      return row;
    }

    public void flush() {
      if (row.size() > 0) {
        shard.put(table, rowKey, row.toBytes());
        row.clear();
      }
    }
  }
}
