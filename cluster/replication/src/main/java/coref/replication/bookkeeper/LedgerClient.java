package coref.replication.bookkeeper;

import static coref.config.NodeConfig.REPLICATION_FACTOR;
import static coref.replication.bookkeeper.naming.LedgerZnodes.BOOKIES;
import static coref.replication.bookkeeper.naming.LedgerZnodes.ROOT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.ThreeDisks;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.naming.BookieZones;
import coref.replication.bookkeeper.naming.Bookies;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import coref.replication.patches.BookieSecurity;
import coref.replication.patches.RenewingZooKeeper;
import coref.replication.patches.ZoneAwareEnsemblePolicy;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.BKException;
import org.apache.bookkeeper.client.api.DigestType;
import org.apache.bookkeeper.client.api.LedgerEntries;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.client.api.WriteAdvHandle;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.meta.LedgerLayout;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;

/**
 * A BookKeeper client. Every entry is fsynced on three bookies before it is confirmed.
 *
 * <p>No ledger is ever opened with BookKeeper's recovery, which ends a ledger where one bookie says
 * "no such entry", as a bookie with an old disk would. A stream's length is kept in ZooKeeper: see
 * {@link StreamPositions}.
 */
public final class LedgerClient implements AutoCloseable {
  /** What BookKeeper looks up its factory by. Existing clusters hold these values in ZooKeeper. */
  private static final LedgerLayout LAYOUT =
      new LedgerLayout("coref.cluster.bookkeeper.LedgerFolders$Factory", 1);

  /** Takes a ledger's entries in order. */
  public interface EntryConsumer {
    void accept(byte[] entry) throws IOException;
  }

  /** The layout is the one stored in ZooKeeper. The host is unused: we supply the session. */
  public static final String METADATA_URI = "zk+null://unused" + ROOT;

  private static final String EARLIER_HOLDERS = "held-by";
  private static final String MOVES_ARE_NOTED = "noted";
  private static final int DELETE_BATCH_SIZE = 128;
  private static final byte[] NO_PASSWORD = new byte[0];
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  static final int READ_BATCH_SIZE = 8;

  /** A request to ZooKeeper outlasts the loss of its leader. */
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(9);

  private final RenewingZooKeeper zooKeeper;
  private final BookKeeper client;
  private final ThreeDisks disks;

  private LedgerClient(RenewingZooKeeper zooKeeper, BookKeeper client, ThreeDisks disks) {
    this.disks = disks;
    this.zooKeeper = zooKeeper;
    this.client = client;
  }

  /** Fails within seconds if ZooKeeper is out of reach, and so do its calls later. */
  public static LedgerClient connect(NodeConfig node) throws IOException {
    return connect(node, ELECTION_TIMEOUT);
  }

  /** With requests to ZooKeeper repeated for this long. */
  public static LedgerClient connect(NodeConfig node, Duration timeout) throws IOException {
    ClientConfiguration settings = settings();
    lengthenTimeouts(settings, node.timeoutFactor());
    BookieSecurity.configure(settings, node);
    RenewingZooKeeper zooKeeper = new RenewingZooKeeper(node, timeout);
    try {
      return ZooKeeperClients.call(
          () -> {
            zooKeeper.connect();
            for (String path :
                List.of(
                    ROOT,
                    BOOKIES,
                    BOOKIES + "/readonly",
                    "/coref",
                    StreamPositions.ROOT,
                    LedgerInventory.REPAIRING_ZNODE,
                    UnreadableLedgerDetector.REPORTS)) {
              createIfAbsent(zooKeeper, path, new byte[0]);
            }
            for (String path : ZooKeeperPurgeTracker.ZNODES) {
              createIfAbsent(zooKeeper, path, new byte[0]);
            }
            createIfAbsent(zooKeeper, ROOT + "/LAYOUT", LAYOUT.serialize());
            return new LedgerClient(
                zooKeeper,
                BookKeeper.forConfig(settings).zk(zooKeeper).build(),
                new ThreeDisks(node));
          });
    } catch (IOException | RuntimeException e) {
      closeQuietly(zooKeeper);
      throw e;
    }
  }

  /** In a large cluster most bookies are asked seldom, and a first packet can be seconds late. */
  private static void lengthenTimeouts(ClientConfiguration settings, int factor) {
    settings.setClientConnectTimeoutMillis(settings.getClientConnectTimeoutMillis() * factor);
    settings.setTcpUserTimeoutMillis(settings.getTcpUserTimeoutMillis() * factor);
    settings.setReadEntryTimeout(settings.getReadEntryTimeout() * factor);
  }

