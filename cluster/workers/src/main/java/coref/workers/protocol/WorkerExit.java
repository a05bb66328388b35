package coref.workers.protocol;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.rpc.RpcMethod;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.function.Function;

/**
 * A supervisor's answer to {@link RpcMethod#WORKER_EXIT}. To its peers, a worker that has run out
 * of memory looks like one that was killed, and only its supervisor can tell them apart.
 */
public enum WorkerExit {
  NONE,
  OUT_OF_MEMORY,
  OTHER;

  /** Of a JVM with {@code -XX:+ExitOnOutOfMemoryError}. */
  public static final int OUT_OF_MEMORY_CODE = 3;

  /** Asks about an exit within so long before now. */
  public static byte[] question(Duration within) {
    return new ByteWriter().varint(within.toMillis()).toBytes();
  }

  /**
   * @param exitCodeWithin the code of the worker's last exit, if that was within the given time
   */
  public static byte[] answer(byte[] question, Function<Duration, OptionalInt> exitCodeWithin) {
    OptionalInt code = exitCodeWithin.apply(Duration.ofMillis(new ByteReader(question).varint()));
    WorkerExit exit =
        code.isEmpty() ? NONE : code.getAsInt() == OUT_OF_MEMORY_CODE ? OUT_OF_MEMORY : OTHER;
    return new ByteWriter().string(exit.name()).toBytes();
  }

  public static WorkerExit of(byte[] answer) {
    return valueOf(new ByteReader(answer).string());
  }
}
