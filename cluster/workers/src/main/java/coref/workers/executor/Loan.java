package coref.workers.executor;

import java.util.List;

/**
 * A task on its way to a borrower, or its result on the way back.
 *
 * @param head a task's segments, or a result's outcome
 * @param writes those of the earlier stages that it may read, or the task's own
 * @param mail what the task receives, or the parcels that it has sent
 */
record Loan(int stage, int shard, byte[] head, List<byte[]> writes, List<byte[]> mail) {
  /** A quarter of what a task may hold. A lender may be getting several results at once. */
  private static final int HEAP_DIVISOR_PER_CORE = 16;

  private static final int MAX_HEAP_DIVISOR = 64;

  /** Of a task or a result. A node of 4 GiB can lend every task of a load. */
  static long maxBytes(Machine machine) {
    return machine.heapBytes()
        / Math.min(MAX_HEAP_DIVISOR, HEAP_DIVISOR_PER_CORE * machine.coreCount());
  }

  /** The result that says that the runner has to run the task itself. */
  Loan refusal() {
    return new Loan(stage, shard, new byte[0], List.of(), List.of());
  }

  boolean isRefusal() {
    return head.length == 0;
  }
}
