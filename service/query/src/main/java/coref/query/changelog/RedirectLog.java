package coref.query.changelog;

import coref.dataflow.KeyRange;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.BucketLog;
import coref.inference.schema.IndexTables;
import coref.inference.schema.ShardLookup;

/**
 * Where retired ids led before an epoch redirected them. It lies at their homes.
 *
 * <pre>
 * row = (the id (key), its successor before (key))*
 * </pre>
 */
public final class RedirectLog {
  static final BucketLog ROWS = new BucketLog(IndexTables.REDIRECT_LOG);

  private final BucketLog.Appender rows;

  /** Writes all of an epoch's entries. */
  public RedirectLog(Shard shard, long epoch) {
    rows = new BucketLog.Appender(ROWS, shard, epoch, /* onlyPass= */ true);
  }

  /** The ids have to come in ascending order. */
  public void add(long id, long previous) {
    rows.entryFor(id).key(id).key(previous);
  }

  public void flush() {
    rows.flush();
  }

  /** The {@link ShardLookup#successor} at the span's first epoch of an id that was retired then. */
  public static long successorAtStart(ShardLookup home, long id, NetChanges.Span span) {
    long[] successor = {home.successor(id)};
    ROWS.scan(
        home.rows(),
        new KeyRange(id, id),
        span.from() + 1,
        span.snapshot(),
        (key, row) -> {
          for (ByteReader in = new ByteReader(row); in.hasMore(); ) {
            long redirected = in.key();
            long previous = in.key();
            if (redirected == id) {
              successor[0] = previous;
              return false;
            }
          }
          return true;
        });
    return successor[0];
  }
}
