package coref.replication.bookkeeper;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import coref.config.NodeAddress;
import coref.config.NodePort;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.naming.BookieZones;
import coref.replication.bookkeeper.naming.Bookies;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import coref.replication.bookkeeper.naming.LedgerZnodes.LedgerConsumer;
import coref.rpc.Survey;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.api.BKException.Code;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.discover.RegistrationClient;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;

/** Which bookies there are, and which ledgers they should hold, as ZooKeeper has it now. */
public final class LedgerInventory {
  static final String REPAIRING_ZNODE = "/coref/refilling";

  private final LedgerClient ledgers;

  public LedgerInventory(LedgerClient ledgers) {
    this.ledgers = ledgers;
  }

  /** How many ledgers count on this node for a copy. */
  public long countOn(NodeAddress node) throws IOException {
    LongAdder count = new LongAdder();
    forEachNeeded(
        ledgers.list(), ledger -> count.add(bookiesOf(ledger).contains(Bookies.id(node)) ? 1 : 0));
    return count.sum();
  }

  /** Whether each entry that this node should have is also on a bookie that is up and whole. */
  public boolean othersHaveAllOf(NodeAddress node) throws IOException {
    BookieId own = Bookies.id(node);
    Set<BookieId> whole = respondingBookies();
    repairingNodes(whole).forEach(other -> whole.remove(Bookies.id(other)));
    whole.remove(own);
    LongAdder atRisk = new LongAdder();
    forEachNeeded(
        ledgers.list(),
        ledger ->
            atRisk.add(
                ledger.getAllEnsembles().values().stream()
                    .filter(it -> it.contains(own) && Collections.disjoint(it, whole))
                    .count()));
    return !whole.isEmpty() && atRisk.sum() == 0;
  }

  /** The nodes of those bookies that have not yet checked that they lack nothing. */
  public List<NodeAddress> repairingNodes(Set<BookieId> bookies) throws IOException {
    return ZooKeeperClients.call(() -> ledgers.zooKeeper().getChildren(REPAIRING_ZNODE, false))
        .stream()
        .map(NodeAddress::parse)
        .filter(node -> bookies.contains(Bookies.id(node)))
        .toList();
  }

  /** The bookies that answer now. A dead one stays registered for some seconds. */
  public Set<BookieId> respondingBookies() throws IOException {
    Map<BookieId, Integer> codes = Survey.askAll(bookiesUp(), this::ping);
    return new HashSet<>(Maps.filterValues(codes, code -> code == Code.OK).keySet());
  }

  private CompletableFuture<Integer> ping(BookieId bookie) {
    CompletableFuture<Integer> answer = new CompletableFuture<>();
    ledgers
        .client()
        .getClientCtx()
        .getBookieClient()
        .getBookieInfo(
            bookie, /* requested= */ 0, (code, info, context) -> answer.complete(code), null);
    return answer;
  }

  public void setRepairing(NodeAddress node, boolean refilling) throws IOException {
    String znode = REPAIRING_ZNODE + "/" + node;
    ZooKeeperClients.call(
        () -> {
          if (refilling) {
            LedgerClient.createIfAbsent(ledgers.zooKeeper(), znode, new byte[0]);
          } else if (ledgers.zooKeeper().exists(znode, false) != null) {
            ledgers.zooKeeper().delete(znode, -1);
          }
          return null;
        });
  }

  /**
   * Numbers of the log's ledgers.
   *
   * @param underReplicated those that count on a bookie that is down, or twice on one
   * @param poorlySpread those with two copies in one zone, and none in another that is up
   */
  public record Counts(long underReplicated, long poorlySpread) {}

  public Counts count(Set<BookieId> up, BookieZones zones) throws IOException {
    Set<String> zonesUp = zones.zonesOf(up);
    LongAdder underReplicated = new LongAdder();
    LongAdder poorlySpread = new LongAdder();
    forEachNeeded(
        ledgers.listStreams(),
        ledger -> {
          if (!up.containsAll(bookiesOf(ledger)) || LedgerZnodes.namesABookieTwice(ledger)) {
            underReplicated.increment();
          }
          if (zones.poorlySpread(ledger, zonesUp).findAny().isPresent()) {
            poorlySpread.increment();
          }
        });
    return new Counts(underReplicated.sum(), poorlySpread.sum());
  }

  /** Whether this node's bookie takes new entries. */
  public boolean writable(NodeAddress node) throws IOException {
    return LedgerClient.await(writable()).contains(Bookies.id(node));
  }

  public CompletableFuture<Set<BookieId>> writable() {
    return registry().getWritableBookies().thenApply(Versioned::getValue);
  }

  public Set<BookieId> bookiesUp() throws IOException {
    Set<BookieId> up = new HashSet<>(LedgerClient.await(writable()));
    up.addAll(LedgerClient.await(registry().getReadOnlyBookies()).getValue());
    return up;
  }

  /** A view of {@link #bookiesUp} that may lag. The client watches them anyway, so it is free. */
  public Supplier<Set<BookieId>> watchBookiesUp() {
    Supplier<Set<BookieId>> writable = watchWritable();
    AtomicReference<Set<BookieId>> readOnly = new AtomicReference<>(Set.of());
    var unused = registry().watchReadOnlyBookies(now -> readOnly.set(Set.copyOf(now.getValue())));
    return () -> Sets.union(writable.get(), readOnly.get());
  }

  /** All but the empty ones, and unfinished blobs. */
  private void forEachNeeded(List<Long> ids, LedgerConsumer consumer) throws IOException {
    Set<Long> streams =
        ledgers.streams().all().stream()
            .filter(stream -> stream.position().entries() > 0)
            .map(StreamPositions.StreamState::id)
            .collect(Collectors.toSet());
    forEach(
        ids,
        ledger -> {
          if (LedgerIds.isStream(ledger.getLedgerId())
              ? streams.contains(ledger.getLedgerId())
              : ledger.isClosed() && ledger.getLastEntryId() >= 0) {
            consumer.accept(ledger);
          }
        });
  }

  /** The metadata of those that still exist, however many they are. */
  public void forEach(List<Long> ids, LedgerConsumer consumer) throws IOException {
    LedgerZnodes.forEach(ledgers.zooKeeper(), ids, consumer);
  }

  /** The same for a few. */
  public List<LedgerMetadata> describe(List<Long> ids) throws IOException {
    return LedgerZnodes.describe(ledgers.zooKeeper(), ids);
  }

  public static NodeAddress nodeOf(BookieId bookie) {
    String id = bookie.getId();
    int colon = id.lastIndexOf(':');
    int port = Integer.parseInt(id.substring(colon + 1));
    return new NodeAddress(id.substring(0, colon), port - NodePort.BOOKIE.offset());
  }

  public static Set<BookieId> bookiesOf(LedgerMetadata ledger) {
    Set<BookieId> bookies = new HashSet<>();
    ledger.getAllEnsembles().values().forEach(bookies::addAll);
    return bookies;
  }

  /** Like {@link #watchBookiesUp}, for those that take new entries. */
  public Supplier<Set<BookieId>> watchWritable() {
    AtomicReference<Set<BookieId>> writable = new AtomicReference<>(Set.of());
    var unused = registry().watchWritableBookies(now -> writable.set(Set.copyOf(now.getValue())));
    return writable::get;
  }

  private RegistrationClient registry() {
    return ledgers.client().getMetadataClientDriver().getRegistrationClient();
  }
}
