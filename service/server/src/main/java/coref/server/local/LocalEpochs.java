package coref.server.local;

import coref.distributor.EpochLoop;
import coref.distributor.backup.BackupSource;
import coref.inference.context.InferenceSettings;
import coref.server.shards.ShardServer;
import coref.store.local.LocalStorage;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.ThreadPoolWorkers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;

/**
 * Runs the epochs of a {@link LocalService}. All shards share one heap there, so what each may take
 * depends on their number. When that changes, a new {@link EpochLoop} takes over.
 */
final class LocalEpochs implements AutoCloseable {
  /** What an epoch needs of the heap for each new mention, with room to spare. */
  private static final long HEAP_BYTES_PER_MENTION = 8 << 10;

  /** What the gateway, the models and the open segments take of it. */
  private static final long IDLE_HEAP_BYTES = 56 << 20;

  /** Of the next snapshot, of the newest, and of two that streams may be reading. */
  private static final int VIEWS_PER_SHARD = 4;

  private final LocalStorage storage;
  private final TaskEnvironment environment;
  private final ThreadPoolWorkers workers;
  private final ShardServer server;
  private final BackupSource backups;
  private final LocalService.Settings settings;
  private volatile EpochLoop loop;
  private int shards;
  private boolean closed;

  LocalEpochs(
      LocalStorage storage,
      TaskEnvironment environment,
      ThreadPoolWorkers workers,
      ShardServer server,
      BackupSource backups,
      LocalService.Settings settings) {
    this.backups = backups;
    this.storage = storage;
    this.environment = environment;
    this.workers = workers;
    this.server = server;
    this.settings = settings;
    renewLoop();
  }

  /** How many mentions the heap can take in one pass: new ones, or those of a refit. */
  static long mentionsThatFitTheHeap() {
    return Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_MENTION;
  }

  static List<Integer> allOf(int shards) {
    return IntStream.range(0, shards).boxed().toList();
  }

  /** Runs until it is closed. */
  void run() throws DeposedException {
    do {
      loop.runWhile(this::hasSameShards);
    } while (renewLoop());
  }

  private boolean hasSameShards() {
    return storage.newest().sharding().shards() == shards;
  }

  /** Returns false if no new loop is called for. */
  private synchronized boolean renewLoop() {
    if (closed || hasSameShards()) {
      return false;
    }
    shards = storage.newest().sharding().shards();
    loop =
        new EpochLoop(
            environment,
            workers,
            this::load,
            new EpochLoop.Settings(
                settings.retention(),
                Duration.ofSeconds(1),
                Duration.ZERO,
                InferenceSettings.STANDARD
                    .withSliceMentions(Math.max(1, mentionsThatFitTheHeap() / shards))
                    .withTaskBytes(taskBytes(shards))
                    .withFitBytes(spareHeapBytes() / 2)
                    .withWorkerHeapBytes(spareHeapBytes()),
                settings.idleDelay(),
                settings.erasureDeadline(),
                settings.autoSplitMentions()));
    loop.makeBackupsOf(backups);
    return true;
  }

  /**
   * All shards' tasks share a third of the heap. With many shards, few are at their limit at once.
   */
  static long chainBytes(int shards) {
    return InferenceSettings.STANDARD
        .withTaskBytes(taskBytes(shards))
        .withWorkerHeapBytes(spareHeapBytes())
        .chainBytes();
  }

  private static long taskBytes(int shards) {
    return Runtime.getRuntime().maxMemory() / 3 / Math.min(shards, 6);
  }

  private static long spareHeapBytes() {
    long heap = Runtime.getRuntime().maxMemory();
    return Math.max(heap / 4, heap - IDLE_HEAP_BYTES);
  }

  private void load(Manifest candidate) throws IOException, InterruptedException {
    int count = candidate.sharding().shards();
    try {
      server.load(candidate, allOf(count)).get();
      server.keepAtMost(VIEWS_PER_SHARD * count);
    } catch (ExecutionException e) {
      throw new IOException("could not open the segments of epoch " + candidate.epoch(), e);
    }
  }

  /** The one that runs now. */
  EpochLoop loop() {
    return loop;
  }

  @Override
  public synchronized void close() {
    closed = true;
    loop.close();
  }
}
