package coref.tools.bench;

import com.sun.management.ThreadMXBean;
import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.distributor.EpochLoop;
import coref.model.mentions.Mention;
import coref.store.Storage;
import coref.store.local.LocalStorage;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.EpochReport.StageReport;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import coref.store.worker.ShardTask;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.ThreadPoolWorkers;
import coref.tools.corpus.CorpusPart;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the work of one fixed load and of a day after it, from the ingest log to a settled
 * snapshot. The load includes the fit of its model.
 */
final class WorkCounts {
  private static final int SHARDS = 8;
  private static final SyntheticCorpus CORPUS =
      new SyntheticCorpus(CorpusSpec.of(CorpusProfile.ORDINARY, 1, 100_000));
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final AtomicLong ROWS_READ = new AtomicLong();

  private final List<String> lines = new ArrayList<>();
  private final IngestLog.Appender log;

  /** By thread, when the present day began. */
  private Map<Long, Long> allocatedBefore;

  private int day = -1;
  private long sent;
  private long written;
  private long stages;

  private WorkCounts(IngestLog.Appender log) {
    this.log = log;
  }

  /** Takes a folder for the service, and the file for the counts. */
  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    try (Storage storage = LocalStorage.open(folder, SHARDS);
        SegmentCache segments = new SegmentCache(folder.resolve("segments"), storage.blobs())) {
      TaskEnvironment environment = new TaskEnvironment(storage, segments);
      WorkCounts counts = new WorkCounts(storage.log().appender());
      counts.beginNextDay();
      try (ThreadPoolWorkers pool = new ThreadPoolWorkers(environment, 2);
          EpochLoop loop =
              new EpochLoop(environment, counting(pool), counts::add, EpochLoop.Settings.DEFAULT)) {
        loop.runWhile(() -> counts.day <= 2 && loop.status().failuresInARow() == 0);
        if (loop.status().lastError() != null) {
          throw new IllegalStateException(loop.status().lastError());
        }
      }
      Files.write(Path.of(args[1]), counts.lines);
    }
  }

  /** Each day is sent just before a snapshot is published, so the next cut holds all of it. */
  private void add(Manifest snapshot) {
    written += snapshot.report().bytesWritten();
    sent += snapshot.report().stages().stream().mapToLong(StageReport::bytesSent).sum();
    stages += snapshot.report().stages().size();
    if (snapshot.resolution().settled()) {
      // The first day also loads the classes that a load does not need.
      if (day != 1) {
        report(day == 0 ? "load" : "day");
      }
      beginNextDay();
    }
  }

  private void beginNextDay() {
    List<Mention> mentions = new ArrayList<>();
    if (++day <= 2) {
      CORPUS.forEach(day, CorpusPart.WHOLE, labeled -> mentions.add(labeled.mention()));
      LogEntry.of(mentions).forEach(entry -> log.append(entry).join());
    }
    sent = 0;
    written = 0;
    stages = 0;
    ROWS_READ.set(0);
    allocatedBefore = allocatedByThread();
  }

  private void report(String what) {
    long allocated =
        allocatedByThread().entrySet().stream()
            .mapToLong(it -> it.getValue() - allocatedBefore.getOrDefault(it.getKey(), 0L))
            .sum();
    double mentions = CORPUS.size(day);
    lines.add(line(what, "bytes allocated for a mention", allocated / mentions));
    lines.add(line(what, "bytes sent for a mention", sent / mentions));
    lines.add(line(what, "bytes written for a mention", written / mentions));
    lines.add(line(what, "rows read for a mention", ROWS_READ.get() / mentions));
    lines.add(line(what, "stages", stages));
  }

  private static String line(String what, String name, double count) {
    return String.format(Locale.ROOT, "%s, %s: %.1f", what, name, count);
  }

  private static Map<Long, Long> allocatedByThread() {
    Map<Long, Long> allocated = new HashMap<>();
    for (long thread : THREADS.getAllThreadIds()) {
      allocated.put(thread, THREADS.getThreadAllocatedBytes(thread));
    }
    allocated.values().removeIf(bytes -> bytes < 0); // The thread has ended meanwhile.
    return allocated;
  }

  private static EpochWorkers.Factory counting(ThreadPoolWorkers pool) {
    return new EpochWorkers.Factory() {
      @Override
      public EpochWorkers begin(Manifest base, long mentions) throws IOException {
        return new CountingWorkers(pool.begin(base, mentions));
      }

      @Override
      public int cores() {
        return pool.cores();
      }
    };
  }

  private record CountingWorkers(EpochWorkers workers) implements EpochWorkers {
    @Override
    public Sharding sharding() {
      return workers.sharding();
    }

    @Override
    public Counters run(Stage stage) {
      return workers.run(new CountingStage(stage));
    }

    @Override
    public List<StageReport> reports() {
      return workers.reports();
    }

    @Override
    public void close() {
      workers.close();
    }
  }

  private record CountingStage(Stage stage) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      stage.run(shard, exchange, counters);
      ROWS_READ.addAndGet(ShardTask.rowsRead(shard));
    }

    @Override
    public Channels channels() {
      return stage.channels();
    }

    @Override
    public boolean needsMail() {
      return stage.needsMail();
    }

    @Override
    public String name() {
      return stage.name();
    }
  }
}
