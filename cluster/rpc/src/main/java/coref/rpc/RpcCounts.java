package coref.rpc;

import java.util.concurrent.atomic.LongAdder;

/** What this process has sent to its peers. */
public final class RpcCounts {
  static final LongAdder CALLS = new LongAdder();
  static final LongAdder WRITES = new LongAdder();

  private RpcCounts() {}

  public static long calls() {
    return CALLS.sum();
  }

  /** Each is a packet or more, and has one or more calls or replies. */
  public static long writes() {
    return WRITES.sum();
  }
}
