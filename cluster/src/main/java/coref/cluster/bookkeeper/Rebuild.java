package coref.cluster.bookkeeper;

import coref.cluster.node.Absences;
import coref.cluster.node.NodeConfig;
import coref.cluster.zookeeper.ZooKeepers;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has BookKeeper copy this bookie's ledgers away from bookies that are lost or draining.
 *
 * <p>BookKeeper's auto-recovery would do so too, but it first recovers open ledgers, which believes
 * a bookie with an old disk: see {@link Ledgers}.
 */
final class Rebuild {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuild.class);

  private final Ledgers ledgers;
  private final LocalBookie bookie;
  private final LedgerCensus census;
  private final Supplier<Set<BookieId>> bookiesUp;
  private final BookKeeperAdmin admin;
  private final Absences<BookieId> absences;

  /** Every bookie that was ever up, or named by one of this bookie's ledgers. */
  private final Set<BookieId> known = new HashSet<>();

  /** The leaving bookies that none of its ledgers named when last checked; null to check again. */
  private Set<BookieId> clearOf;

  Rebuild(Ledgers ledgers, LocalBookie bookie, Duration lostAfter) {
    this.ledgers = ledgers;
    this.bookie = bookie;
    this.census = new LedgerCensus(ledgers);
    this.bookiesUp = census.watchBookiesUp();
    this.admin = new BookKeeperAdmin(ledgers.client(), Ledgers.settings());
    this.absences = new Absences<>(lostAfter);
  }

  void checkAllAgain() {
    clearOf = null;
  }

  void step(Set<BookieId> draining) throws IOException {
    Set<BookieId> up = bookiesUp.get();
    known.addAll(up);
    Set<BookieId> leaving = new HashSet<>(draining);
    leaving.addAll(absences.tooLong(known.stream().filter(it -> !up.contains(it)).toList()));
    long staying = up.stream().filter(it -> !leaving.contains(it)).count();
    if (!leaving.equals(clearOf) && staying >= NodeConfig.COPIES && up.equals(census.bookiesUp())) {
      clearOf = null;
      if (rebuild(up, leaving)) {
        clearOf = leaving;
      }
    }
  }

  /** Returns whether none of this bookie's ledgers named a leaving one. */
  private boolean rebuild(Set<BookieId> up, Set<BookieId> leaving) throws IOException {
    boolean clear = true;
    int rebuilt = 0;
    for (LedgerMetadata ledger : census.describe(bookie.ledgers())) {
      Set<BookieId> replaced = LedgerCensus.bookiesOf(ledger);
      known.addAll(replaced);
      if (replaced.contains(bookie.id())) {
        replaced.retainAll(leaving);
        clear &= replaced.isEmpty();
        if (!replaced.isEmpty() && inChargeOf(ledger, up) && rebuild(ledger, replaced)) {
          rebuilt++;
        }
      }
    }
    if (rebuilt > 0) {
      LOG.info("Rebuilt the copies of {} ledgers that were on {}", rebuilt, leaving);
    }
    return clear;
  }

  private boolean rebuild(LedgerMetadata ledger, Set<BookieId> replaced) {
    long id = ledger.getLedgerId();
    try {
      return ledgers.closed(ledger).isPresent()
          && ZooKeepers.call(
              () -> {
                admin.recoverBookieData(
                    id, replaced, /* dryrun= */ false, /* skipOpenLedgers= */ true);
                return true;
              });
    } catch (IOException e) {
      LOG.warn("Could not rebuild ledger {}: {}", id, e.toString());
      return false;
    }
  }

  /** The first of a ledger's bookies that is up. Ensembles are random, so the work is spread. */
  private boolean inChargeOf(LedgerMetadata ledger, Set<BookieId> up) {
    return ledger.getAllEnsembles().values().stream()
        .flatMap(List::stream)
        .filter(up::contains)
        .findFirst()
        .equals(Optional.of(bookie.id()));
  }
}
