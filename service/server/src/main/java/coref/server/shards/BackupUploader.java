package coref.server.shards;

import coref.distributor.backup.BackupSource;
import coref.server.BoundedThreadPool;
import coref.store.backup.UploadTask;
import coref.store.log.IngestLog;
import coref.store.lsm.SegmentCache;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Puts this process's files into backups, on threads that give way to queries. */
public final class BackupUploader implements BackupSource.Uploaders, AutoCloseable {
  private static final Duration REPORT_INTERVAL = Duration.ofMinutes(1);

  private final BoundedThreadPool pool = BoundedThreadPool.lowPriority("backup-upload", 4);
  private final SegmentCache segments;
  private final IngestLog log;

  public BackupUploader(SegmentCache segments, IngestLog log) {
    this.segments = segments;
    this.log = log;
  }

  @Override
  public List<String> nodesFor(long key) {
    return List.of("this process");
  }

  @Override
  public CompletableFuture<UploadTask.Progress> upload(String node, UploadTask task) {
    return pool.call(() -> task.run(segments, log, REPORT_INTERVAL));
  }

  @Override
  public void close() {
    pool.close();
  }
}
