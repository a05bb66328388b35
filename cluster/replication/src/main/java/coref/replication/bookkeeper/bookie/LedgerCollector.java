package coref.replication.bookkeeper.bookie;

import coref.config.NodeConfig;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes this bookie's copies of the ledgers that the cluster has deleted.
 *
 * <p>BookKeeper's own collector believes any ZooKeeper that it reaches, and so makes one wrong
 * election a loss for good. Here a ledger must be absent from two looks some seconds apart, each at
 * a tree with the {@link HistoryMark}.
 */
final class LedgerCollector implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerCollector.class);
  private static final long STEP_MILLIS = 1_000;
  private static final int STEPS_PER_LOOK = 5;

  private final NodeConfig node;
  private final LedgerClient ledgers;
  private final LocalBookie bookie;
  private final HistoryMark mark;

  /** The ledgers that the bookie had before its last mark. */
  private Set<Long> marked = Set.of();

  private List<Long> absentAtLastLook = List.of();

  LedgerCollector(NodeConfig node, LedgerClient ledgers, LocalBookie bookie, HistoryMark mark) {
    this.node = node;
    this.ledgers = ledgers;
    this.bookie = bookie;
    this.mark = mark;
  }

  @Override
  public void run() {
    try {
      for (long step = 0; ; step++) {
        try {
          boolean looks = step % STEPS_PER_LOOK == 0;
          markIfNeeded(/* deletes= */ looks && !absentAtLastLook.isEmpty());
          if (looks) {
            look();
          }
        } catch (IOException e) {
          absentAtLastLook = List.of();
          if (!mark.inDoubt()) {
            LOG.warn("Could not look for deleted ledgers: {}", e.toString());
          }
        }
        Thread.sleep(STEP_MILLIS * node.timeoutFactor());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * A tree that goes back to before a ledger was made, or deleted here, must also be seen to lack a
   * mark.
   */
  private void markIfNeeded(boolean deletes) throws IOException {
    Set<Long> held = Set.copyOf(bookie.ledgers());
    if (deletes || !marked.containsAll(held)) {
      mark.advance();
    }
    marked = held;
  }

  private void look() throws IOException {
    if (!absentAtLastLook.isEmpty()) {
      for (long id : mark.deletedAmong(absentAtLastLook)) {
        bookie.storage().deleteLedger(id);
      }
    }
    List<Long> held = bookie.ledgers().stream().filter(marked::contains).toList();
    List<Long> unlisted = LedgerZnodes.perhapsDeleted(ledgers.zooKeeper(), held);
    // While nothing seems amiss, no round of the quorum is needed to confirm it.
    if (!mark.seemsUnchanged() || LedgerZnodes.anySeemsAbsent(ledgers.zooKeeper(), unlisted)) {
      mark.check();
      absentAtLastLook = mark.deletedAmong(unlisted);
    } else {
      absentAtLastLook = List.of();
    }
  }
}
