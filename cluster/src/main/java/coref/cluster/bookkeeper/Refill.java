package coref.cluster.bookkeeper;

import coref.cluster.zookeeper.ZooKeepers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.proto.LedgerMetadataFormat.DigestType;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies to this bookie the entries that it should have and lacks, as after a return with an empty,
 * old or damaged disk. Until then it may say "no such entry", which no reader takes for an answer.
 *
 * <p>BookKeeper's own entry copier checks no digest, and so would spread a corrupt copy.
 */
final class Refill {
  private static final Logger LOG = LoggerFactory.getLogger(Refill.class);

  private final Ledgers ledgers;
  private final LocalBookie bookie;
  private final Set<Long> unchecked = new HashSet<>();

  /** Peers that failed in this step. They are asked last: a silent one costs seconds each time. */
  private final Set<BookieId> unreliable = new HashSet<>();

  /** Those of the unchecked whose entries are to be read, and not only looked up. */
  private final Set<Long> doubted = new HashSet<>();

  private boolean listedAll;
  private boolean failed;
  private boolean cachesDamage;

  Refill(Ledgers ledgers, LocalBookie bookie) {
    this.ledgers = ledgers;
    this.bookie = bookie;
  }

  /** With {@code scrub}, each entry is read and its digest checked, not only looked up. */
  void checkAllAgain(boolean scrub) throws IOException {
    // Only while it was not running can a bookie have lost every trace of a shard.
    unchecked.addAll(
        listedAll
            ? LedgerFolders.listBeside(ledgers.zooKeeper(), bookie.ledgers())
            : ledgers.list());
    listedAll = true;
    if (scrub) {
      doubted.addAll(unchecked);
    }
  }

  /** Whether the last step left nothing unchecked but unfinished ledgers. */
  boolean complete() {
    return !failed;
  }

  /** Whether the bookie's read cache still holds a damaged entry that has been written over. */
  boolean cachesDamage() {
    return cachesDamage;
  }

  /** Tries each unchecked ledger, and returns how many entries it copied. */
  long step() throws IOException {
    doubted.addAll(bookie.storage().blobs().takeSuspects());
    unchecked.addAll(doubted);
    List<LedgerMetadata> mine = new LedgerCensus(ledgers).describe(List.copyOf(unchecked));
    mine.removeIf(ledger -> !LedgerCensus.bookiesOf(ledger).contains(bookie.id()));
    unchecked.clear();
    unreliable.clear();
    failed = false;
    long copied = 0;
    for (LedgerMetadata ledger : mine) {
      try {
        Optional<LedgerMetadata> closed = ledgers.closed(ledger);
        if (closed.isPresent()) {
          copied += ZooKeepers.call(() -> copyMissing(closed.get()));
        } else {
          unchecked.add(ledger.getLedgerId());
        }
      } catch (IOException e) {
        if (!failed) {
          LOG.warn("Could not refill ledger {}: {}", ledger.getLedgerId(), e.toString());
        }
        unchecked.add(ledger.getLedgerId());
        failed = true;
      }
    }
    doubted.retainAll(unchecked);
    if (copied > 0) {
      bookie.storage().flush();
      LOG.info("Checked {} ledgers, and copied {} missing entries", mine.size(), copied);
    }
    return copied;
  }

  private int copyMissing(LedgerMetadata ledger) throws Exception {
    long id = ledger.getLedgerId();
    byte[] password = ledger.getPassword();
    DigestManager digests =
        DigestManager.instantiate(
            id,
            password,
            DigestType.CRC32C,
            UnpooledByteBufAllocator.DEFAULT,
            /* useV2Protocol= */ false);
    int copied = 0;
    List<Long> replaced = new ArrayList<>();
    for (long entry = 0; entry <= ledger.getLastEntryId(); entry++) {
      List<BookieId> holders = new ArrayList<>(ledger.getEnsembleAt(entry));
      if (holders.remove(bookie.id())
          && !(doubted.contains(id) ? isIntact(id, entry, digests) : isIndexed(id, entry))) {
        if (bookie.server().getBookie().isReadOnly()) {
          throw new IOException("this bookie takes no entries now");
        }
        byte[] intact = fetch(id, entry, holders, digests);
        bookie.storage().setMasterKey(id, DigestManager.generateMasterKey(password));
        if (isIndexed(id, entry)) {
          replaced.add(entry);
        }
        bookie.storage().addEntry(Unpooled.wrappedBuffer(intact));
        copied++;
      }
    }
    if (!replaced.isEmpty()) {
      LOG.error("Replaced {} corrupt entries of ledger {}: check the disk", replaced.size(), id);
      bookie.storage().flush();
      cachesDamage |= replaced.stream().anyMatch(entry -> !isIntact(id, entry, digests));
    }
    return copied;
  }

  private boolean isIndexed(long ledger, long entry) throws IOException, BookieException {
    return bookie.storage().ledgerExists(ledger) && bookie.storage().entryExists(ledger, entry);
  }

  private boolean isIntact(long ledger, long entry, DigestManager digests) {
    try {
      ByteBuf stored = bookie.storage().getEntry(ledger, entry);
      try {
        digests.verifyDigestAndReturnData(entry, stored);
        return true;
      } finally {
        stored.release();
      }
    } catch (Exception absentOrDamaged) {
      return false;
    }
  }

  private byte[] fetch(long ledger, long entry, List<BookieId> peers, DigestManager digests)
      throws IOException {
    peers.sort(Comparator.comparing(unreliable::contains));
    for (BookieId peer : peers) {
      try {
        byte[] bytes = Ledgers.await(read(peer, ledger, entry));
        digests.verifyDigestAndReturnData(entry, Unpooled.wrappedBuffer(bytes));
        return bytes;
      } catch (IOException | BKException e) {
        unreliable.add(peer);
      }
    }
    throw new IOException("none of %s gave entry %d intact".formatted(peers, entry));
  }

  /** The entry as the peer stores it, with its header and digest. */
  private CompletableFuture<byte[]> read(BookieId peer, long ledger, long entry) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    ledgers
        .client()
        .getClientCtx()
        .getBookieClient()
        .readEntry(
            peer,
            ledger,
            entry,
            (code, ledgerId, entryId, bytes, context) -> {
              if (code == BKException.Code.OK) {
                result.complete(ByteBufUtil.getBytes(bytes));
              } else {
                result.completeExceptionally(BKException.create(code));
              }
            },
            null,
            BookieProtocol.FLAG_NONE);
    return result;
  }
}
