package coref.store.worker;

import coref.common.ThreadPools;
import coref.dataflow.Counters;
import coref.dataflow.Packet;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.StageOrder;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.Manifest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs epochs on this process's threads and segment files. */
public final class ThreadPoolWorkers implements EpochWorkers.Factory, AutoCloseable {
  private final TaskEnvironment environment;
  private final int threads;
  private final ExecutorService pool;

  public ThreadPoolWorkers(TaskEnvironment environment, int threads) {
    this.environment = environment;
    this.threads = threads;
    this.pool = Executors.newFixedThreadPool(threads, ThreadPools.daemons("worker"));
  }

  @Override
  public EpochWorkers begin(Manifest base, long mentions) {
    return new PoolEpochWorkers(base);
  }

  @Override
  public int cores() {
    return threads;
  }

  /**
   * Waits a little for the running tasks, so that none writes to a folder that is being given up.
   */
  @Override
  public void close() {
    pool.shutdownNow();
    try {
      pool.awaitTermination(10, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private final class PoolEpochWorkers implements EpochWorkers {
    private final Manifest base;
    private final List<List<StageWrites>> writes;
    private final List<StageReport> reports = new ArrayList<>();
    private final StageOrder order = new StageOrder();
    private List<List<Packet>> packets;

    PoolEpochWorkers(Manifest base) {
      this.base = base;
      this.writes = listPerShard();
      this.packets = listPerShard();
    }

    @Override
    public Sharding sharding() {
      return base.sharding();
    }

    @Override
    public Counters run(Stage stage) {
      order.advanceTo(stage);
      long start = System.nanoTime();
      List<Callable<ShardTask.Result>> tasks = new ArrayList<>();
      for (int shard = 0; shard < writes.size(); shard++) {
        ShardTask task = new ShardTask(stage, sharding(), shard, base.segments().get(shard));
        List<StageWrites> earlier = writes.get(shard);
        List<Packet> received = packets.get(shard);
        tasks.add(
            () -> {
              ShardTask.Result result = task.run(environment, earlier, received);
              received.clear();
              return result;
            });
      }
      List<ShardTask.Result> results = ThreadPools.runAll(pool, tasks);

      packets = listPerShard();
      Counters total = new Counters();
      long bytesSent = 0;
      for (int shard = 0; shard < results.size(); shard++) {
        ShardTask.Result result = results.get(shard);
        writes.get(shard).add(result.writes());
        total.add(result.counters());
        for (Packet packet : result.packets()) {
          packets.get(packet.to()).add(packet);
          bytesSent += packet.to() == shard ? 0 : packet.bytes().length;
        }
      }
      long[] nanos = results.stream().mapToLong(ShardTask.Result::nanos).toArray();
      int cores = Math.min(threads, nanos.length);
      reports.add(StageReport.of(stage.name(), System.nanoTime() - start, cores, nanos, bytesSent));
      return total;
    }

    @Override
    public List<StageReport> reports() {
      return List.copyOf(reports);
    }

    @Override
    public void close() {
      packets = listPerShard();
    }

    private <T> List<List<T>> listPerShard() {
      return Stream.<List<T>>generate(ArrayList::new).limit(base.segments().size()).toList();
    }
  }
}
