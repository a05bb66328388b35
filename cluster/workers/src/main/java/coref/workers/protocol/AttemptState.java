package coref.workers.protocol;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.Comparator;

/**
 * What each worker is told of an attempt, which is all that another distributor needs to continue
 * it. An outdated one costs time and no more, since each shard checks its own results against the
 * history that it is sent.
 *
 * @param input a serialized {@link coref.store.worker.EpochInput}, which only distributors read.
 *     Empty if the attempt ends with its distributor
 * @param mailedStage the stage for which every shard that this view does not move has all its mail,
 *     though it may not have been ordered yet; or 0 if none is known
 */
public record AttemptState(View view, byte[] input, StageHistory history, int mailedStage) {
  public static final Comparator<AttemptState> OLDEST_FIRST =
      Comparator.<AttemptState>comparingLong(state -> state.view.id.term())
          .thenComparingLong(state -> state.view.id.attempt())
          .thenComparingInt(state -> state.view.id.version())
          .thenComparingInt(state -> state.history.size());

  public boolean outlivesDistributor() {
    return input.length > 0;
  }

  /** Whether the other is an earlier distributor's, and has begun with the same stage. */
  public boolean continues(AttemptState other) {
    return other.view.id.term() < view.id.term() && history.has(0, other.history.fingerprint(0));
  }

  public AttemptState after(RunOrder order) {
    return new AttemptState(
        view, order.input().length > 0 ? order.input() : input, order.history(), mailedStage);
  }

  public byte[] toBytes() {
    return history
        .writeTo(new ByteWriter().bytes(view.toBytes()).bytes(input))
        .varint(mailedStage)
        .toBytes();
  }

  public static AttemptState of(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new AttemptState(View.of(in.bytes()), in.bytes(), StageHistory.read(in), in.count());
  }
}
