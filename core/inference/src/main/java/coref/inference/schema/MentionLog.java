package coref.inference.schema;

import coref.dataflow.KeyRange;
import coref.dataflow.RowReader;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;

/**
 * Which mentions each epoch changed, and where they were before. It has no text, and no entity that
 * a mention went to: the next entry says that, or else the snapshot does.
 *
 * <pre>
 * row   = entry*
 * entry = (the handle's 47 bits below its bucket) * 2 + old (6 bytes)
 *         if old: the entity before (key), whether the body was replaced or erased (1 byte)
 * </pre>
 */
public final class MentionLog {
  public static final BucketLog ROWS = new BucketLog(IndexTables.MENTION_LOG);
  private static final int HEAD_BYTES = 6;

  private MentionLog() {}

  /**
   * What one pass of an epoch did to a mention.
   *
   * @param was its entity before, or {@link EntityIds#NONE} if it was added
   */
  public record Entry(long handle, long epoch, long was, boolean replaced) {
    public void writeTo(ByteWriter out) {
      boolean old = was != EntityIds.NONE;
      out.fixed((handle & BucketLog.WITHIN_BUCKET) << 1 | (old ? 1 : 0), HEAD_BYTES);
      if (old) {
        out.key(was).varint(replaced ? 1 : 0);
      }
    }
  }

  /** Takes the entries of a scan. */
  public interface EntryVisitor {
    void visit(Entry entry);

    /** No higher handle is wanted any more. */
    default long lastWanted() {
      return Long.MAX_VALUE;
    }
  }

  /**
   * Visits the entries of the epochs after {@code from}, up to {@code to}. Those of one mention
   * come oldest first.
   */
  public static void scan(
      RowReader rows, KeyRange handles, long from, long to, EntryVisitor visitor) {
    ROWS.scan(
        rows,
        handles,
        from + 1,
        to,
        (key, row) -> {
          long bucket = BucketLog.bucketOf(key);
          for (ByteReader in = new ByteReader(row); in.hasMore(); ) {
            long head = in.fixed24() | (long) in.fixed24() << 24;
            long handle = bucket | head >>> 1;
            boolean old = (head & 1) == 1;
            long was = old ? in.key() : EntityIds.NONE;
            boolean replaced = old && in.count() == 1;
            if (handles.contains(handle) && handle <= visitor.lastWanted()) {
              visitor.visit(new Entry(handle, BucketLog.epochOf(key), was, replaced));
            }
          }
          return bucket <= visitor.lastWanted();
        });
  }
}
