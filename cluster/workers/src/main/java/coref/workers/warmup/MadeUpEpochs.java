package coref.workers.warmup;

import coref.distributor.EpochLoop;
import coref.store.local.LocalStorage;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.ThreadPoolWorkers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Resolves a base and some days of made-up mentions in a folder of its own. It uses the service's
 * own loop, so every stage runs, whatever stages there are.
 */
final class MadeUpEpochs {
  private static final int SHARDS = 4;
  private static final long POLL_MILLIS = 20;

  private MadeUpEpochs() {}

  /**
   * Returns the last snapshot.
   *
   * @param batches how many mentions the base has, and then each day
   * @param stop once this is true, the task under way is the last
   */
  static Manifest resolve(Path folder, List<Integer> batches, BooleanSupplier stop)
      throws IOException, InterruptedException {
    try (LocalStorage storage = LocalStorage.open(folder, SHARDS);
        SegmentCache segments = new SegmentCache(folder.resolve("segments"), storage.blobs());
        IngestLog.Appender log = storage.log().appender()) {
      TaskEnvironment environment = new TaskEnvironment(storage, segments);
      try (ThreadPoolWorkers workers = new ThreadPoolWorkers(environment, 1);
          EpochLoop epochs =
              new EpochLoop(environment, workers, next -> {}, EpochLoop.Settings.DEFAULT)) {
        MadeUpMentions mentions = new MadeUpMentions();
        for (int next = 0; next < batches.size() && !stop.getAsBoolean(); next++) {
          List<LogEntry> entries = LogEntry.of(mentions.next(batches.get(next)));
          long total =
              storage.newest().resolution().mentions()
                  + entries.stream().mapToLong(LogEntry::mentions).sum();
          entries.forEach(entry -> log.append(entry).join());
          if (next == 0) {
            // Any sooner, it would fit one model to a part of the base, and a second to all of it.
            new Thread(() -> run(epochs), "made-up epochs").start();
          }
          epochs.wake();
          while (storage.newest().resolution().mentions() < total && !stop.getAsBoolean()) {
            if (epochs.status().failuresInARow() > 0) {
              throw new IOException(epochs.status().lastError());
            }
            Thread.sleep(POLL_MILLIS);
          }
        }
      }
      return storage.newest();
    }
  }

  private static void run(EpochLoop epochs) {
    try {
      epochs.run();
    } catch (DeposedException e) {
      throw new IllegalStateException("Nobody else knows this folder", e);
    }
  }
}
