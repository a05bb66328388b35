package coref.cluster.patches.bookkeeper;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.bookkeeper.bookie.CheckpointSource;
import org.apache.bookkeeper.bookie.CheckpointSource.Checkpoint;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * After a checkpoint BookKeeper deletes the journal, which until then holds the only durable copy
 * of a blob's entry. So each way to a checkpoint has to sync the blob's file.
 */
class BookieStorageTest {
  private static final long BLOB = 7;
  private static final long STREAM = 1L << 62;

  /** Whether the blob was synced, each time that the storage released the journal. */
  private final BlockingQueue<Boolean> releases = new LinkedBlockingQueue<>();

  private BookieStorage storage;

  @BeforeEach
  void storeAnEntryOfABlob(@TempDir Path dir) throws Exception {
    Files.createDirectories(dir.resolve("current"));
    ServerConfiguration settings = new ServerConfiguration();
    settings.setAllowLoopback(true).setLedgerDirNames(new String[] {dir.toString()});
    settings.setProperty("dbStorage_writeCacheMaxSizeMb", 2);
    settings.setProperty("dbStorage_readAheadCacheMaxSizeMb", 1);
    LedgerDirsManager dirs =
        new LedgerDirsManager(settings, settings.getLedgerDirs(), new DiskChecker(.999f, .999f));
    storage = new BookieStorage(new BlobFiles(Files.createDirectory(dir.resolve("blobs"))));
    storage.initialize(
        settings, null, dirs, dirs, NullStatsLogger.INSTANCE, UnpooledByteBufAllocator.DEFAULT);
    storage.setCheckpointSource(
        new CheckpointSource() {
          @Override
          public Checkpoint newCheckpoint() {
            return Checkpoint.MAX;
          }

          @Override
          public void checkpointComplete(Checkpoint checkpoint, boolean compact) {
            releases.add(storage.blobs().isSynced(BLOB));
          }
        });
    add(BLOB, 0, 1_000);
    assertThat(storage.blobs().isSynced(BLOB)).isFalse();
  }

  @AfterEach
  void close() throws InterruptedException {
    storage.shutdown();
  }

  @Test
  void thePeriodicCheckpointSyncsBlobs() {
    storage.checkpoint(Checkpoint.MAX);
    assertThat(storage.blobs().isSynced(BLOB)).isTrue();
  }

  @Test
  void aFlushSyncsBlobsBeforeItReleasesTheJournal() throws Exception {
    storage.flush();
    assertThat(storage.blobs().isSynced(BLOB)).isTrue();
    assertThat(releases).doesNotContain(false);
  }

  @Test
  void aFullCacheSyncsBlobsBeforeItReleasesTheJournal() throws Exception {
    for (int entry = 0; entry < 8; entry++) {
      add(STREAM, entry, 200_000);
    }
    assertThat(releases.poll(2, MINUTES)).isTrue();
  }

  private void add(long ledger, long entry, int bytes) throws Exception {
    storage.setMasterKey(ledger, new byte[0]);
    storage.addEntry(Unpooled.buffer().writeLong(ledger).writeLong(entry).writeZero(bytes));
  }
}
