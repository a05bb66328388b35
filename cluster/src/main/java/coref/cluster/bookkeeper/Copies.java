package coref.cluster.bookkeeper;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Ticker;
import coref.cluster.node.Absences;
import coref.cluster.node.NodeConfig;
import coref.cluster.zookeeper.Member;
import coref.cluster.zookeeper.Membership;
import coref.cluster.zookeeper.ZooKeepers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.bookie.StateManager;
import org.apache.bookkeeper.bookie.datainteg.EntryCopier;
import org.apache.bookkeeper.bookie.datainteg.EntryCopierImpl;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.apache.bookkeeper.versioning.Versioned;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps three copies of the ledgers of one bookie, with BookKeeper's own tools for copying.
 *
 * <p>It <em>refills</em> this bookie with what it should have and lacks, as after a return with an
 * empty or old disk. And it <em>rebuilds</em> elsewhere the copies of bookies that are lost or
 * draining. BookKeeper's auto-recovery would do the second, but it recovers open ledgers first,
 * which believes a bookie with an old disk: see {@link Ledgers}.
 */
final class Copies implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Copies.class);
  private static final long STEP_MILLIS = 2_000;
  private static final long RETRY_NANOS = SECONDS.toNanos(5);
  private static final long AUDIT_EVERY_NANOS = MINUTES.toNanos(10);
  private static final int COPY_AT_ONCE = 8;

  private final NodeConfig node;
  private final BookieId self;
  private final Ledgers ledgers;
  private final LocalBookie bookie;
  private final Membership membership;
  private final Census census;
  private final BookKeeperAdmin admin;
  private final EntryCopier copier;
  private final Absences<BookieId> absences;

  /** Every bookie that is up or that one of this bookie's ledgers names. */
  private final Set<BookieId> known = new HashSet<>();

  /** Ledgers that this bookie may lack entries of. */
  private final Set<Long> unchecked = new HashSet<>();

  private long auditAtNanos = System.nanoTime();
  private long retryAtNanos = System.nanoTime();
  private Set<BookieId> rebuiltWithout = Set.of();
  private boolean starting = true;
  private boolean draining;

  Copies(NodeConfig node, Ledgers ledgers, LocalBookie bookie, Membership membership) {
    this.node = node;
    this.self = LocalBookie.id(node.address());
    this.ledgers = ledgers;
    this.bookie = bookie;
    this.membership = membership;
    this.census = new Census(ledgers);
    this.admin = new BookKeeperAdmin(ledgers.client(), Ledgers.settings());
    this.copier =
        new EntryCopierImpl(
            self,
            ledgers.client().getClientCtx().getBookieClient(),
            bookie.storage(),
            Ticker.systemTicker());
    this.absences = new Absences<>(node.lostAfter());
  }

  @Override
  public void run() {
    try {
      while (true) {
        try {
          step();
        } catch (IOException e) {
          absences.forget();
          LOG.warn("Could not check the copies: {}", e.toString());
        }
        Thread.sleep(STEP_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void step() throws IOException {
    followDraining();
    if (System.nanoTime() - auditAtNanos >= 0) {
      unchecked.addAll(ledgers.list());
      auditAtNanos = System.nanoTime() + AUDIT_EVERY_NANOS;
      rebuiltWithout = Set.of();
    }
    Set<BookieId> up = census.bookiesUp();
    known.addAll(up);
    Set<BookieId> leaving = absences.tooLong(known.stream().filter(b -> !up.contains(b)).toList());
    leaving = new HashSet<>(leaving);
    for (Member member : membership.get().all()) {
      if (member.draining()) {
        leaving.add(LocalBookie.id(member.address()));
      }
    }
    if (System.nanoTime() - retryAtNanos >= 0) {
      boolean done = unchecked.isEmpty() || refill();
      if (!leaving.equals(rebuiltWithout) && (leaving.isEmpty() || rebuild(up, leaving))) {
        rebuiltWithout = leaving;
      }
      if (!done || !leaving.equals(rebuiltWithout)) {
        retryAtNanos = System.nanoTime() + RETRY_NANOS;
      }
    }
  }

  /** A draining bookie is read-only, so that no new ledger is placed on it. */
  private void followDraining() throws IOException {
    boolean asked = membership.get().get(node.id()).filter(Member::draining).isPresent();
    StateManager state = bookie.server().getBookie().getStateManager();
    if (asked && !state.isReadOnly()) {
      Ledgers.await(state.transitionToReadOnlyMode(true));
    } else if (!asked && draining) {
      Ledgers.await(state.transitionToWritableMode(true));
    }
    draining = asked;
  }

  /** Returns whether no ledger is left to check. */
  private boolean refill() throws IOException {
    List<LedgerMetadata> mine = census.describe(List.copyOf(unchecked));
    mine.removeIf(ledger -> !Census.bookiesOf(ledger).contains(self));
    unchecked.clear();
    mine.forEach(ledger -> unchecked.add(ledger.getLedgerId()));
    long copied = 0;
    for (LedgerMetadata ledger : mine) {
      known.addAll(Census.bookiesOf(ledger));
      try {
        Optional<LedgerMetadata> closed = closed(ledger);
        if (closed.isPresent()) {
          copied += refill(closed.get());
          unchecked.remove(ledger.getLedgerId());
        }
      } catch (IOException e) {
        LOG.warn("Could not refill ledger {}: {}", ledger.getLedgerId(), e.toString());
      }
    }
    if (copied > 0) {
      bookie.storage().flush();
      rebuiltWithout = Set.of();
    }
    if (copied > 0 || starting) {
      LOG.info("Checked {} ledgers, and copied {} missing entries", mine.size(), copied);
    }
    starting = false;
    return unchecked.isEmpty();
  }

  private long refill(LedgerMetadata ledger) throws IOException {
    long id = ledger.getLedgerId();
    List<Long> missing = new ArrayList<>();
    for (long entry = 0; entry <= ledger.getLastEntryId(); entry++) {
      long wanted = entry;
      if (ledger.getEnsembleAt(entry).contains(self)
          && !ZooKeepers.call(() -> bookie.storage().entryExists(id, wanted))) {
        missing.add(entry);
      }
    }
    if (!missing.isEmpty()) {
      if (bookie.server().getBookie().isReadOnly()) {
        throw new IOException("this bookie takes no entries now");
      }
      bookie
          .storage()
          .setMasterKey(
              id, ZooKeepers.call(() -> DigestManager.generateMasterKey(ledger.getPassword())));
      EntryCopier.Batch batch = copier.newBatch(id, ledger);
      for (int from = 0; from < missing.size(); from += COPY_AT_ONCE) {
        Ledgers.await(
            CompletableFuture.allOf(
                missing.subList(from, Math.min(missing.size(), from + COPY_AT_ONCE)).stream()
                    .map(batch::copyFromAvailable)
                    .toArray(CompletableFuture[]::new)));
      }
    }
    return missing.size();
  }

  /** Returns whether none of this bookie's ledgers counts on a leaving bookie any more. */
  private boolean rebuild(Set<BookieId> up, Set<BookieId> leaving) throws IOException {
    boolean done = true;
    int rebuilt = 0;
    for (LedgerMetadata ledger : census.describe(bookie.ledgers())) {
      Set<BookieId> holders = Census.bookiesOf(ledger);
      known.addAll(holders);
      Set<BookieId> replaced = new HashSet<>(holders);
      replaced.retainAll(leaving);
      if (replaced.isEmpty() || !holders.contains(self)) {
        continue;
      }
      done = false;
      if (inChargeOf(ledger, up)
          && up.stream().filter(b -> !leaving.contains(b)).count() >= NodeConfig.COPIES) {
        rebuilt += rebuild(ledger, replaced) ? 1 : 0;
      }
    }
    if (rebuilt > 0) {
      LOG.info("Rebuilt the copies of {} ledgers that were on {}", rebuilt, leaving);
    }
    return done;
  }

  /** The first of a ledger's bookies that is up. Ensembles are random, so the work is spread. */
  private boolean inChargeOf(LedgerMetadata ledger, Set<BookieId> up) {
    return ledger.getAllEnsembles().values().stream()
        .flatMap(List::stream)
        .filter(up::contains)
        .findFirst()
        .equals(Optional.of(self));
  }

  private boolean rebuild(LedgerMetadata ledger, Set<BookieId> replaced) {
    try {
      return closed(ledger).isPresent()
          && ZooKeepers.call(
              () -> {
                admin.recoverBookieData(
                    ledger.getLedgerId(),
                    replaced,
                    /* dryrun= */ false,
                    /* skipOpenLedgers= */ true);
                return true;
              });
    } catch (IOException e) {
      LOG.warn("Could not rebuild ledger {}: {}", ledger.getLedgerId(), e.toString());
      return false;
    }
  }

  /** Closes a stream's ledger where its znode says. An unfinished blob is left to its writer. */
  private Optional<LedgerMetadata> closed(LedgerMetadata ledger) throws IOException {
    long id = ledger.getLedgerId();
    if (ledger.isClosed() || !LedgerIds.isStream(id)) {
      return Optional.of(ledger).filter(LedgerMetadata::isClosed);
    }
    Optional<Streams.Stream> sealed = ledgers.streams().seal(id);
    if (sealed.isEmpty()) {
      return Optional.empty();
    }
    LedgerManager metadata = ledgers.client().getLedgerManager();
    Versioned<LedgerMetadata> open = Ledgers.await(metadata.readLedgerMetadata(id));
    if (open.getValue().isClosed()) {
      return Optional.of(open.getValue());
    }
    // Entries before the last ensemble were confirmed, even if they were never acknowledged.
    long entries =
        Math.max(sealed.get().position().entries(), open.getValue().getAllEnsembles().lastKey());
    LedgerMetadata closed =
        LedgerMetadataBuilder.from(open.getValue())
            .withClosedState()
            .withLastEntryId(entries - 1)
            .withLength(0)
            .build();
    return Optional.of(
        Ledgers.await(metadata.writeLedgerMetadata(id, closed, open.getVersion())).getValue());
  }
}
