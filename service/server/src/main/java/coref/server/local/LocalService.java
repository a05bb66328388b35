package coref.server.local;

import com.google.common.io.Closer;
import coref.common.EpochOptions;
import coref.distributor.EpochLoop;
import coref.distributor.backup.BackupSource;
import coref.rpc.EventLoop;
import coref.server.BoundedThreadPool;
import coref.server.gateway.Gateway;
import coref.server.gateway.http.AccessTokens;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.ListenAddress;
import coref.server.shards.BackupUploader;
import coref.server.shards.ShardPreloader;
import coref.server.shards.ShardServer;
import coref.store.DiskReserve;
import coref.store.FolderIdentity;
import coref.store.RebuildReserve;
import coref.store.local.LocalStorage;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.ThreadPoolWorkers;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/** A cluster's gateway, shard server and epochs in one process. It keeps one fsynced copy. */
public final class LocalService implements AutoCloseable {
  /**
   * @param shards how many a new folder gets
   * @param threads how many sample at once
   * @param retention how long a snapshot is kept after the next
   * @param idleDelay how long the service is idle before the idle search runs; null for never
   * @param erasureDeadline how long the bytes of an erased mention may stay on the disk
   * @param autoSplitMentions how many mentions a shard must have to be split unasked
   */
  public record Settings(
      int shards,
      int threads,
      Duration retention,
      GatewayLimits limits,
      Duration idleDelay,
      Duration erasureDeadline,
      long autoSplitMentions) {
    public static final Settings DEFAULT =
        new Settings(
            8,
            BoundedThreadPool.CORES,
            EpochLoop.Settings.DEFAULT.retention(),
            GatewayLimits.DEFAULT,
            null,
            EpochOptions.DEFAULT_ERASURE_DEADLINE,
            EpochOptions.DEFAULT_AUTO_SPLIT_MENTIONS);
  }

  private final Closer parts = Closer.create();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final URI url;

  /** Returns once it serves, after recovering whatever the folder holds. */
  public LocalService(Path folder, ListenAddress listener, String adminToken, Settings settings)
      throws IOException {
    try {
      url = start(folder, listener, new AccessTokens(adminToken), settings);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** One that has begun goes on, since the files of its last attempt will be deleted. */
  static void requireRoomForUpgrade(LocalStorage storage, long freeBytes) throws IOException {
    Manifest newest = storage.pointer().latest();
    if (newest.needsRebuild()
        && storage.blobs().list().stream().noneMatch(blob -> blob.epoch() > newest.epoch())) {
      RebuildReserve.requireForUpgradeOfOnlyCopy(newest, freeBytes);
    }
  }

  private URI start(Path folder, ListenAddress listener, AccessTokens tokens, Settings settings)
      throws IOException {
    LocalStorage storage = LocalStorage.open(folder, settings.shards);
    parts.register(storage::close);
    requireRoomForUpgrade(storage, DiskReserve.headroom(folder));
    storage.claimFormat();
    SegmentCache segments = new SegmentCache(folder.resolve("segments"), storage.blobs());
    parts.register(segments::close);
    ShardServer server = new ShardServer(segments, storage.pointer());
    server.closeViewsSoonOnATightDisk();
    parts.register(server::close);
    TaskEnvironment environment = new TaskEnvironment(storage, segments);
    ThreadPoolWorkers workers = new ThreadPoolWorkers(environment, settings.threads);
    parts.register(workers::close);

    BackupUploader uploader = new BackupUploader(segments, storage.log());
    parts.register(uploader::close);
    BackupSource backups =
        new BackupSource(
            folder.toRealPath().toString(),
            new FolderIdentity.LocalFolder(folder),
            tokens.fingerprint(),
            uploader,
            Duration.ZERO);
    LocalEpochs epochs = new LocalEpochs(storage, environment, workers, server, backups, settings);
    parts.register(epochs::close);

    Gateway gateway =
        new Gateway(
            new LocalDeployment(folder, storage, segments, server, epochs), settings.limits);
    parts.register(gateway::close);
    parts.register(new ShardPreloader(server, gateway::lastSeen, LocalEpochs::allOf)::close);
    EventLoop loop = new EventLoop();
    parts.register(loop::close);
    URI listening = gateway.listen(loop, listener, tokens);
    new Thread(() -> publish(epochs), "epochs").start();
    return listening;
  }

  private void publish(LocalEpochs epochs) {
    try {
      epochs.run();
      stopped.complete(null);
    } catch (DeposedException | RuntimeException | Error e) {
      stopped.completeExceptionally(e);
    }
  }

  public URI url() {
    return url;
  }

  /** Returns once the service is closed, or throws if it can publish no more epochs. */
  public void await() throws IOException, InterruptedException {
    try {
      stopped.get();
    } catch (ExecutionException e) {
      throw new IOException("Epochs have stopped: " + e.getCause(), e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    parts.close();
  }
}
