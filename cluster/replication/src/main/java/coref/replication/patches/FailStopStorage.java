package coref.replication.patches;

import com.google.common.base.Throwables;
import coref.common.DurableFiles;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.bookkeeper.bookie.AbstractLogCompactor;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.CheckpointSource.Checkpoint;
import org.apache.bookkeeper.bookie.EntryLocation;
import org.apache.bookkeeper.bookie.EntryLogMetadata;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.CompactionEntryLog;
import org.apache.bookkeeper.bookie.storage.EntryLogScanner;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.bookie.storage.ldb.SingleDirectoryDbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.stats.StatsLogger;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bookie's storage that ends the process when a write to an entry log fails, as on a full disk.
 *
 * <p>BookKeeper would carry on in the same log, having lost count of its length. It would then
 * index each later entry at the wrong place, and delete the journal that holds the good copy. A new
 * process replays the journal into a new log.
 *
 * <p>It also frees an entry log only once no reader would look there: see {@link EntryLogContents}.
 */
abstract class FailStopStorage extends DbLedgerStorage {
  private static final Logger LOG = LoggerFactory.getLogger(FailStopStorage.class);

  /** No ledger has this id, so what is counted under it is garbage. */
  private static final long NO_LEDGER = Long.MAX_VALUE;

  private static final String INDEX_DAMAGED = "index-damaged";

  private volatile long compactThrough = -1;
  private AtomicBoolean needsNewLog;
  private Path folder;
  private EntryLogContents contents;

  @Override
  protected SingleDirectoryDbLedgerStorage newSingleDirectoryDbLedgerStorage(
      ServerConfiguration settings,
      LedgerManager ledgers,
      LedgerDirsManager ledgerDirs,
      LedgerDirsManager indexDirs,
      EntryLogger logs,
      StatsLogger stats,
      long writeCacheBytes,
      long readCacheBytes,
      int readAheadEntries,
      long readAheadBytes)
      throws IOException {
    folder = ledgerDirs.getAllLedgerDirs().get(0).toPath();
    contents = new EntryLogContents(this, folder);
    needsNewLog = flagForNewLog(logs);
    dropIndexesIfDamaged();
    try {
      return super.newSingleDirectoryDbLedgerStorage(
          settings,
          ledgers,
          ledgerDirs,
          indexDirs,
          new FailStopEntryLogger(logs),
          stats,
          writeCacheBytes,
          readCacheBytes,
          readAheadEntries,
          readAheadBytes);
    } catch (IOException e) {
      throw noteIfIndexIsDamaged(e);
    }
  }

  /** BookKeeper itself raises it only when one of several disks is full. */
  private static AtomicBoolean flagForNewLog(EntryLogger logs) {
    try {
      Object manager = FieldUtils.readField(logs, "entryLogManager", /* forceAccess= */ true);
      return (AtomicBoolean)
          FieldUtils.readField(manager, "shouldCreateNewEntryLog", /* forceAccess= */ true);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("BookKeeper has changed: see docs/patches.md", e);
    }
  }

  /** The next entry that is flushed begins a new entry log. */
  public void endEntryLog() {
    needsNewLog.set(true);
  }

