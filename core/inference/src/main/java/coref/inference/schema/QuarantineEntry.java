package coref.inference.schema;

import coref.dataflow.KeyRange;
import coref.dataflow.RowReader;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.function.LongConsumer;

/**
 * Why a mention is in quarantine: a row of {@link InferenceTables#QUARANTINE}.
 *
 * @param failedAt how many retries had been requested when it failed alone, or {@link #SUSPECT}, or
 *     {@link #NOT_ALONE}
 * @param error of the pass that it was in
 */
public record QuarantineEntry(long failedAt, String error) {
  /** It has only failed together with other mentions, and may be innocent. */
  public static final long SUSPECT = -1;

  /**
   * A rebuild has left it in an entity with other mentions. The next pass takes it out, so no
   * published snapshot has such a row.
   */
  public static final long NOT_ALONE = -2;

  private static final int MAX_ERROR_CHARS = 300;

  public QuarantineEntry {
    error = error.substring(0, Math.min(error.length(), MAX_ERROR_CHARS));
  }

  /** Whether an epoch is going to try it again. */
  public boolean isPending(long retryRequests) {
    return failedAt < retryRequests;
  }

  /** Visits the handles of one shard's pending mentions in a range. */
  public static void forEachPending(
      RowReader shard, KeyRange keys, long retryRequests, LongConsumer visitor) {
    shard.scan(
        InferenceTables.QUARANTINE,
        keys.first(),
        keys.last(),
        (handle, row) -> {
          if (fromRow(row).isPending(retryRequests)) {
            visitor.accept(handle);
          }
          return true;
        });
  }

  public byte[] toRow() {
    return new ByteWriter().signed(failedAt).string(error).toBytes();
  }

  public static QuarantineEntry fromRow(byte[] row) {
    ByteReader in = new ByteReader(row);
    return new QuarantineEntry(in.signed(), in.string());
  }
}
