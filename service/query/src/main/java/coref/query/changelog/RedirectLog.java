package coref.query.changelog;

import coref.dataflow.KeyRange;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.inference.schema.BucketLog;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.inference.schema.Redirect;
import coref.inference.schema.ShardLookup;
import java.util.OptionalLong;

/**
 * Where retired ids led before an epoch redirected them. It lies at their homes.
 *
 * <pre>
 * row = (the id (key), its successor before (key))*
 * </pre>
 *
 * <p>An id that led nowhere, or was ambiguous, has itself for a successor.
 */
public final class RedirectLog {
  static final BucketLog ROWS = new BucketLog(IndexTables.REDIRECT_LOG);

  private final BucketLog.Appender rows;

  /** Writes all of an epoch's entries. */
  public RedirectLog(Shard shard, long epoch) {
    rows = new BucketLog.Appender(ROWS, shard, epoch, /* onlyPass= */ true);
  }

  /** The ids have to come in ascending order. */
  public void add(long id, Redirect previous) {
    rows.entryFor(id).key(id).key(successorOf(id, previous));
  }

  public void flush() {
    rows.flush();
  }

  private static long successorOf(long id, Redirect redirect) {
    return redirect.successor() == EntityIds.NONE ? id : redirect.successor();
  }

  /**
   * Where an id that was retired at the span's first epoch led then, if it has been redirected
   * since. It may have been redirected back.
   */
  public static OptionalLong successorAtStart(ShardLookup home, long id, NetChanges.Span span) {
    OptionalLong[] successor = {OptionalLong.empty()};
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
              successor[0] = OptionalLong.of(previous);
              return false;
            }
          }
          return true;
        });
    return successor[0];
  }
}
