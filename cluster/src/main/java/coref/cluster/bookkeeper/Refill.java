package coref.cluster.bookkeeper;

import com.google.common.base.Ticker;
import coref.cluster.zookeeper.ZooKeepers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.bookie.datainteg.EntryCopier;
import org.apache.bookkeeper.bookie.datainteg.EntryCopierImpl;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies to this bookie the entries that it should have and lacks, as after a return with an empty
 * or old disk. Until then it may say "no such entry", which no reader takes for an answer.
 */
final class Refill {
  private static final Logger LOG = LoggerFactory.getLogger(Refill.class);
  private static final int COPY_AT_ONCE = 8;

  private final Ledgers ledgers;
  private final LocalBookie bookie;
  private final EntryCopier copier;
  private final Set<Long> unchecked = new HashSet<>();
  private boolean failed;

  Refill(Ledgers ledgers, LocalBookie bookie) {
    this.ledgers = ledgers;
    this.bookie = bookie;
    this.copier =
        new EntryCopierImpl(
            bookie.id(),
            ledgers.client().getClientCtx().getBookieClient(),
            bookie.storage(),
            Ticker.systemTicker());
  }

  void checkAllAgain() throws IOException {
    unchecked.addAll(ledgers.list());
  }

  /** Whether the last step left nothing unchecked but unfinished ledgers. */
  boolean complete() {
    return !failed;
  }

  /** Tries each unchecked ledger, and returns how many entries it copied. */
  long step() throws IOException {
    List<LedgerMetadata> mine = new Census(ledgers).describe(List.copyOf(unchecked));
    mine.removeIf(ledger -> !Census.bookiesOf(ledger).contains(bookie.id()));
    unchecked.clear();
    failed = false;
    long copied = 0;
    for (LedgerMetadata ledger : mine) {
      try {
        Optional<LedgerMetadata> closed = ledgers.closed(ledger);
        if (closed.isPresent()) {
          copied += copyMissing(closed.get());
        } else {
          unchecked.add(ledger.getLedgerId());
        }
      } catch (IOException e) {
        LOG.warn("Could not refill ledger {}: {}", ledger.getLedgerId(), e.toString());
        unchecked.add(ledger.getLedgerId());
        failed = true;
      }
    }
    if (copied > 0) {
      bookie.storage().flush();
      LOG.info("Checked {} ledgers, and copied {} missing entries", mine.size(), copied);
    }
    return copied;
  }

  private int copyMissing(LedgerMetadata ledger) throws IOException {
    List<Long> missing = new ArrayList<>();
    for (long entry = 0; entry <= ledger.getLastEntryId(); entry++) {
      if (ledger.getEnsembleAt(entry).contains(bookie.id()) && !has(ledger, entry)) {
        missing.add(entry);
      }
    }
    if (missing.isEmpty()) {
      return 0;
    }
    byte[] key = ZooKeepers.call(() -> DigestManager.generateMasterKey(ledger.getPassword()));
    bookie.storage().setMasterKey(ledger.getLedgerId(), key);
    EntryCopier.Batch batch = copier.newBatch(ledger.getLedgerId(), ledger);
    for (int from = 0; from < missing.size(); from += COPY_AT_ONCE) {
      if (bookie.server().getBookie().isReadOnly()) {
        throw new IOException("this bookie takes no entries now");
      }
      Ledgers.await(
          CompletableFuture.allOf(
              missing.subList(from, Math.min(missing.size(), from + COPY_AT_ONCE)).stream()
                  .map(batch::copyFromAvailable)
                  .toArray(CompletableFuture[]::new)));
    }
    return missing.size();
  }

  private boolean has(LedgerMetadata ledger, long entry) throws IOException {
    return bookie.storage().ledgerExists(ledger.getLedgerId())
        && ZooKeepers.call(() -> bookie.storage().entryExists(ledger.getLedgerId(), entry));
  }
}
