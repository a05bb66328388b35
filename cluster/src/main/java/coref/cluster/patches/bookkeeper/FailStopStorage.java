package coref.cluster.patches.bookkeeper;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;
import org.apache.bookkeeper.bookie.CheckpointSource.Checkpoint;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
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
  private static final Set<String> WRITES = Set.of("addEntry", "flush");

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
        guarded(logs),
        stats,
        writeCacheBytes,
        readCacheBytes,
        readAheadEntries,
        readAheadBytes);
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

  private EntryLogger guarded(EntryLogger logs) {
    InvocationHandler guard =
        (proxy, method, args) ->
            WRITES.contains(method.getName())
                ? write(logs, method, args)
                : call(logs, method, args);
    return (EntryLogger)
        Proxy.newProxyInstance(
            EntryLogger.class.getClassLoader(), new Class<?>[] {EntryLogger.class}, guard);
  }

  /** One at a time, so that compaction writes nothing between a failure and the halt. */
  private synchronized Object write(EntryLogger logs, Method method, Object[] args)
      throws Throwable {
    try {
      if (method.getName().equals("flush")) {
        beforeFlush();
      }
      return call(logs, method, args);
    } catch (IOException e) {
      halt(e);
      throw e;
    }
  }

  private static Object call(EntryLogger logs, Method method, Object[] args) throws Throwable {
    try {
      return method.invoke(logs, args);
    } catch (InvocationTargetException e) {
      throw e.getCause();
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
