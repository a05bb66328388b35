package coref.replication.bookkeeper.bookie;

import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.LedgerInventory;
import coref.replication.bookkeeper.UnreadableLedgerDetector;
import coref.replication.patches.RawEntryReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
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

  /** Hears that an entry is missing or damaged, before it is fetched. */
  interface LackListener {
    void onLack() throws IOException;
  }

  private final LedgerClient ledgers;
  private final LedgerInventory inventory;
  private final LackListener listener;
  private final LocalBookie bookie;
  private final Set<Long> unchecked = new HashSet<>();

  /** Peers that failed in this step. They are asked last: a silent one costs seconds each time. */
  private final Set<BookieId> unreliable = new HashSet<>();

  /** Those of the unchecked whose entries are to be read, and not only looked up. */
  private final Set<Long> toScrub = new HashSet<>();

  /** Those of the unchecked with an entry that all of its bookies have said they lack. */
  private final Set<Long> lost = new HashSet<>();

  private boolean lacksWhatOthersMayHave;
  private boolean failed;
  private long copied;
  private boolean hasCorruptCache;

  ReplicaRepair(LedgerClient ledgers, LocalBookie bookie, LackListener listener) {
    this.ledgers = ledgers;
    this.inventory = new LedgerInventory(ledgers);
    this.bookie = bookie;
    this.listener = listener;
  }

  /** With {@code scrub} every entry is read, and else only each ledger's first and last. */
  void checkAllAgain(boolean scrub) throws IOException {
    inventory.forEach(
        ledgers.listStreams(),
        ledger -> {
          if (isHeld(ledger)) {
            unchecked.add(ledger.getLedgerId());
          }
        });

    if (scrub) {
      toScrub.addAll(unchecked);
    }
  }

  private boolean isHeld(LedgerMetadata ledger) {
    return LedgerInventory.bookiesOf(ledger).contains(bookie.id());
  }

  /** Whether the last step left nothing unchecked but unfinished ledgers. */
  boolean complete() {
    return !failed;
  }

  /** Whether the last step left only ledgers that are lost everywhere, which no refill mends. */
  boolean hasAllThatIsLeft() {
    return !lacksWhatOthersMayHave;
  }

  /** Whether the bookie's read cache still holds a damaged entry that has been written over. */
  boolean hasCorruptCache() {
    return hasCorruptCache;
  }

  /** Tries each unchecked ledger, and returns how many entries it copied. */
  long step() throws IOException {
    toScrub.addAll(bookie.storage().takeSuspects());
    unchecked.addAll(toScrub);
    unreliable.clear();
    failed = false;
    lacksWhatOthersMayHave = false;
    copied = 0;
    Set<Long> left = new HashSet<>();
    inventory.forEach(
        List.copyOf(unchecked),
        ledger -> {
          if (!repair(ledger)) {
            left.add(ledger.getLedgerId());
          }
        });
    if (copied > 0) {
      bookie.storage().flush();
      LOG.info("Checked {} ledgers, and copied {} missing entries", unchecked.size(), copied);
    }
    unchecked.retainAll(left);
    toScrub.retainAll(left);
    lost.retainAll(left);
    return copied;
  }

  /**
   * Returns whether it is done with the ledger. A copy that has moved elsewhere is tried once if it
   * fails a read, since a damaged entry keeps its entry log from being freed.
   */
  private boolean repair(LedgerMetadata ledger) {
    boolean held = isHeld(ledger);
    try {
      if (!held && !toScrub.contains(ledger.getLedgerId())) {
        return true;
      }
      Optional<LedgerMetadata> closed = ledgers.closed(ledger);
      if (closed.isPresent()) {
        ZooKeeperClients.call(
            () -> {
              copyMissing(closed.get());
              return null;
            });
      }
      return closed.isPresent();
    } catch (IOException e) {
      if (!failed) {
        LOG.warn(
            "Could not restore this bookie's copy of ledger {}: {}",
            ledger.getLedgerId(),
            e.toString());
      }
      failed |= held;
      lacksWhatOthersMayHave |= held && !lost.contains(ledger.getLedgerId());
      return !held;
    }
  }

  private void copyMissing(LedgerMetadata ledger) throws IOException, BookieException {
    long id = ledger.getLedgerId();
    long last = ledger.getLastEntryId();
    RawEntryReader entries = new RawEntryReader(ledgers.client(), ledger);
    List<Long> replaced = new ArrayList<>();
    for (long entry = 0; entry <= last; entry++) {
      List<BookieId> peers = new ArrayList<>(ledger.getEnsembleAt(entry));
      boolean held = peers.removeIf(bookie.id()::equals);
      boolean indexed = isIndexed(id, entry);
      boolean read = toScrub.contains(id) || entry == 0 || entry == last;
      if (indexed ? !read || isIntact(id, entry, entries) : !held) {
        continue;
      }
      toScrub.add(id);
      if (held && !lost.contains(id)) {
        listener.onLack();
      }
      if (bookie.server().getBookie().isReadOnly()) {
        throw new IOException("this bookie takes no entries now");
      }
      byte[] intact = fetch(id, entry, peers, entries);
      bookie.storage().setMasterKey(id, RawEntryReader.masterKey());
      if (indexed) {
        replaced.add(entry);
      }
      bookie.storage().addEntry(Unpooled.wrappedBuffer(intact));
      copied++;
    }
    if (!replaced.isEmpty()) {
      LOG.error("Replaced {} corrupt entries of ledger {}: check the disk", replaced.size(), id);
      bookie.storage().flush();
      hasCorruptCache |= replaced.stream().anyMatch(entry -> !isIntact(id, entry, entries));
    }
  }

  private boolean isIndexed(long ledger, long entry) throws IOException, BookieException {
    return bookie.storage().ledgerExists(ledger) && bookie.storage().entryExists(ledger, entry);
  }

  private boolean isIntact(long ledger, long entry, RawEntryReader entries) {
    try {
      ByteBuf stored = bookie.storage().read(ledger, entry);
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
    lost.remove(ledger);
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
    // A bookie that it has moved away from may still have it.
    Set<BookieId> others = inventory.bookiesUp();
    others.removeIf(it -> it.equals(bookie.id()) || peers.contains(it) || unreliable.contains(it));
    for (var answer : entries.readEach(others, entry).entrySet()) {
      try {
        Optional<byte[]> intact = LedgerClient.await(answer.getValue());
        if (intact.isPresent()) {
          return intact.get();
        }
      } catch (IOException e) {
        unreliable.add(answer.getKey());
      }
    }
    if (Collections.disjoint(peers, unreliable)) {
      lost.add(ledger);
    }
    UnreadableLedgerDetector.report(ledgers.zooKeeper(), ledger, entry);
    throw new IOException("none of %s gave entry %d of %d intact".formatted(peers, entry, ledger));
  }
}
