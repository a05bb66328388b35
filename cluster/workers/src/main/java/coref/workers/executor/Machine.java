package coref.workers.executor;

import coref.dataflow.Packet;
import coref.rpc.RpcClient.PeerAddress;
import coref.store.worker.ShardTask;
import coref.store.worker.StageWrites;
import coref.workers.protocol.WorkerBudget;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;

/** The threads, the memory and the disk that a {@link Worker} runs on. */
public interface Machine {
  /** Runs the tasks, as many at once as the node has cores. */
  Executor cores();

  default int coreCount() {
    return 1;
  }

  /** Runs further tasks at once, of a stage that mostly waits for the storage. */
  default Executor spareThreads() {
    return cores();
  }

  /** Runs work that no stage waits for, behind all else. It may also drop that work. */
  default Executor idleThreads() {
    return work -> {};
  }

  /** One thread, which moves mail into and out of buffers that may be on the disk. */
  Executor mailThread();

  /** Runs a task on the calling thread. */
  ShardTask.Result run(ShardTask task, List<StageWrites> earlier, List<Packet> received);

  /** Names the worker from which tasks get their models, or none for the storage. */
  default void setModelSource(Optional<PeerAddress> worker) {}

  long heapBytes();

  /** The distributor sizes all tasks for the smallest. */
  default WorkerBudget budget() {
    return WorkerBudget.UNLIMITED;
  }

  Path spillFolder();

  long processCpuNanos();

  /** Of the calling thread. */
  long threadCpuNanos();

  /** A figure that changes whenever a task or the mail thread gets anywhere. */
  long progress();

  /** How much of the time its host has lately kept it waiting, if it is a virtual machine. */
  default int stealPercent() {
    return 0;
  }

  /** Whether it is still warming up or keeps stalling, and would rather get no shards. */
  default boolean asksToBeSpared() {
    return false;
  }
}
