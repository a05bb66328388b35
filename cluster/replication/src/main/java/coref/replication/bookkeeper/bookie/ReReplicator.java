package coref.replication.bookkeeper.bookie;

import com.google.common.collect.Sets;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.FailureDetector;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.LedgerInventory;
import coref.replication.bookkeeper.naming.BookieZones;
import coref.replication.bookkeeper.naming.Bookies;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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
 * Has BookKeeper copy this bookie's ledgers away from bookies that are lost or draining, and from
 * zones that have two of their copies to zones that have none.
 *
 * <p>BookKeeper's auto-recovery would do so too, but it first recovers open ledgers, which believes
 * a bookie with an old disk: see {@link LedgerClient}.
 */
final class ReReplicator {
  private static final Logger LOG = LoggerFactory.getLogger(ReReplicator.class);

  /** So many failed moves end a step: the others have no room, or are down. */
  private static final int MAX_FAILURES = 8;

  /**
   * A refused copy has already been sent in full, so this many steps are skipped after a refusal.
   */
  private static final int BACKOFF_STEPS = 7;

  /**
   * After this long with nothing of its own to rebuild, a bookie takes on the ledgers that others
   * are responsible for. Those may have lost their copies, and so not know of them.
   */
  private static final Duration STEP_IN_AFTER = Duration.ofSeconds(30);

  /** Once all is spread, it looks at the new and the open ledgers once in so many steps. */
  private static final int RESTING_STEPS = 5;

  private final LedgerClient ledgers;
  private final LocalBookie bookie;
  private final LedgerInventory inventory;
  private final Supplier<Set<BookieId>> bookiesUp;
  private final Supplier<Set<BookieId>> writable;
  private final BookKeeperAdmin admin;
  private final FailureDetector<BookieId> failureDetector;

  /** Every bookie that was ever up, or named by one of this bookie's ledgers. */
  private final Set<BookieId> known = new HashSet<>();

  /** The leaving bookies that none of its ledgers named when last checked; null to check again. */
  private Set<BookieId> clearOf;

  /** Whether a ledger named a leaving bookie when last checked. */
  private boolean rebuilding = true;

  /** Times how long it has only waited for others to rebuild what was on these bookies. */
  private final FailureDetector<Set<BookieId>> waiting = new FailureDetector<>(STEP_IN_AFTER);

  private int backoffStepsLeft;

  private final Arrivals arrivals;

  /** The zones that could be written to at the last step. */
  private Set<String> spreadOver = Set.of();

  /** Its closed ledgers that were found to be spread over those, and are not looked at again. */
  private final Set<Long> wellSpread = new HashSet<>();

  private int restingStepsLeft;

  ReReplicator(LedgerClient ledgers, LocalBookie bookie, Duration lostAfter) {
    this.ledgers = ledgers;
    this.bookie = bookie;
    this.inventory = new LedgerInventory(ledgers);
    this.bookiesUp = inventory.watchBookiesUp();
    this.admin = new BookKeeperAdmin(ledgers.client(), LedgerClient.settings());
    this.failureDetector = new FailureDetector<>(lostAfter);
    this.writable = inventory.watchWritable();
    this.arrivals = new Arrivals(lostAfter, System::nanoTime);
  }

  void checkAllAgain() {
    clearOf = null;
    wellSpread.clear();
  }

  void step(Set<BookieId> draining) throws IOException {
    Set<BookieId> up = bookiesUp.get();
    known.addAll(up);
    Set<BookieId> leaving = new HashSet<>(draining);
    leaving.addAll(
        failureDetector.timedOut(known.stream().filter(it -> !up.contains(it)).toList()));
    if (backoffStepsLeft > 0) {
      backoffStepsLeft--;
      return;
    }
    long staying = up.stream().filter(it -> !leaving.contains(it)).count();
    if (!leaving.equals(clearOf)
        && staying >= NodeConfig.REPLICATION_FACTOR
        && up.equals(inventory.bookiesUp())) {
      clearOf = null;
      if (reReplicate(up, leaving)) {
        clearOf = leaving;
        waiting.reset();
      }
    }
  }

