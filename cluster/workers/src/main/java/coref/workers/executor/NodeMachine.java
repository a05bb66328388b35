package coref.workers.executor;

import com.sun.management.OperatingSystemMXBean;
import coref.common.ThreadPools;
import coref.coordination.process.StallMeter;
import coref.coordination.process.StealMeter;
import coref.coordination.process.TaskWatchdog;
import coref.coordination.process.ThreadPriority;
import coref.coordination.process.WorkerPriority;
import coref.dataflow.Packet;
import coref.rpc.RpcClient.PeerAddress;
import coref.store.worker.EarlySegments;
import coref.store.worker.ShardTask;
import coref.store.worker.StageWrites;
import coref.store.worker.TaskEnvironment;
import coref.workers.protocol.WorkerBudget;
import coref.workers.warmup.WorkerWarmup;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/** This JVM's threads and heap, with the node's segment files and the cluster's storage. */
final class NodeMachine implements Machine {
  private static final OperatingSystemMXBean OS =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private static final Duration MAX_STALLED = Duration.ofSeconds(1);

  private final StallMeter stalls = StallMeter.start();
  private final StealMeter steal = StealMeter.start();
  private final TaskEnvironment environment;
  private final WorkerWarmup warmup;
  private final ModelRelay models;
  private final Executor cores;
  private final Executor idleThreads;
  private final WorkerBudget budget;
  private final int coreCount;
  private final Executor spareThreads = Executors.newCachedThreadPool(ThreadPools.daemons("task"));
  private final Executor mail = Executors.newSingleThreadExecutor(ThreadPools.background("mail"));
  private final Thread mailThread =
      CompletableFuture.supplyAsync(Thread::currentThread, mail).join();
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(1, ThreadPools.background("stall-guard"));
  private final HeapTrimmer heap = new HeapTrimmer(timer);

  NodeMachine(
      int cores,
      WorkerBudget budget,
      TaskEnvironment environment,
      WorkerWarmup warmup,
      ModelRelay models) {
    this.models = models;
    this.warmup = warmup;
    this.environment = environment;
    coreCount = cores;
    this.budget = budget;
    this.cores = Executors.newFixedThreadPool(cores, ThreadPools.daemons("task"));
    idleThreads =
        Executors.newFixedThreadPool(
            cores, WorkerPriority.yieldingThreads("task-ahead", ThreadPriority.PRECOMPUTING));
    environment
        .segments()
        .prefetcher()
        .setYieldingThread(
            Executors.newSingleThreadExecutor(
                WorkerPriority.yieldingThreads(
                    "prefetch-ahead", ThreadPriority.PREFETCHING_AHEAD)));
    timer.setRemoveOnCancelPolicy(true);
    // Now, so that it does not inherit the priority of a task.
    timer.prestartCoreThread();
  }

  @Override
  public WorkerBudget budget() {
    return budget;
  }

  @Override
  public Executor cores() {
    return cores;
  }

  @Override
  public int coreCount() {
    return coreCount;
  }

  @Override
  public Executor spareThreads() {
    return spareThreads;
  }

  @Override
  public Executor idleThreads() {
    return idleThreads;
  }

  @Override
  public Executor mailThread() {
    return mail;
  }

  @Override
  public ShardTask.Result run(ShardTask task, List<StageWrites> earlier, List<Packet> received) {
    warmup.stop();
    WorkerPriority.applyToTaskThread();
    boolean endsPass = task.stage().waitsForStorage() && !EarlySegments.areWrittenBy(task.stage());
    if (endsPass) {
      WorkerPriority.applyAtEndOfPass(() -> ThreadPools.cpuNanosWith(mailThread));
    }
    heap.onTaskBegun();
    Future<?> guard = TaskWatchdog.watchThisThread(timer);
    try {
      return task.run(environment, earlier, received);
    } finally {
      guard.cancel(false);
      heap.onTaskEnded(endsPass);
    }
  }

  @Override
  public void setModelSource(Optional<PeerAddress> worker) {
    models.setParent(worker);
  }

  @Override
  public long heapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public Path spillFolder() {
    return Path.of(System.getProperty("java.io.tmpdir"));
  }

  @Override
  public long processCpuNanos() {
    return OS.getProcessCpuTime();
  }

  @Override
  public long threadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  @Override
  public int stealPercent() {
    return steal.percent();
  }

  @Override
  public boolean asksToBeSpared() {
    return warmup.isCold() || stalls.stalled().compareTo(MAX_STALLED) > 0;
  }

  @Override
  public long progress() {
    return ThreadPools.cpuNanosWith(mailThread);
  }
}
