package coref.cluster.patches.bookkeeper;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import org.apache.bookkeeper.bookie.BookieException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A bookie's storage: BookKeeper's own, but for the payloads of blobs, which go to their files. */
public final class BookieStorage extends FailStopStorage {
  private static final Logger LOG = LoggerFactory.getLogger(BookieStorage.class);

  private final BlobFiles blobs;

  public BookieStorage(BlobFiles blobs) {
    this.blobs = blobs;
  }

  public BlobFiles blobs() {
    return blobs;
  }

  /** BookKeeper calls this once it has replayed the journal. */
  @Override
  public void start() {
    registerLedgerDeletionListener(this::deleteIfForgotten);
    try {
      blobs.list().forEach(this::deleteIfForgotten);
    } catch (IOException e) {
      LOG.warn("Could not look for files that a crash left behind: {}", e.toString());
    }
    super.start();
  }

  @Override
  public long addEntry(ByteBuf entry) throws IOException, BookieException {
    return super.addEntry(BlobFiles.hasPayload(entry) ? blobs.split(entry) : entry);
  }

  @Override
  public ByteBuf getEntry(long ledger, long entry) throws IOException, BookieException {
    ByteBuf stored = super.getEntry(ledger, entry);
    if (!BlobFiles.isOfBlob(stored)) {
      return stored;
    }
    try {
      return blobs.join(stored);
    } finally {
      stored.release();
    }
  }

  @Override
  void beforeFlush() throws IOException {
    blobs.sync();
  }

  private void deleteIfForgotten(long ledger) {
    try {
      if (!ledgerExists(ledger)) {
        blobs.delete(ledger);
      }
    } catch (IOException e) {
      LOG.warn("Could not delete blob {}: {}", ledger, e.toString());
    }
  }
}
