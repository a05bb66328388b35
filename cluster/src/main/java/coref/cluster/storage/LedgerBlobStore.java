package coref.cluster.storage;

import static coref.cluster.patches.bookkeeper.BlobFiles.ENTRY_BYTES;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import coref.cluster.bookkeeper.LedgerClient;
import coref.cluster.bookkeeper.UnreadableLedgerDetector;
import coref.cluster.bookkeeper.naming.LedgerIds;
import coref.cluster.bookkeeper.naming.LedgerZnodes;
import coref.cluster.config.NodeConfig;
import coref.cluster.patches.bookkeeper.BlobFiles;
import coref.cluster.patches.bookkeeper.ShardAwareEnsemblePolicy;
import coref.store.BlobStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.client.api.WriteAdvHandle;
import org.apache.bookkeeper.client.api.WriteFlag;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Each blob is one closed ledger, whose id is the blob's. */
final class LedgerBlobStore implements BlobStore {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerBlobStore.class);

  /** From this size on, it pays to sync a blob once at its end, and to spare the journals. */
  private static final int LARGE_BYTES = 2 * ENTRY_BYTES;

  /** A deferred write cannot skip a dead bookie, and asks much of a slow disk at its end. */
  private static final Duration SYNC_FALLBACK_DURATION = Duration.ofMinutes(1);

  /**
   * A failure may mean a slow disk, so each attempt asks for less than the last.
   *
   * @param window entries in flight; a task stores three blobs at a time. With more, a busy bookie
   *     misses its deadline and is taken for dead
   */
  private record WriteMode(boolean deferred, int window) {
    static final List<WriteMode> ALL =
        List.of(
            new WriteMode(true, 4),
            new WriteMode(false, 3),
            new WriteMode(false, 2),
            new WriteMode(false, 1));
  }

  private final NodeConfig node;
  private final LazyLedgerClient ledgers;
  private volatile long syncFallbackUntil = System.nanoTime();

  LedgerBlobStore(NodeConfig node, LazyLedgerClient ledgers) {
    this.node = node;
    this.ledgers = ledgers;
  }

  @Override
  public int replicationFactor() {
    return NodeConfig.REPLICATION_FACTOR;
  }

  @Override
  public Optional<Path> folderOnThisNode() {
    return Optional.of(BlobFiles.folder(node));
  }

  @Override
  public long put(Path file, long epoch) throws IOException {
    // A restore's uploads and the trail's archives pile up, and a folder is listed in one answer.
    boolean many = epoch == STAGED || epoch == AUDIT;
    int folder = many ? ThreadLocalRandom.current().nextInt(LedgerIds.STREAMS) : 0;
    long id = put(file, epoch, folder, Map.of());
    if (epoch >= STAGED_SURVEY) { // For the others, the publish of their epoch does this.
      LedgerClient client = ledgers.get();
      client.confirmDurable(() -> LedgerZnodes.areClosed(client.zooKeeper(), List.of(id)));
    }
    return id;
  }

  @Override
  public long put(Path file, long epoch, int shard) throws IOException {
    return put(file, epoch, shard, ShardAwareEnsemblePolicy.forShard(shard));
  }

  private long put(Path file, long epoch, int shard, Map<String, byte[]> metadata)
      throws IOException {
    IOException failure = null;
    boolean defer = Files.size(file) >= LARGE_BYTES && System.nanoTime() - syncFallbackUntil >= 0;
    for (WriteMode mode : WriteMode.ALL.subList(defer ? 0 : 1, WriteMode.ALL.size())) {
      try {
        return write(file, LedgerIds.newBlob(epoch, shard), metadata, mode);
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        // What was written is garbage, and goes when the epoch is published.
        LOG.warn("Could not store {}: {}", file.getFileName(), e.toString());
        failure = e;
        syncFallbackUntil = System.nanoTime() + SYNC_FALLBACK_DURATION.toNanos();
      }
    }
    throw failure;
  }

  private long write(Path file, long id, Map<String, byte[]> metadata, WriteMode mode)
      throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      EnumSet<WriteFlag> flags =
          mode.deferred ? EnumSet.of(WriteFlag.DEFERRED_SYNC) : WriteFlag.NONE;
      WriteAdvHandle ledger = LedgerClient.await(ledgers.get().create(id, metadata, flags));
      Deque<CompletableFuture<Long>> inFlight = new ArrayDeque<>();
      long entry = 0;
      for (byte[] bytes = in.readNBytes(ENTRY_BYTES);
          bytes.length > 0;
          bytes = in.readNBytes(ENTRY_BYTES)) {
        if (inFlight.size() == mode.window) {
          LedgerClient.await(inFlight.remove());
        }
        inFlight.add(ledger.writeAsync(entry++, bytes));
      }
      for (CompletableFuture<Long> write : inFlight) {
        LedgerClient.await(write);
      }
      if (mode.deferred) {
        LedgerClient.await(ledger.force());
      }
      LedgerClient.await(ledger.closeAsync());
      if (ledger.getLedgerMetadata().getLastEntryId() != entry - 1) {
        throw new IOException("Blob %d was closed short of its %d entries".formatted(id, entry));
      }
      return id;
    }
  }

  @Override
  public void fetch(long id, Path file) throws IOException {
    ReadHandle ledger = ledgers.get().open(id);
    try {
      if (!ledger.isClosed()) {
        throw new IncompleteBlobException(id);
      }
      try (OutputStream out = Files.newOutputStream(file)) {
        ledgers.get().read(ledger, 0, ledger.getLedgerMetadata().getLastEntryId() + 1, out::write);
      }
    } finally {
      var unused = ledger.closeAsync();
    }
  }

  @Override
  public void readSurvivors(long id, Predicate<String> isGone, PartConsumer parts)
      throws IOException {
    new UnreadableLedgerDetector(ledgers.get())
        .readSurvivors(
            id,
            0,
            Long.MAX_VALUE,
            isGone,
            new UnreadableLedgerDetector.SurvivorConsumer() {
              @Override
              public void accept(long entry, byte[] bytes) throws IOException {
                parts.accept(entry * ENTRY_BYTES, bytes);
              }

              @Override
              public void acceptDamaged(String bookie, long entry, byte[] bytes)
                  throws IOException {
                parts.acceptDamaged(bookie, entry * ENTRY_BYTES, bytes);
              }
            });
  }

  @Override
  public void reportCorrupt(long id, FileCheck check) {
    try {
      BlobFiles.requestCheck(node, id);
    } catch (IOException e) {
      LOG.warn("Blob {} will not be checked until the next scrub: {}", id, e.toString());
    }
  }

  @Override
  public List<ListedBlob> list() throws IOException {
    long[] ids =
        ledgers.get().list().stream()
            .mapToLong(id -> id)
            .filter(id -> !LedgerIds.isStream(id))
            .toArray();
    // A view, since a large cluster has too many for an object each.
    return Lists.transform(Longs.asList(ids), id -> new ListedBlob(id, LedgerIds.epochOf(id)));
  }

  /** They belong to no shard, and so share one folder. */
  @Override
  public List<ListedBlob> listStaged(long kind) throws IOException {
    return LedgerZnodes.listSameFolders(
            ledgers.get().zooKeeper(), List.of(LedgerIds.newBlob(kind, 0)))
        .stream()
        .map(id -> new ListedBlob(id, LedgerIds.epochOf(id)))
        .filter(blob -> blob.epoch() == kind)
        .toList();
  }

  @Override
  public void delete(long id) throws IOException {
    deleteAll(List.of(id));
  }

  @Override
  public void deleteAll(List<Long> ids) throws IOException {
    ledgers.get().delete(ids);
  }
}
