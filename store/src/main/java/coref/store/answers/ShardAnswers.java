package coref.store.answers;

import coref.inference.rows.Resolution;
import coref.inference.stage.Rows;

/** A shard's side of {@link SnapshotReader}. Each request costs a bounded number of reads. */
public final class ShardAnswers {
  private ShardAnswers() {}

  /** The reply, from the rows and the resolution of the epoch that the request was sent for. */
  public static byte[] answer(Rows rows, Resolution resolution, byte[] request) {
    throw new UnsupportedOperationException();
  }
}
