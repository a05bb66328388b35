package coref.replication.patches;

import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.discover.RegistrationManager;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.zookeeper.ZooKeeper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bookie that refuses the streams that were deleted for a purge, and counts the entries that it
 * is sent for rebuilt copies.
 */
public final class LogBookie extends BookieImpl {
  private static final Logger LOG = LoggerFactory.getLogger(LogBookie.class);

  private final ZooKeeper zooKeeper;
  private final Executor lookups = Executors.newSingleThreadExecutor();
  private final AtomicLong rebuiltEntries = new AtomicLong();
  private volatile boolean hasBeenPurged;

  private interface Write {
    void store(ByteBuf entry) throws IOException, BookieException, InterruptedException;
  }

  public LogBookie(
      ServerConfiguration settings,
      RegistrationManager registration,
      BookieStorage storage,
      DiskChecker disk,
      LedgerDirsManager dirs,
      ByteBufAllocator allocator,
      ZooKeeper zooKeeper)
      throws IOException, InterruptedException, BookieException {
    super(
        settings,
        registration,
        storage,
        disk,
        dirs,
        dirs,
        NullStatsLogger.INSTANCE,
        allocator,
        BookieServiceInfo.NO_INFO);
    this.zooKeeper = zooKeeper;
  }

  @Override
  public void addEntry(
      ByteBuf entry, boolean deferred, WriteCallback callback, Object context, byte[] key)
      throws IOException, BookieException, InterruptedException {
    storeUnlessDeleted(
        entry, callback, context, it -> super.addEntry(it, deferred, callback, context, key));
  }

  /** Rebuilding comes this way. */
  @Override
  public void recoveryAddEntry(ByteBuf entry, WriteCallback callback, Object context, byte[] key)
      throws IOException, BookieException, InterruptedException {
    if (rebuiltEntries.getAndIncrement() == 0) {
      LOG.info("Taking rebuilt copies");
    }
    storeUnlessDeleted(
        entry, callback, context, it -> super.recoveryAddEntry(it, callback, context, key));
  }

  /**
   * A stream's id does not tell its age, so after a purge ZooKeeper is asked about each new one.
   */
  private void storeUnlessDeleted(
      ByteBuf entry, WriteCallback callback, Object context, Write write)
      throws IOException, BookieException, InterruptedException {
    long ledger = BlobFiles.ledgerOf(entry);
    if (!hasBeenPurged || !LedgerIds.isStream(ledger) || getLedgerStorage().ledgerExists(ledger)) {
      write.store(entry);
      return;
    }
    long number = BlobFiles.numberOf(entry);
    ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(entry));
    entry.release();
    lookups.execute(
        () -> {
          try {
            if (!getLedgerStorage().ledgerExists(ledger)
                && !LedgerZnodes.exists(zooKeeper, ledger)) {
              throw new IOException("it has been deleted");
            }
            write.store(copy);
          } catch (IOException | BookieException | InterruptedException e) {
            LOG.warn("Refused an entry of stream {}: {}", ledger, e.toString());
            callback.writeComplete(BookieProtocol.EIO, ledger, number, null, context);
          }
        });
  }

  /** A journal's file ends with the first write that takes it beyond this size. */
  public void limitJournalsTo(long bytes) {
    try {
      for (Journal journal : getJournals()) {
        FieldUtils.writeField(journal, "maxJournalSize", bytes, /* forceAccess= */ true);
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("BookKeeper has changed: see docs/patches.md", e);
    }
  }

  /** How many entries it has been sent by those who rebuild or move copies. */
  public long rebuiltEntries() {
    return rebuiltEntries.get();
  }

  /**
   * Keeps a gateway that wakes from a long pause from storing erased bytes again.
   *
   * @param epoch that of the last purge, or 0
   */
  public void refuseWhatWasPurged(long epoch) {
    hasBeenPurged = epoch > 0;
  }
}
