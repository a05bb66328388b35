package coref.workers.protocol;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * What the distributor sends each worker every few seconds. It renews the leases of the worker's
 * attempts, and ends those whose end the worker has missed. Its layout and its reply's may only
 * grow at the end, since they are how two versions of coref recognize each other.
 *
 * @param nextAttempt ids rise, and this one has yet to be used. {@link #UNDECIDED} while a new
 *     distributor may yet continue its predecessor's attempt
 * @param open the attempts that this worker still takes part in
 */
public record Heartbeat(long term, long nextAttempt, List<Long> open) {
  /** A worker drops an attempt's rows and mail after so long without a word of it. */
  public static final Duration LEASE = Duration.ofSeconds(60);

  public static final long UNDECIDED = 0;

  /**
   * @param version of the worker's coref
   * @param term the greatest that the worker has heard of lately
   * @param progress changes whenever its tasks get anywhere
   * @param asksToBeSpared whether it is still warming up or keeps stalling
   * @param cores how many tasks it runs at once
   * @param stage the furthest that it has been ordered to run, or -1 if it holds no attempt
   * @param stealPercent how much of the time its machine's host has lately kept it waiting
   * @param slownessPercent what a distributor last told it of its tasks' times. 100 is usual
   */
  public record Reply(
      String version,
      long term,
      long progress,
      boolean asksToBeSpared,
      int cores,
      int stage,
      int stealPercent,
      int slownessPercent,
      WorkerBudget budget) {
    public byte[] toBytes() {
      return new ByteWriter()
          .string(version)
          .varint(term)
          .fixed64(progress)
          .varint(asksToBeSpared ? 1 : 0)
          .varint(cores)
          .signed(stage)
          .varint(stealPercent)
          .varint(slownessPercent)
          .varint(budget.passMentions())
          .varint(budget.taskBytes())
          .varint(budget.heapBytes())
          .toBytes();
    }

    public static Reply of(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      return new Reply(
          in.internedString(),
          in.varint(),
          in.fixed64(),
          in.count() == 1,
          in.hasMore() ? in.count() : 0,
          in.hasMore() ? (int) in.signed() : -1,
          in.hasMore() ? in.count() : 0,
          in.hasMore() ? in.count() : 100,
          in.hasMore()
              ? new WorkerBudget(in.varint(), in.varint(), in.varint())
              : WorkerBudget.UNLIMITED);
    }
  }

  /** An attempt that began after this was sent may have reached the worker before it. */
  public boolean hasEnded(View.Id attempt) {
    return attempt.term() == term
        ? attempt.attempt() < nextAttempt && !open.contains(attempt.attempt())
        : nextAttempt != UNDECIDED && open.isEmpty();
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().varint(term).fixed64(nextAttempt);
    open.forEach(out::fixed64);
    return out.toBytes();
  }

  public static Heartbeat of(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Heartbeat heartbeat = new Heartbeat(in.varint(), in.fixed64(), new ArrayList<>());
    while (in.hasMore()) {
      heartbeat.open.add(in.fixed64());
    }
    return heartbeat;
  }
}