  public static void createIfAbsent(ZooKeeper zooKeeper, String path, byte[] data)
      throws KeeperException, InterruptedException {
    try {
      if (zooKeeper.exists(path, false) == null) {
        zooKeeper.create(path, data, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
      }
    } catch (KeeperException.NodeExistsException e) {
      // Another node was quicker.
    }
  }

  public static ClientConfiguration settings() {
    ClientConfiguration settings = new ClientConfiguration();
    settings.setMetadataServiceUri(METADATA_URI);

    settings.setEnableBookieAddressTracking(false).setBookieAddressResolverEnabled(false);
    settings.setEnsemblePlacementPolicy(ZoneAwareEnsemblePolicy.class);
    settings.setNumIOThreads(1).setNumWorkerThreads(1);
    // A silent bookie is replaced after two to three seconds, and avoided for a while.
    settings.setAddEntryTimeout(2).setTimeoutMonitorIntervalSec(1);
    settings.setClientConnectTimeoutMillis(2_000).setReadEntryTimeout(5);
    // Otherwise a connection outlives a partition, and then stalls for as long again while TCP
    // backs off.
    settings.setTcpUserTimeoutMillis(3_000);
    settings.enableBookieHealthCheck().setBookieHealthCheckInterval(1, SECONDS);
    settings.setBookieErrorThresholdPerInterval(1).setBookieQuarantineTime(10, SECONDS);
    settings.setFirstSpeculativeReadTimeout(400).setMaxSpeculativeReadTimeout(1_000);
    settings.setReorderReadSequenceEnabled(true);
    return settings;
  }

  /** From now on, new and rebuilt copies are spread over the zones of these members. */
  public void spreadOverZones(MembershipCache membership) {
    AtomicReference<BookieZones> zones = new AtomicReference<>();
    membership.onChange(members -> zones.set(BookieZones.of(members.zones())));
    zones.compareAndSet(null, BookieZones.of(membership.get().zones()));
    policy().setZones(zones::get);
  }

  public ZoneAwareEnsemblePolicy policy() {
    return (ZoneAwareEnsemblePolicy) client.getClientCtx().getPlacementPolicy();
  }

  public CompletableFuture<WriteAdvHandle> create(long id) {
    return client
        .newCreateLedgerOp()
        .withEnsembleSize(REPLICATION_FACTOR)
        .withWriteQuorumSize(REPLICATION_FACTOR)
        .withAckQuorumSize(REPLICATION_FACTOR)
        .withDigestType(DigestType.CRC32C)
        .withPassword(NO_PASSWORD)
        .withCustomMetadata(Map.of(MOVES_ARE_NOTED, new byte[0]))
        .makeAdv()
        .withLedgerId(id)
        .execute();
  }

  /** Opens a ledger that the caller knows to be there, though this session's voter may lag. */
  public ReadHandle open(long id) throws IOException {
    LedgerZnodes.sync(zooKeeper);
    try {
      return await(
          client
              .newOpenLedgerOp()
              .withLedgerId(id)
              .withRecovery(false)
              .withDigestType(DigestType.CRC32C)
              .withPassword(NO_PASSWORD)
              .execute());
    } catch (IOException e) {
      UnreadableLedgerDetector.report(zooKeeper, id, 0);
      throw e;
    }
  }

  /** Reads entries that are known to be written, each from any bookie that has it intact. */
  public void read(ReadHandle ledger, long first, long end, EntryConsumer consumer)
      throws IOException {
    read(ledger, LongStream.range(first, end).toArray(), consumer);
  }

  /** The same for entries that need not be consecutive. */
  public void read(ReadHandle ledger, long[] entries, EntryConsumer consumer) throws IOException {
    Deque<CompletableFuture<byte[]>> reading = new ArrayDeque<>();
    int asked = 0;
    for (long entry : entries) {
      while (asked < entries.length && reading.size() < READ_BATCH_SIZE) {
        long next = entries[asked++];
        reading.add(ledger.readUnconfirmedAsync(next, next).thenApply(LedgerClient::bytesOfOnly));
      }
      consumer.accept(awaitOrReport(reading.remove(), ledger, entry));
    }
  }

  private static byte[] bytesOfOnly(LedgerEntries entries) {
    try (entries) {
      return entries.iterator().next().getEntryBytes();
    }
  }

  private byte[] awaitOrReport(CompletableFuture<byte[]> read, ReadHandle ledger, long entry)
      throws IOException {
    try {
      return await(read);
    } catch (IOException e) {
      UnreadableLedgerDetector.report(zooKeeper, ledger.getId(), entry);
      throw e;
    }
  }

  public List<Long> list() throws IOException {
    return LedgerZnodes.listAll(zooKeeper);
  }

  public List<Long> listStreams() throws IOException {
    return LedgerZnodes.list(zooKeeper, List.of(LedgerIds.STREAMS));
  }

  /** Reads whether a write is still there. */
  public interface ReadBack {
    boolean findsWrite() throws IOException;
  }

  /** Returns once all that ZooKeeper has committed is on {@linkplain ThreeDisks three disks}. */
  public void awaitThreeDisks() throws IOException {
    disks.await(zooKeeper);
  }

  /**
   * Returns once a committed write is on three disks. Waiting alone does not show that: two voters
   * may have lost their disks meanwhile, and the write with them.
   */
  public void confirmDurable(ReadBack readBack) throws IOException {
    confirmDurable(OptionalLong.empty(), readBack);
  }

  /** The same for a write that has {@linkplain ThreeDisks#barrier brought its barrier}. */
  public void confirmDurable(OptionalLong barrier, ReadBack readBack) throws IOException {
    disks.await(zooKeeper, barrier);
    if (!readBack.findsWrite()) {
      throw ThreeDisks.lost();
    }
  }

  void commitOnThreeDisks(Op write) throws IOException {
    try {
      disks.commit(zooKeeper, write);
    } catch (IOException e) {
      if (!(e.getCause() instanceof KeeperException.NodeExistsException)) {
        throw e;
      }
      // The session has repeated a request whose reply was lost, and has met its own witness.
      commitOnThreeDisks(write);
    }
  }

  /**
   * Skips those that are gone already. What has made them garbage must be on three disks first, or
   * else the loss of two would bring back a past that needs them.
   */
  public void delete(List<Long> ids) throws IOException {
    if (!ids.isEmpty()) {
      awaitThreeDisks();
    }
    for (List<Long> some : Lists.partition(ids, DELETE_BATCH_SIZE)) {
      for (var deleted :
          some.stream().map(id -> client.newDeleteLedgerOp().withLedgerId(id).execute()).toList()) {
        try {
          await(deleted);
        } catch (IOException e) {
          if (!isNoSuchLedger(e)) {
            throw e;
          }
        }
      }
    }
  }

  /** Closes a stream's ledger where its znode says. An unfinished blob is left to its writer. */
  public Optional<LedgerMetadata> closed(LedgerMetadata ledger) throws IOException {
    long id = ledger.getLedgerId();
    if (ledger.isClosed() || !LedgerIds.isStream(id)) {
      return Optional.of(ledger).filter(LedgerMetadata::isClosed);
    }
    Optional<StreamPositions.StreamState> sealed = streams().seal(id);
    if (sealed.isEmpty()) {
      return Optional.empty();
    }
    LedgerManager metadata = client.getLedgerManager();
    Versioned<LedgerMetadata> open = await(metadata.readLedgerMetadata(id));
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
        await(metadata.writeLedgerMetadata(id, closed, open.getVersion())).getValue());
  }

