package coref.cluster.bookkeeper.bookie;

import coref.cluster.bookkeeper.LedgerClient;
import coref.cluster.bookkeeper.LedgerInventory;
import coref.cluster.bookkeeper.UnreadableLedgerDetector;
import coref.cluster.bookkeeper.naming.LedgerZnodes;
import coref.cluster.patches.bookkeeper.RawEntryReader;
import coref.cluster.zookeeper.ZooKeeperClients;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Anti-entropy: copies to this bookie the entries that it should have and lacks, as after a return
 * with an empty, old or damaged disk. Until then it may say "no such entry", which no reader treats
 * as proof.
 *
 * <p>BookKeeper's own entry copier checks no digest, and so would spread a corrupt copy.
 */
final class ReplicaRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaRepair.class);

  private final LedgerClient ledgers;
  private final LocalBookie bookie;
  private final Set<Long> unchecked = new HashSet<>();

  /** Peers that failed in this step. They are asked last: a silent one costs seconds each time. */
  private final Set<BookieId> unreliable = new HashSet<>();

  /** Those of the unchecked whose entries are to be read, and not only looked up. */
  private final Set<Long> toScrub = new HashSet<>();

  private boolean listedAll;
  private boolean failed;
  private boolean hasCorruptCache;

  ReplicaRepair(LedgerClient ledgers, LocalBookie bookie) {
    this.ledgers = ledgers;
    this.bookie = bookie;
  }

  /** With {@code scrub}, each entry is read and its digest checked, not only looked up. */
  void checkAllAgain(boolean scrub) throws IOException {
    // Only while it was not running can a bookie have lost every trace of a shard.
    unchecked.addAll(
        listedAll
            ? LedgerZnodes.listSameFolders(ledgers.zooKeeper(), bookie.ledgers())
            : ledgers.list());
    listedAll = true;
    if (scrub) {
      toScrub.addAll(unchecked);
    }
  }

  /** Whether the last step left nothing unchecked but unfinished ledgers. */
  boolean complete() {
    return !failed;
  }

  /** Whether the bookie's read cache still holds a damaged entry that has been written over. */
  boolean hasCorruptCache() {
    return hasCorruptCache;
  }

  /** Tries each unchecked ledger, and returns how many entries it copied. */
  long step() throws IOException {
    toScrub.addAll(bookie.storage().blobs().takeCheckRequests());
    unchecked.addAll(toScrub);
    List<LedgerMetadata> mine = new LedgerInventory(ledgers).describe(List.copyOf(unchecked));
    mine.removeIf(ledger -> !LedgerInventory.bookiesOf(ledger).contains(bookie.id()));
    unchecked.clear();
    unreliable.clear();
    failed = false;
    long copied = 0;
    for (LedgerMetadata ledger : mine) {
      try {
        Optional<LedgerMetadata> closed = ledgers.closed(ledger);
        if (closed.isPresent()) {
          copied += ZooKeeperClients.call(() -> copyMissing(closed.get()));
        } else {
          unchecked.add(ledger.getLedgerId());
        }
      } catch (IOException e) {
        if (!failed) {
          LOG.warn(
              "Could not restore this bookie's copy of ledger {}: {}",
              ledger.getLedgerId(),
              e.toString());
        }
        unchecked.add(ledger.getLedgerId());
        failed = true;
      }
    }
    toScrub.retainAll(unchecked);
    if (copied > 0) {
      bookie.storage().flush();
      LOG.info("Checked {} ledgers, and copied {} missing entries", mine.size(), copied);
    }
    return copied;
  }

  private int copyMissing(LedgerMetadata ledger) throws Exception {
    long id = ledger.getLedgerId();
    RawEntryReader entries = new RawEntryReader(ledgers.client(), ledger);
    int copied = 0;
    List<Long> replaced = new ArrayList<>();
    for (long entry = 0; entry <= ledger.getLastEntryId(); entry++) {
      List<BookieId> holders = new ArrayList<>(ledger.getEnsembleAt(entry));
      if (holders.remove(bookie.id())
          && !(toScrub.contains(id) ? isIntact(id, entry, entries) : isIndexed(id, entry))) {
        if (bookie.server().getBookie().isReadOnly()) {
          throw new IOException("this bookie takes no entries now");
        }
        byte[] intact = fetch(id, entry, holders, entries);
        bookie.storage().setMasterKey(id, entries.masterKey());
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
      hasCorruptCache |= replaced.stream().anyMatch(entry -> !isIntact(id, entry, entries));
    }
    return copied;
  }

  private boolean isIndexed(long ledger, long entry) throws IOException, BookieException {
    return bookie.storage().ledgerExists(ledger) && bookie.storage().entryExists(ledger, entry);
  }

  private boolean isIntact(long ledger, long entry, RawEntryReader entries) {
    try {
      ByteBuf stored = bookie.storage().getEntry(ledger, entry);
      try {
        return entries.isIntact(entry, stored);
      } finally {
        stored.release();
      }
    } catch (Exception absentOrDamaged) {
      return false;
    }
  }

  private byte[] fetch(long ledger, long entry, List<BookieId> peers, RawEntryReader entries)
      throws IOException {
    peers.sort(Comparator.comparing(unreliable::contains));
    for (BookieId peer : peers) {
      try {
        Optional<byte[]> intact = LedgerClient.await(entries.read(peer, entry));
        if (intact.isPresent()) {
          return intact.get();
        }
      } catch (IOException e) {
        unreliable.add(peer);
      }
    }
    UnreadableLedgerDetector.report(ledgers.zooKeeper(), ledger, entry);
    throw new IOException("none of %s gave entry %d of %d intact".formatted(peers, entry, ledger));
  }
}