  /**
   * Moves copies to a zone that has returned or is new, or whose bookies a writer has avoided. It
   * waits until lost copies are rebuilt, and until no more bookies arrive: the first of a zone
   * would otherwise be sent a copy of everything.
   */
  void spread(BookieZones zones) throws IOException {
    Set<BookieId> targets = writable.get();
    Set<String> available = zones.zonesOf(targets);
    if (!available.equals(spreadOver)) {
      spreadOver = available;
      wellSpread.clear();
    }
    restingStepsLeft = Math.max(0, restingStepsLeft - 1);
    if (!arrivals.haveEnded(targets)
        || available.size() < 2
        || rebuilding
        || backoffStepsLeft > 0
        || restingStepsLeft > 0) {
      return;
    }
    Set<BookieId> up = bookiesUp.get();
    Set<Long> own = new HashSet<>(streams());
    wellSpread.retainAll(own);
    List<Long> poorlySpread = new ArrayList<>();
    inventory.forEach(
        Sets.difference(own, wellSpread).stream().sorted().toList(),
        ledger -> {
          if (zones.poorlySpread(ledger, available).findAny().isPresent()
              && LedgerInventory.bookiesOf(ledger).contains(bookie.id())) {
            poorlySpread.add(ledger.getLedgerId());
          } else if (ledger.isClosed()) {
            wellSpread.add(ledger.getLedgerId());
          }
        });
    int moved = 0;
    int failures = 0;
    for (int i = 0; i < poorlySpread.size() && failures < MAX_FAILURES; i++) {
      for (LedgerMetadata ledger : inventory.describe(List.of(poorlySpread.get(i)))) {
        Optional<List<BookieId>> ensemble = zones.poorlySpread(ledger, available).findFirst();
        if (ensemble.isPresent()
            && up.containsAll(LedgerInventory.bookiesOf(ledger))
            && isResponsibleFor(ledger, up)) {
          if (reReplicate(ledger, Set.of(surplusCopy(ensemble.get(), zones)))) {
            moved++;
          } else {
            failures++;
          }
        }
      }
      // A lost copy is more urgent.
      if (!writable.get().equals(targets)) {
        return;
      }
    }
    if (moved > 0) {
      LOG.info("Moved a copy of {} ledgers to a zone that had none", moved);
    }
    backoffStepsLeft = failures > 0 ? BACKOFF_STEPS : 0;
    // Another's move can make this bookie responsible for the next.
    restingStepsLeft = poorlySpread.isEmpty() ? RESTING_STEPS : 0;
  }

  /** The other ledgers are an earlier release's blobs, whose files the replica store repairs. */
  private List<Long> streams() throws IOException {
    return bookie.ledgers().stream().filter(LedgerIds::isStream).toList();
  }

  /** One of two in a zone. */
  private static BookieId surplusCopy(List<BookieId> ensemble, BookieZones zones) {
    return ensemble.stream().filter(it -> zones.isDoubled(it, ensemble)).findFirst().orElseThrow();
  }

  /** Returns whether no ledger named a leaving bookie. */
  private boolean reReplicate(Set<BookieId> up, Set<BookieId> leaving) throws IOException {
    Set<BookieId> staying = Sets.difference(up, leaving);
    List<Long> own = new ArrayList<>();
    List<Long> ofOthers = new ArrayList<>();
    List<Long> later = new ArrayList<>();
    inventory.forEach(
        streams(),
        ledger -> {
          Set<BookieId> holders = LedgerInventory.bookiesOf(ledger);
          known.addAll(holders);
          if (!holders.contains(bookie.id())) {
            return;
          }
          if (LedgerZnodes.namesABookieTwice(ledger)) {
            dropDoubles(ledger.getLedgerId());
            later.add(ledger.getLedgerId());
          } else if (!Collections.disjoint(holders, leaving)) {
            boolean responsible =
                isResponsibleFor(ledger, Collections.disjoint(holders, staying) ? up : staying);
            (responsible ? own : ofOthers).add(ledger.getLedgerId());
          }
        });
    rebuilding = !own.isEmpty() || !ofOthers.isEmpty();
    boolean stepIn = !waiting.timedOut(own.isEmpty() ? List.of(leaving) : List.of()).isEmpty();
    rebuild(stepIn ? ofOthers : own, leaving);
    return !rebuilding && later.isEmpty();
  }

  private void rebuild(List<Long> ids, Set<BookieId> leaving) throws IOException {
    Collections.shuffle(ids);
    int rebuilt = 0;
    for (long id : ids) {
      for (LedgerMetadata ledger : inventory.describe(List.of(id))) {
        Set<BookieId> replaced = LedgerInventory.bookiesOf(ledger);
        replaced.retainAll(leaving);
        if (!replaced.isEmpty() && reReplicate(ledger, replaced)) {
          rebuilt++;
        }
      }
    }
    if (rebuilt > 0) {
      LOG.info("Rebuilt the copies of {} ledgers that were on {}", rebuilt, leaving);
    }
  }

  private void dropDoubles(long id) throws IOException {
    ledgers.changeEnsembles(
        id,
        (first, ensemble) -> {
          Set<BookieId> seen = new HashSet<>();
          return ensemble.stream().map(it -> seen.add(it) ? it : Bookies.NOWHERE).toList();
        });
  }

  private boolean reReplicate(LedgerMetadata ledger, Set<BookieId> replaced) {
    long id = ledger.getLedgerId();
    try {
      return ledgers.closed(ledger).isPresent()
          && ZooKeeperClients.call(
              () -> {
                ledgers.rememberHolders(id);
                admin.recoverBookieData(
                    id, replaced, /* dryrun= */ false, /* skipOpenLedgers= */ true);
                return true;
              });
    } catch (IOException e) {
      LOG.warn("Could not rebuild ledger {}: {}", id, e.toString());
      return false;
    }
  }

  /** The first of a ledger's bookies among these. Ensembles are random, so the work is spread. */
  private boolean isResponsibleFor(LedgerMetadata ledger, Set<BookieId> candidates) {
    return ledger.getAllEnsembles().values().stream()
        .flatMap(List::stream)
        .filter(candidates::contains)
        .findFirst()
        .equals(Optional.of(bookie.id()));
  }
}
