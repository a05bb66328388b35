package coref.cluster.patches.bookkeeper;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Collection;
import org.apache.bookkeeper.bookie.AbstractLogCompactor;
import org.apache.bookkeeper.bookie.CheckpointSource.Checkpoint;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bookie's storage that ends the process when a write to an entry log fails, as on a full disk.
 *
 * <p>BookKeeper would carry on in the same log, having lost count of its length. It would then
 * index each later entry at the wrong place, and delete the journal that holds the good copy. A new
 * process replays the journal into a new log.
 */
abstract class FailStopStorage extends DbLedgerStorage {
  private static final Logger LOG = LoggerFactory.getLogger(FailStopStorage.class);

  private volatile long compactThrough = -1;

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
  }

  /**
   * Has the garbage collector compact the entry logs up to this one, however little garbage they
   * hold. BookKeeper's thresholds are fixed at its start, so these logs report a usage of zero.
   */
  public void compactEntryLogsThrough(long log) {
    compactThrough = log;
  }

  /** Makes durable whatever else the entries need, before their journal may be deleted. */
  abstract void beforeFlush() throws IOException;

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
        return logs.addEntry(ledger, entry);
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

    @Override
    public void scanEntryLog(long log, EntryLogScanner scanner) throws IOException {
      logs.scanEntryLog(log, scanner);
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
      logs.getEntryLogMetadata(log, throttler).getLedgersMap().forEach(metadata::addLedgerSize);
      return metadata;
    }

    @Override
    public boolean logExists(long log) {
      return logs.logExists(log);
    }

    @Override
    public boolean removeEntryLog(long log) {
      return logs.removeEntryLog(log);
    }

    @Override
    public void close() throws IOException {
      logs.close();
    }
  }

  private static void halt(IOException failure) {
    try {
      LOG.error("Could not store entries: check the disk. Restarting from the journal", failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
