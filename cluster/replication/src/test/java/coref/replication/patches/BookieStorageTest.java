package coref.replication.patches;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.common.DurableFiles;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After a checkpoint BookKeeper deletes the journal, which until then holds the only durable copy
 * of a blob's entry. So each way to a checkpoint has to sync the blob's file. And nothing may be
 * deleted because an index or an entry log is damaged.
 */
class BookieStorageTest {
  private static final long BLOB = 7;
  private static final long STREAM = 1L << 62;

  /** Whether the blob was synced, each time that the storage released the journal. */
  private final BlockingQueue<Boolean> releases = new LinkedBlockingQueue<>();

  private BookieStorage storage;

  @TempDir Path dir;

  @BeforeEach
  void storeAnEntryOfABlob() throws Exception {
    open();
    add(BLOB, 0, 1_000);
    assertThat(storage.blobs().isSynced(BLOB)).isFalse();
  }

  private void open() throws Exception {
    Files.createDirectories(dir.resolve("current"));
    ServerConfiguration settings = new ServerConfiguration();
    settings.setAllowLoopback(true).setLedgerDirNames(new String[] {dir.toString()});
    settings.setEntryLogFilePreAllocationEnabled(false);
    settings.setProperty("dbStorage_writeCacheMaxSizeMb", 2);
    settings.setProperty("dbStorage_readAheadCacheMaxSizeMb", 1);
    LedgerDirsManager dirs =
        new LedgerDirsManager(settings, settings.getLedgerDirs(), new DiskChecker(.999f, .999f));
    storage = new BookieStorage(new BlobFiles(Files.createDirectories(dir.resolve("blobs"))));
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
    storage.recoverIndex();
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
  void anEntryLogThatAnotherProgramDeletesIsMissed() throws Exception {
    storage.flush();
    assertThat(storage.hasLostAnEntryLog()).isFalse();
    Files.delete(dir.resolve("current/0.log"));
    assertThat(storage.hasLostAnEntryLog()).isTrue();
  }

  @Test
  void anEntryLogThatIsEmptiedAndWrittenOnIsMissed() throws Exception {
    storage.flush();
    assertThat(storage.hasLostAnEntryLog()).isFalse();
    Files.write(dir.resolve("current/0.log"), new byte[0]);
    add(STREAM, 0, 100);
    storage.flush();
    assertThat(storage.hasLostAnEntryLog()).isTrue();
  }

  @Test
  void anEntryLogThatIsReplacedByItsCopyIsMissed() throws Exception {
    storage.flush();
    assertThat(storage.hasLostAnEntryLog()).isFalse();
    Path log = dir.resolve("current/0.log");
    Files.copy(Files.move(log, dir.resolve("moved")), log);
    assertThat(storage.hasLostAnEntryLog()).isTrue();
  }

  @Test
  void aFullCacheSyncsBlobsBeforeItReleasesTheJournal() throws Exception {
    for (int entry = 0; entry < 8; entry++) {
      add(STREAM, entry, 200_000);
    }
    assertThat(releases.poll(2, MINUTES)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ledgers", "locations"})
  void whatAnIndexHasForgottenIsKeptAndFoundAgain(String index) throws Exception {
    add(STREAM, 0, 100);
    storage.shutdown();
    DurableFiles.deleteTree(dir.resolve("current").resolve(index));
    Files.write(dir.resolve("blobs/8"), new byte[1]);

    open();
    compactTheFirstLog();

    assertThat(storage.getActiveLedgersInRange(0, Long.MAX_VALUE))
        .containsExactlyInAnyOrder(BLOB, STREAM);
    assertThat(dir.resolve("blobs/8")).exists();
    assertThat(lengthOf(BLOB, 0)).isEqualTo(1_016);
    assertThat(lengthOf(STREAM, 0)).isEqualTo(116);
  }

  @Test
  void anIndexThatCannotBeOpenedIsMadeAgainAtTheNextStart() throws Exception {
    storage.shutdown();
    Files.writeString(dir.resolve("current/ledgers/CURRENT"), "damaged");

    assertThatThrownBy(this::open).isInstanceOf(IOException.class);
    open();

    assertThat(lengthOf(BLOB, 0)).isEqualTo(1_016);
  }

  @Test
  void aDamagedLogIsFreedAndTheEntriesAfterTheDamageAreKept() throws Exception {
    add(STREAM, 0, 100);
    damageTheFirstLength();
    storage.deleteLedger(BLOB);
    assertThat(dir.resolve("blobs/" + BLOB)).as("a file outlasts its ledger").exists();

    compactTheFirstLog();

    assertThat(firstLog()).doesNotExist();
    assertThat(lengthOf(STREAM, 0)).isEqualTo(116);
  }

  @Test
  void anEntryThatCannotBeReadKeepsItsLogUntilItIsRepaired() throws Exception {
    damageTheFirstLength();

    compactTheFirstLog();
    assertThat(firstLog()).exists();
    assertThat(storage.takeSuspects()).containsExactly(BLOB);
    assertThatThrownBy(() -> storage.getEntry(BLOB, 0)).isInstanceOf(IOException.class);
    assertThat(storage.takeSuspects()).containsExactly(BLOB);

    add(BLOB, 0, 1_000);
    compactTheFirstLog();
    assertThat(firstLog()).doesNotExist();
    assertThat(lengthOf(BLOB, 0)).isEqualTo(1_016);
  }

  /** Every answer to a reader asks for it. */
  @Test
  void aDamagedLastEntryDoesNotFailTheLastConfirmedOne() throws Exception {
    damageTheFirstLength();

    assertThat(storage.getLastAddConfirmed(BLOB)).isEqualTo(-1);
  }

  @Test
  void compactionDoesNotBringBackAnEntryThatWasReplaced() throws Exception {
    add(STREAM, 0, 100);
    storage.shutdown();
    open();
    add(STREAM, 0, 200);

    compactTheFirstLog();

    assertThat(lengthOf(STREAM, 0)).isEqualTo(216);
  }

  private void damageTheFirstLength() throws Exception {
    storage.shutdown();
    byte[] log = Files.readAllBytes(firstLog());
    log[1024] ^= 0x40;
    Files.write(firstLog(), log);
    open();
  }

  private void compactTheFirstLog() throws Exception {
    storage.flush();
    storage.compactEntryLogsThrough(0);
    storage.forceGC(/* forceMajor= */ true, /* forceMinor= */ false);
    while (storage.isInForceGC()) {
      Thread.sleep(10);
    }
  }

  private Path firstLog() {
    return dir.resolve("current/0.log");
  }

  private int lengthOf(long ledger, long entry) throws Exception {
    return storage.getEntry(ledger, entry).readableBytes();
  }

  private void add(long ledger, long entry, int bytes) throws Exception {
    storage.setMasterKey(ledger, new byte[0]);
    storage.addEntry(Unpooled.buffer().writeLong(ledger).writeLong(entry).writeZero(bytes));
  }
}
