package coref.server.local;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.distributor.EpochLoop;
import coref.query.transport.ShardTransport;
import coref.server.gateway.backend.Deployment;
import coref.server.shards.ShardReadRequest;
import coref.server.shards.ShardServer;
import coref.store.AccessStore;
import coref.store.DiskReserve;
import coref.store.RebuildReserve;
import coref.store.local.LocalStorage;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.Manifest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The only gateway, beside the only copy of every shard. */
record LocalDeployment(
    Path dataFolder,
    LocalStorage storage,
    SegmentCache segments,
    ShardServer server,
    LocalEpochs epochs)
    implements Deployment {
  @Override
  public AccessStore access() {
    return storage.access();
  }

  @Override
  public ShardTransport shards(Manifest snapshot, boolean bulk) {
    return (epoch, shard, request) ->
        server.answer(ShardReadRequest.of(snapshot, shard, bulk, request));
  }

  @Override
  public long chainBytes() {
    return LocalEpochs.chainBytes(storage.newest().sharding().shards());
  }

  @Override
  public Optional<String> notReadyReason() {
    return Optional.empty();
  }

  @Override
  public CompletableFuture<Long> backlogAllowed(long bearable, long wanted) {
    return completedFuture(backlogThatFits(bearable));
  }

  @Override
  public long maxBacklog() {
    return LocalEpochs.mentionsThatFitTheHeap();
  }

  @Override
  public long mentionsResolving() {
    return epochs.loop().status().backlog();
  }

  @Override
  public long mentionCapacity() {
    long reserve = RebuildReserve.onEachDisk(storage.newest(), 1, 1);
    return DiskReserve.mentionsThatFit(segments.freeBytes() - reserve);
  }

  @Override
  public boolean isStalled(Duration oldestWaiting) {
    return epochs.loop().sinceProgress().compareTo(EpochLoop.STALL_WARNING) >= 0;
  }

  @Override
  public void wake() {
    epochs.loop().wake();
  }

  @Override
  public Map<String, Object> describe() {
    return Map.of("copies", 1);
  }
}