  /** RocksDB may find damage at any time, and then fails until it is rid of the file. */
  private IOException noteIfIndexIsDamaged(IOException failure) {
    if (Throwables.getRootCause(failure) instanceof RocksDBException rocks
        && rocks.getStatus() != null
        && rocks.getStatus().getCode() == Status.Code.Corruption) {
      try {
        Files.write(folder.resolve(INDEX_DAMAGED), new byte[0]);
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    }
    return failure;
  }

  private void dropIndexesIfDamaged() throws IOException {
    if (Files.exists(folder.resolve(INDEX_DAMAGED))) {
      LOG.error("An index is damaged: check the disk. Making it again from the entry logs");
      DurableFiles.deleteTree(folder.resolve("ledgers"));
      DurableFiles.deleteTree(folder.resolve("locations"));
      Files.delete(folder.resolve(INDEX_DAMAGED));
    }
  }

  /**
   * Has the garbage collector compact the entry logs up to this one, however little garbage they
   * hold. BookKeeper's thresholds are fixed at its start, so these logs report a usage of zero.
   */
  public void compactEntryLogsThrough(long log) {
    compactThrough = log;
  }

  /** Whether an entry log that is in use has been deleted, replaced or cut by another program. */
  public boolean hasLostAnEntryLog() {
    return contents.hasLostALog();
  }

  /** Makes durable whatever else the entries need, before their journal may be deleted. */
  abstract void beforeFlush() throws IOException;

  /** Has the ledger checked and repaired soon. */
  abstract void suspect(long ledger);

  /**
   * Enters into the index whatever the files hold and it lacks. Call it before the journal is
   * replayed, which skips unknown ledgers. Those that were deleted are then deleted once more.
   */
  public void recoverIndex() throws IOException {
    try {
      contents.recover(RawEntryReader.masterKey());
    } catch (IOException e) {
      throw noteIfIndexIsDamaged(e);
    }
  }

  /** An index that is damaged is made again at the next start. */
  @Override
  public boolean entryExists(long ledger, long entry) throws IOException, BookieException {
    try {
      return super.entryExists(ledger, entry);
    } catch (IOException e) {
      halt(e);
      throw e;
    }
  }

  /** Also writes the index. */
  @Override
  public void checkpoint(Checkpoint checkpoint) {
    try {
      super.checkpoint(checkpoint);
    } catch (IOException e) {
      halt(e);
    }
  }

  @Override
  public void flush() {
    try {
      super.flush();
    } catch (IOException e) {
      halt(e);
    }
  }

  /**
   * Every checkpoint flushes the entry log, also those that the storage begins by itself when its
   * cache is full. So that is where other files are synced. {@code BookieStorageTest} checks it.
   */
  private final class FailStopEntryLogger implements EntryLogger {
    private final EntryLogger logs;

    FailStopEntryLogger(EntryLogger logs) {
      this.logs = logs;
    }

    /** One write at a time, so that compaction writes nothing between a failure and the halt. */
    @Override
    public synchronized long addEntry(long ledger, ByteBuf entry) throws IOException {
      try {
        int length = entry.readableBytes();
        long location = logs.addEntry(ledger, entry);
        contents.added(ledger, location, length);
        return location;
      } catch (IOException e) {
        halt(e);
        throw e;
      }
    }

    @Override
    public synchronized void flush() {
      try {
        beforeFlush();
        logs.flush();
      } catch (IOException e) {
        halt(e);
      }
    }

    @Override
    public ByteBuf readEntry(long location) throws IOException {
      return logs.readEntry(location);
    }

    @Override
    public ByteBuf readEntry(long ledger, long entry, long location) throws IOException {
      contents.requireSaneLength(location);
      return logs.readEntry(ledger, entry, location);
    }

    @Override
    public CompactionEntryLog newCompactionLog(long logToCompact) throws IOException {
      return logs.newCompactionLog(logToCompact);
    }

    @Override
    public Collection<CompactionEntryLog> incompleteCompactionLogs() {
      return logs.incompleteCompactionLogs();
    }

    @Override
    public Collection<Long> getFlushedLogIds() {
      return logs.getFlushedLogIds();
    }

    /**
     * For compaction. It goes by the index, so it passes damage, and never brings back an entry
     * that has been replaced. One that cannot be read keeps the log until it is repaired.
     */
    @Override
    public void scanEntryLog(long log, EntryLogScanner scanner) throws IOException {
      for (EntryLocation live : contents.liveEntriesIn(log)) {
        ByteBuf entry;
        try {
          entry = readEntry(live.ledger, live.entry, live.location);
        } catch (IOException damaged) {
          suspect(live.ledger);
          continue;
        }
        try {
          scanner.process(live.ledger, (live.location & 0xffffffffL) - Integer.BYTES, entry);
        } finally {
          entry.release();
        }
      }
    }

    @Override
    public EntryLogMetadata getEntryLogMetadata(long log, AbstractLogCompactor.Throttler throttler)
        throws IOException {
      EntryLogMetadata metadata =
          new EntryLogMetadata(log) {
            @Override
            public double getUsage() {
              return log <= compactThrough ? 0 : super.getUsage();
            }
          };
      contents.ledgersIn(log).forEach(metadata::addLedgerSize);
      metadata.addLedgerSize(
          NO_LEDGER, Math.max(1, contents.sizeOf(log) - metadata.getTotalSize()));
      return metadata;
    }

    @Override
    public boolean logExists(long log) {
      return logs.logExists(log);
    }

    @Override
    public boolean removeEntryLog(long log) {
      try {
        return contents.liveEntriesIn(log).isEmpty() && contents.remove(log, logs::removeEntryLog);
      } catch (IOException e) {
        halt(e);
        return false;
      }
    }

    @Override
    public void close() throws IOException {
      logs.close();
    }
  }

  private void halt(IOException failure) {
    try {
      var unused = noteIfIndexIsDamaged(failure);
      LOG.error(
          "Could not store or find entries: check the disk. Restarting from the journal", failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
