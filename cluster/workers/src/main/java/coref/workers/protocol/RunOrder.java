package coref.workers.protocol;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.BitSet;

/**
 * The order to run a stage. It is given only once every shard has its mail of the stage before, or
 * together with the rest of that.
 *
 * @param ahead the shards that have this stage's mail already. Empty unless the stage is replayed
 * @param input as in {@link AttemptState}, if it has changed since the last stage. Else empty
 */
public record RunOrder(
    int number, StageHistory history, BitSet ahead, EncodedStage stage, byte[] input) {
  public RunOrder(int number, StageHistory history, BitSet ahead, EncodedStage stage) {
    this(number, history, ahead, stage, new byte[0]);
  }

  public long fingerprint() {
    return history.fingerprint(number);
  }

  /** Whether this shard is to be sent the stage's mail. */
  public boolean isFor(int shard) {
    return !ahead.get(shard);
  }

  public ByteWriter writeTo(ByteWriter out) {
    return history
        .writeTo(out.varint(number))
        .bytes(ahead.toByteArray())
        .varint(stage.waitsForStorage() ? 1 : 0)
        .varint(stage.needsMail() ? 1 : 0)
        .varint(stage.isLight() ? 1 : 0)
        .bytes(stage.code())
        .bytes(input);
  }

  public static RunOrder read(ByteReader in) {
    return new RunOrder(
        in.count(),
        StageHistory.read(in),
        BitSet.valueOf(in.bytes()),
        new EncodedStage(in.count() == 1, in.count() == 1, in.count() == 1, in.bytes()),
        in.bytes());
  }
}
