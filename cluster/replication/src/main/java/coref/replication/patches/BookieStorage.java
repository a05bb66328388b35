package coref.replication.patches;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.proto.BookieProtocol;

/**
 * A bookie's storage: BookKeeper's own, but for the payloads of an earlier release's blobs. Those
 * are in files of the replica store, which outlast their ledgers.
 */
public final class BookieStorage extends FailStopStorage {
  private final BlobFiles blobs;
  private final Set<Long> suspects = ConcurrentHashMap.newKeySet();

  public BookieStorage(BlobFiles blobs) {
    this.blobs = blobs;
  }

  public BlobFiles blobs() {
    return blobs;
  }

  /** The ledgers that have failed a read since the last call. */
  public List<Long> takeSuspects() throws IOException {
    List<Long> taken = new ArrayList<>();
    for (long ledger : suspects) {
      suspects.remove(ledger);
      taken.add(ledger);
    }
    return taken;
  }

  @Override
  void suspect(long ledger) {
    suspects.add(ledger);
  }

  @Override
  public long addEntry(ByteBuf entry) throws IOException, BookieException {
    return super.addEntry(BlobFiles.hasPayload(entry) ? blobs.split(entry) : entry);
  }

  @Override
  public ByteBuf getEntry(long ledger, long entry) throws IOException, BookieException {
    try {
      return read(ledger, entry);
    } catch (IOException e) {
      if (entry != BookieProtocol.LAST_ADD_CONFIRMED) {
        suspect(ledger);
      }
      throw e;
    }
  }

  /**
   * BookKeeper adds this to its answer to every read, and takes it from the ledger's last entry. No
   * reader of ours needs it, so damage there must not hide the other entries.
   */
  @Override
  public long getLastAddConfirmed(long ledger) throws BookieException {
    try {
      return super.getLastAddConfirmed(ledger);
    } catch (IOException e) {
      return BookieProtocol.INVALID_ENTRY_ID;
    }
  }

  /** Like {@link #getEntry}, for a check: a failure asks for no other. */
  public ByteBuf read(long ledger, long entry) throws IOException, BookieException {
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
}