  /** Notes who holds a closed ledger now, before BookKeeper moves a copy. */
  public void rememberHolders(long id) throws IOException {
    changeEnsembles(id, (first, ensemble) -> ensemble);
  }

  /**
   * Those that held a ledger before a copy was moved. Each keeps its copy while the ledger lives.
   */
  static Set<BookieId> earlierHolders(LedgerMetadata ledger) {
    byte[] names = ledger.getCustomMetadata().get(EARLIER_HOLDERS);
    return names == null
        ? Set.of()
        : new String(names, UTF_8).lines().map(BookieId::parse).collect(toSet());
  }

  /** False for a ledger of version 0.1, which moved copies without a note. */
  static boolean namesAllHolders(LedgerMetadata ledger) {
    return ledger.getCustomMetadata().containsKey(MOVES_ARE_NOTED);
  }

  /**
   * Replaces each ensemble of a closed ledger, given its first entry, and notes its {@link
   * #earlierHolders}. It copies nothing.
   */
  public void changeEnsembles(long id, BiFunction<Long, List<BookieId>, List<BookieId>> change)
      throws IOException {
    LedgerManager metadata = client.getLedgerManager();
    Versioned<LedgerMetadata> now = await(metadata.readLedgerMetadata(id));
    Set<BookieId> holders = LedgerInventory.bookiesOf(now.getValue());
    holders.addAll(earlierHolders(now.getValue()));
    holders.remove(Bookies.NOWHERE);
    Map<String, byte[]> custom = new HashMap<>(now.getValue().getCustomMetadata());
    custom.put(
        EARLIER_HOLDERS,
        holders.stream().map(BookieId::getId).collect(joining("\n")).getBytes(UTF_8));
    LedgerMetadataBuilder next =
        LedgerMetadataBuilder.from(now.getValue()).withCustomMetadata(custom);
    now.getValue()
        .getAllEnsembles()
        .forEach(
            (first, ensemble) ->
                next.replaceEnsembleEntry(first, change.apply(first, List.copyOf(ensemble))));
    var unused = await(metadata.writeLedgerMetadata(id, next.build(), now.getVersion()));
  }

  static boolean isNoSuchLedger(IOException failure) {
    return failure.getCause() instanceof BKException cause
        && cause.getCode() == BKException.Code.NoSuchLedgerExistsOnMetadataServerException;
  }

  public StreamPositions streams() {
    return new StreamPositions(zooKeeper);
  }

  public BookKeeper client() {
    return client;
  }

  public ZooKeeper zooKeeper() {
    return zooKeeper;
  }

  public static <T> T await(Future<T> future) throws IOException {
    return await(future, TIMEOUT);
  }

  public static <T> T await(Future<T> future, Duration limit) throws IOException {
    try {
      return future.get(limit.toMillis(), MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException(e.getCause().getMessage(), e.getCause());
    } catch (TimeoutException e) {
      throw new IOException("The cluster's storage did not answer in time", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for the cluster's storage");
    }
  }

  @Override
  public void close() {
    closeQuietly(client);
    closeQuietly(zooKeeper);
  }

  private static void closeQuietly(AutoCloseable closeable) {
    try {
      closeable.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (Exception e) {
      // Nothing is lost: what was confirmed is on the bookies.
    }
  }
}
