package coref.cluster.patches.bookkeeper;

import coref.cluster.bookkeeper.naming.LedgerIds;
import coref.cluster.bookkeeper.naming.LedgerZnodes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.discover.RegistrationManager;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.BookkeeperInternalCallbacks.WriteCallback;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;
import org.apache.zookeeper.ZooKeeper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bookie that writes a large blob to its disk once, not twice.
 *
 * <p>BookKeeper lets a writer defer the sync of its entries until it <i>forces</i> the ledger. Of
 * such an entry only the stub goes through the journal, and the force syncs the blob's file first.
 */
public final class BlobBookie extends BookieImpl {
  private static final Logger LOG = LoggerFactory.getLogger(BlobBookie.class);
  private static final int MAX_CONCURRENT_SYNCS = 4;

  private final BlobFiles blobs;
  private final boolean takesBlobs;
  private final ZooKeeper zooKeeper;
  private final Executor lookups = Executors.newSingleThreadExecutor();
  private final ReReplicationThrottle throttle;
  private final AtomicLong rebuiltEntries = new AtomicLong();
  private final Executor syncs = Executors.newFixedThreadPool(MAX_CONCURRENT_SYNCS);

  /** The blobs whose first entry this process wrote. An earlier one's writes may have been lost. */
  private final Set<Long> begun = ConcurrentHashMap.newKeySet();

  private volatile long firstEpoch;

  private interface Write {
    void store(ByteBuf entry) throws IOException, BookieException, InterruptedException;
  }

  public BlobBookie(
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
    blobs = storage.blobs();
    takesBlobs = storage.ownsFiles();
    throttle = new ReReplicationThrottle(blobs::freeBytes, System::nanoTime);
    storage.registerLedgerDeletionListener(begun::remove);
  }

  @Override
  public void addEntry(
      ByteBuf entry, boolean deferred, WriteCallback callback, Object context, byte[] key)
      throws IOException, BookieException, InterruptedException {
    if (isOfRefusedBlob(entry)) {
      refuse(entry, callback, context);
      return;
    }
    storeUnlessDeleted(
        entry,
        callback,
        context,
        it -> super.addEntry(deferred ? stubOf(it) : it, deferred, callback, context, key));
  }

  /** Rebuilding comes this way. The log is always taken, and so is a blob that has been begun. */
  @Override
  public void recoveryAddEntry(ByteBuf entry, WriteCallback callback, Object context, byte[] key)
      throws IOException, BookieException, InterruptedException {
    long ledger = BlobFiles.ledgerOf(entry);
    if (rebuiltEntries.getAndIncrement() == 0) {
      LOG.info("Taking rebuilt copies, with {} MiB of room", blobs.freeBytes() >> 20);
    }
    if (isOfRefusedBlob(entry)
        || (BlobFiles.isOfBlob(entry) && !blobs.holds(ledger) && !throttle.admitsBlob())) {
      refuse(entry, callback, context);
      return;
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
    if (firstEpoch == 0 || !LedgerIds.isStream(ledger) || getLedgerStorage().ledgerExists(ledger)) {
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

  /** How many entries it has been sent by those who rebuild or move copies. */
  public long rebuiltEntries() {
    return rebuiltEntries.get();
  }

  /**
   * Keeps a task or a gateway that wakes from a long pause from storing erased bytes again.
   *
   * @param epoch that of the last purge, or 0
   */
  public void refuseWhatWasPurged(long epoch) {
    firstEpoch = epoch;
  }

  private boolean isOfRefusedBlob(ByteBuf entry) {
    return BlobFiles.isOfBlob(entry)
        && (!takesBlobs || LedgerIds.epochOf(BlobFiles.ledgerOf(entry)) < firstEpoch);
  }

  private static void refuse(ByteBuf entry, WriteCallback callback, Object context) {
    long ledger = BlobFiles.ledgerOf(entry);
    long number = BlobFiles.numberOf(entry);
    entry.release();
    callback.writeComplete(BookieProtocol.EIO, ledger, number, null, context);
  }

  private ByteBuf stubOf(ByteBuf entry) throws IOException {
    if (!BlobFiles.isFull(entry)) {
      return entry;
    }
    try {
      ByteBuf stub = blobs.split(entry);
      if (BlobFiles.numberOf(entry) == 0) {
        begun.add(BlobFiles.ledgerOf(entry));
      }
      return stub;
    } finally {
      entry.release();
    }
  }

  @Override
  public void forceLedger(long ledger, WriteCallback callback, Object context) {
    syncs.execute(
        () -> {
          try {
            if (!begun.remove(ledger)) {
              throw new IOException("the bookie has restarted since the blob was begun");
            }
            blobs.sync(ledger);
            super.forceLedger(ledger, callback, context);
          } catch (IOException e) {
            LOG.warn("Could not make blob {} durable: {}", ledger, e.toString());
            callback.writeComplete(
                BookieProtocol.EIO, ledger, METAENTRY_ID_FORCE_LEDGER, null, context);
          }
        });
  }
}
