package coref.replication.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import coref.config.NodeConfig;
import coref.config.NodeIdentity;
import coref.config.NodePort;
import coref.coordination.zookeeper.ThreeDisks;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.dataflow.Sharding;
import coref.model.mentions.Mention;
import coref.replication.audit.AuditArchives;
import coref.replication.audit.AuditRecordFolders;
import coref.replication.audit.RecentAuditRecords;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.StreamPositions;
import coref.replication.bookkeeper.StreamPositions.StreamState;
import coref.replication.bookkeeper.ZooKeeperPurgeTracker;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import coref.replication.log.EntryAddress;
import coref.replication.log.PositionForwarder;
import coref.replication.log.PositionUpdate;
import coref.replication.log.PositionWriter;
import coref.replication.manifests.ManifestPageWriter;
import coref.replication.manifests.PageIndex;
import coref.replication.patches.BlobFiles;
import coref.replication.patches.RenewingZooKeeper;
import coref.replication.patches.TakeoverRegistrationManager;
import coref.rpc.EventLoop;
import coref.rpc.Scheduler;
import coref.rpc.tls.NodeTls;
import coref.store.AccessStore;
import coref.store.AccessStore.AuditRecord;
import coref.store.BlobStore;
import coref.store.Storage;
import coref.store.StorageContract;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.log.Precondition;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PurgeTracker;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.apache.bookkeeper.client.api.WriteAdvHandle;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.net.BookieId;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The storage of the smallest cluster, while nothing fails. */
@Tag("slow")
@Timeout(value = 10, unit = MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusterStorageTest extends StorageContract {
  @TempDir static Path dir;
  private static StorageTestCluster fixture;
  private static CuratorFramework curator;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new StorageTestCluster(dir, 600);
    fixture.up(3);
    var unused = fixture.leadingReplicas();
    curator = fixture.curator(0);
    curator.blockUntilConnected();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    fixture.close();
  }

  @Test
  void aBodyNotesTheHighestMarkFromBeforeItsAppend() throws Exception {
    IngestLog log = fixture.storage(0).log();
    Cut before = log.cut(Cut.EMPTY);
    try (EventLoop loop = new EventLoop();
        IngestLog.Appender gateway =
            fixture
                .storage(1)
                .streamAppender(
                    new PositionForwarder(Optional::empty, null, Scheduler.of(loop), 1));
        IngestLog.Appender salvage = log.appender()) {
      gateway.append(batch("before")).get();
      log.mark(7);
      gateway.append(batch("after")).get();
      log.mark(5);
      gateway.append(batch("later")).get();
      gateway.append(LogEntry.of(List.of(Mention.tombstone("erased"))).get(0)).get();
      salvage.append(batch("copied")).get();
    }
    List<String> noted = new ArrayList<>();
    for (var stream : log.cut(before).streams().entrySet()) {
      log.read(
          stream.getKey(),
          before.of(stream.getKey()).entries(),
          stream.getValue().entries(),
          entry -> entry.forEach(it -> noted.add(it.id() + " " + it.afterTicket()), event -> {}));
    }
    assertThat(noted)
        .containsExactlyInAnyOrder("before 0", "after 7", "later 7", "erased 0", "copied 0");
  }

  /** Each append adds the next while it is being admitted, so one always waits after a write. */
  @Test
  void groupsThatShareASlowPositionAreStoredOnceAndInOrderThoughTheStreamIsSealed()
      throws Exception {
    IngestLog log = fixture.storage(0).log();
    Cut before = log.cut(Cut.EMPTY);
    LazyLedgerClient ledgers = new LazyLedgerClient(fixture.node(1), curator);
    AtomicInteger positions = new AtomicInteger();
    Function<PositionUpdate, CompletableFuture<Boolean>> slowWriter =
        update -> {
          if (positions.incrementAndGet() == 2) {
            assertDoesNotThrow(() -> log.seal(Set.of(update.stream())));
          }
          return new CompletableFuture<Boolean>().completeOnTimeout(false, 500, MILLISECONDS);
        };
    List<CompletableFuture<EntryAddress>> stored = new CopyOnWriteArrayList<>();
    try (ledgers;
        LedgerAppender appender = new LedgerAppender(ledgers, slowWriter, true)) {
      appendChain(appender, 0, 12, stored);
      for (int i = 0; i < 12; i++) {
        int index = i;
        StorageTestCluster.await("the next append", () -> stored.size() > index);
        EntryAddress at = stored.get(i).get();
        List<String> ids = new ArrayList<>();
        log.read(
            at.stream(),
            at.entry(),
            at.entry() + 1,
            entry -> entry.forEach(it -> ids.add(it.id()), event -> {}));
        assertThat(ids).containsExactly("m" + i);
      }
    }
    assertThat(log.cut(before).mentionsSince(before)).isEqualTo(12);
  }

  private static void appendChain(
      LedgerAppender appender, int index, int end, List<CompletableFuture<EntryAddress>> stored) {
    AtomicBoolean isNew = new AtomicBoolean(true);
    Precondition addsNext =
        () -> {
          if (isNew.getAndSet(false) && index + 1 < end) {
            appendChain(appender, index + 1, end, stored);
          }
        };
    synchronized (stored) {
      stored.add(appender.store(batch("m" + index), addsNext));
    }
  }

  @Test
  void hundredsOfPositionsAreReadBackAndOneThatDiffersOrIsGoneShows() throws Exception {
    try (LedgerClient ledgers = LedgerClient.connect(fixture.node(0))) {
      StreamPositions positions = ledgers.streams();
      List<StreamState> streams =
          Stream.generate(() -> positions.create(LedgerIds.newStream()))
              .limit(300)
              .toList()
              .stream()
              .map(CompletableFuture::join)
              .toList();
      assertThat(positions.areAt(streams).get()).isTrue();
      List<Long> ids = streams.stream().map(StreamState::id).toList();
      ledgers.create(ids.get(0)).get().close();
      assertThat(LedgerZnodes.allExist(ledgers.zooKeeper(), ids.subList(0, 1))).isTrue();
      assertThat(LedgerZnodes.allExist(ledgers.zooKeeper(), ids)).isFalse();

      List<StreamState> moved = new ArrayList<>(streams);
      moved.set(299, new StreamState(ids.get(299), new Cut.StreamPosition(1, 1), false, 1));
      assertThat(positions.areAt(moved).get()).isFalse();
      ledgers.delete(ids.subList(0, 1));
      positions.delete(streams.subList(299, 300));
      assertThat(positions.areAt(streams).get()).isFalse();
      positions.delete(streams.subList(0, 299));
    }
  }

  /** As for a gateway that was paused during the one epoch whose cut had all of the stream. */
  @Test
  void aTrimmedStreamLeavesTheBacklogThoughTheFeedNeverPauses() throws Exception {
    IngestLog log = fixture.storage(0).log();
    LogEntry batch = LogEntry.of(List.of(Mention.tombstone("any"))).get(0);
    try (IngestLog.Appender appender = log.appender()) {
      appender.append(batch).get();
      log.seal(log.streams());
      appender.append(batch).get();
      log.trim(log.cut(Cut.EMPTY));
      StorageTestCluster.await(
          "an empty backlog",
          () -> {
            appender.append(batch).get();
            return appender.backlog(log.cut(Cut.EMPTY)) == 0;
          });
    }
  }

  @Test
  void aPositionCountsOnceWhetherItsWriterAnswersOrFailsOrComesLate() throws Exception {
    LogEntry batch = LogEntry.of(List.of(Mention.tombstone("any"))).get(0);
    List<PositionUpdate> offered = new CopyOnWriteArrayList<>();
    try (EventLoop loop = new EventLoop();
        ClusterStorage gateway = ClusterStorage.open(fixture.node(0), curator);
        ClusterStorage other = ClusterStorage.open(fixture.node(1), curator)) {
      IngestLog log = gateway.log();
      for (String fate : List.of("answered", "unanswered", "late")) {
        PositionWriter writer =
            new PositionWriter(
                updates ->
                    CompletableFuture.runAsync(
                        () -> {
                          offered.addAll(updates);
                          checkState(!fate.equals("late"));
                          assertDoesNotThrow(() -> other.recordPositions(updates));
                          checkState(fate.equals("answered"));
                        }),
                Scheduler.of(loop));
        PositionForwarder forwarder =
            new PositionForwarder(
                () -> Optional.of("other"),
                (to, request) -> completedFuture(request).thenComposeAsync(writer::answer, loop),
                Scheduler.of(loop),
                1);
        Cut before = log.cut(Cut.EMPTY);
        try (IngestLog.Appender appender = gateway.streamAppender(forwarder)) {
          appender.append(batch).get();
          assertThat(log.cut(before).mentionsSince(before)).as(fate).isEqualTo(1);
          appender.append(batch).get();
          log.seal(log.streams());
          assertThatThrownBy(() -> other.recordPositions(List.of(Iterables.getLast(offered))))
              .isInstanceOf(IOException.class);
          appender.append(batch).get();
          assertThat(log.cut(before).mentionsSince(before)).as(fate).isEqualTo(3);
        }
        log.seal(log.streams());
        log.trim(log.cut(before));
      }
    }
  }

  /** One message of ZooKeeper's takes 16 MB. Random fields keep these from being compressed. */
  @Test
  void manifestsOfAnySizeArePublishedAndOnlyTheNewestStayInZooKeeper() throws Exception {
    Random random = new Random(1);
    try (Storage storage = open();
        ClusterStorage reader = ClusterStorage.open(fixture.node(1), curator)) {
      Manifest before = storage.pointer().latest();
      List<Manifest> published = new ArrayList<>();
      for (int segments : List.of(600_000, 200_000, 200_000, 1)) {
        List<List<Segment>> stacks = new ArrayList<>(before.segments());
        stacks.set(0, Stream.generate(() -> randomSegment(random)).limit(segments).toList());
        long epoch = before.epoch() + published.size() + 1;
        published.add(
            new Manifest(epoch, 0, before.cut(), before.resolution(), stacks, EpochReport.NONE));
        storage.pointer().retireBefore(before.epoch() + 1);
        if (published.size() == 3) {
          assertThatALostArchiveIsNotPutInUse(storage.blobs(), published.get(2));
        }
        storage.pointer().publish(published.get(published.size() - 1));
      }
      assertThat(published.get(0).toBytes().length).isGreaterThan(16 << 20);
      assertThat(curator.getChildren().forPath(PageIndex.ROOT + "/" + published.get(0).epoch()))
          .isEmpty();
      assertThat(storage.pointer().manifestBlobs()).hasSize(1);
      for (Manifest manifest : published) {
        Manifest read = reader.pointer().at(manifest.epoch()).orElseThrow();
        assertThat(read.segments().equals(manifest.segments())).isTrue();
      }

      storage.pointer().retireBefore(published.get(3).epoch());
      assertThat(storage.pointer().manifestBlobs()).isEmpty();
    }
  }

  @Test
  void theEpochsOnBothSidesOfASplitAreReadFromTheirPages() throws Exception {
    Random random = new Random(3);
    try (Storage storage = open()) {
      EpochPointer pointer = storage.pointer();
      Manifest before = pointer.latest();
      Manifest next = before.withSegments(Collections.nCopies(100, List.of()));
      List<Manifest> published = new ArrayList<>();
      for (int i = 0; i < 5; i++) {
        List<List<Segment>> stacks = new ArrayList<>();
        for (int shard = 0; shard < next.sharding().shards(); shard++) {
          Sharding sharding = next.sharding();
          stacks.add(new ArrayList<>(next.segments().get(shard)));
          stacks
              .get(shard)
              .add(
                  randomSegment(random).forKeys(sharding.firstKey(shard), sharding.lastKey(shard)));
        }
        next = after(next).withSegments(stacks);
        next = i == 2 ? next.split() : next;
        pointer.publish(next);
        published.add(next);
      }

      EpochPointer reader = fixture.storage(1).pointer();
      for (Manifest manifest : published) {
        Manifest read = reader.at(manifest.epoch()).orElseThrow();
        int last = manifest.sharding().shards() - 1;
        assertThat(read.stacks().stack(last)).isEqualTo(manifest.segments().get(last));
        assertThat(read.segments()).isEqualTo(manifest.segments());
        assertThat(read.provenance()).isEqualTo(manifest.provenance());
      }
      pointer.publish(after(next).withSegments(before.segments()));
    }
  }

  @Test
  void aSmallEpochStoresLittleAndEveryRetainedOneKeepsItsChain() throws Exception {
    Random random = new Random(2);
    try (Storage storage = open()) {
      EpochPointer pointer = storage.pointer();
      Manifest before = pointer.latest();
      List<List<Segment>> stacks = new ArrayList<>();
      for (int shard = 0; shard < 130; shard++) {
        stacks.add(Stream.generate(() -> randomSegment(random)).limit(20).toList());
      }
      List<Manifest> published = new ArrayList<>();
      for (int i = 0; i < 150; i++) {
        stacks.set(random.nextInt(stacks.size()), List.of(randomSegment(random)));
        published.add(after(pointer.latest()).withSegments(stacks));
        pointer.publish(published.get(i));
      }
      for (Manifest manifest : published) {
        assertThatItStoresLittle(manifest, published.get(0).epoch());
      }

      Manifest held = published.get(70);
      pointer.retireBefore(published.get(145).epoch(), Set.of(held.epoch()));
      EpochPointer reader = fixture.storage(1).pointer();
      for (int retained : List.of(70, 149, 145, 146)) {
        Manifest manifest = published.get(retained);
        Manifest read = reader.at(manifest.epoch()).orElseThrow();
        assertThat(read.stacks().stack(129)).isEqualTo(manifest.segments().get(129));
        assertThat(read.segments()).isEqualTo(manifest.segments());
      }
      pointer.retireBefore(published.get(149).epoch());
      assertThat(curator.getChildren().forPath(PageIndex.ROOT)).hasSizeBetween(2, 64);

      Manifest next = after(pointer.latest());
      ErasureState purged =
          new ErasureState(1, 1, 1, 1, 1, next.epoch(), 0, false, 1, null, 0, List.of());
      pointer.publish(next.with(next.provenance().with(purged)));
      pointer.retireBefore(next.epoch());
      assertThat(curator.getChildren().forPath(PageIndex.ROOT)).hasSize(1);
      pointer.publish(after(next).withSegments(before.segments()));
    }
  }

  @Test
  void anArchiveOutlastsItsEpochWhileARetainedOneBuildsOnIt() throws Exception {
    Random random = new Random(3);
    try (Storage storage = open()) {
      EpochPointer pointer = storage.pointer();
      Manifest before = pointer.latest();
      List<Segment> large = Stream.generate(() -> randomSegment(random)).limit(600_000).toList();
      Manifest base = after(before).withSegments(List.of(large, List.of(), List.of()));
      Manifest built = after(base).withSegments(List.of(large, large.subList(0, 1), List.of()));
      pointer.publish(base);
      pointer.retireBefore(base.epoch());
      pointer.publish(built);
      for (int i = 0; i < 2; i++) {
        pointer.publish(after(pointer.latest()).withSegments(before.segments()));
      }
      pointer.retireBefore(built.epoch());

      assertThat(pointer.manifestBlobs()).hasSize(1);
      Manifest read = fixture.storage(1).pointer().at(built.epoch()).orElseThrow();
      assertThat(read.stacks().stack(1)).containsExactly(large.get(0));
      pointer.retireBefore(built.epoch() + 1);
      assertThat(pointer.manifestBlobs()).isEmpty();
    }
  }

  /** Each new blob is gone at once, as if two of three voters had lost their disks. */
  private void assertThatALostArchiveIsNotPutInUse(BlobStore blobs, Manifest next)
      throws Exception {
    InvocationHandler losing =
        (proxy, method, arguments) -> {
          Object result = method.invoke(blobs, arguments);
          if (method.getName().equals("write")) {
            blobs.delete((Long) result);
          }
          return result;
        };
    Class<?>[] type = {BlobStore.class};
    var lossy = (BlobStore) Proxy.newProxyInstance(type[0].getClassLoader(), type, losing);
    try (EpochPointerReader latest = new EpochPointerReader(fixture.node(0), blobs)) {
      var pointer = new ZooKeeperEpochPointer(curator, latest, lossy, Optional.of("/leader"), null);
      assertThatThrownBy(() -> pointer.publish(next)).isInstanceOf(DeposedException.class);
    }
  }

  @Test
  void aProvisionalTicketThatWasLostOutranksNothing() throws Exception {
    try (Storage storage = open()) {
      EpochPointer pointer = storage.pointer();
      storage.blobs().list(); // A client that is still connecting would outlive the cluster.
      long before = pointer.tickets().nextTicket();
      long ticket = pointer.tickets().nextProvisionalTicket();
      long later = pointer.tickets().nextProvisionalTicket();
      assertThat(pointer.tickets().placeOf(ticket)).isEqualTo(before + 1);

      curator.delete().forPath(EpochPointerState.TICKETS + "/" + ticket);
      assertThat(pointer.tickets().placeOf(ticket)).isZero();
      assertThat(pointer.tickets().placeOf(later)).isEqualTo(before + 2);
    }
  }

  /** Only its changes, but for a page whose turn it is, or if a far larger chain ends before it. */
  private static void assertThatItStoresLittle(Manifest manifest, long firstOfTest)
      throws Exception {
    ManifestPageWriter chains = new ManifestPageWriter(curator.getZookeeperClient().getZooKeeper());
    long epoch = manifest.epoch();
    boolean beginsChain = chains.firstOfChain(epoch) == epoch;
    String folder = PageIndex.ROOT + "/" + epoch;
    long stored = 0;
    for (String part : curator.getChildren().forPath(folder)) {
      int bytes = curator.checkExists().forPath(folder + "/" + part).getDataLength();
      int page = Integer.parseInt(part.substring(0, part.indexOf('_')));
      if (!beginsChain && (page + epoch) % 64 != 0) {
        assertThat(bytes).as("page %d of epoch %d", page, epoch).isLessThan(128);
      }
      stored += bytes;
    }
    assertThat(stored).isLessThan(manifest.toBytes().length * 21L / 20);
    if (beginsChain && epoch > firstOfTest) {
      long ended = chains.offsetOf(epoch) - chains.offsetOf(chains.firstOfChain(epoch - 1));
      assertThat(stored).as("a new chain at epoch %d", epoch).isLessThan(ended * 3 / 5);
      long segments = manifest.segments().stream().mapToLong(List::size).sum();
      assertThat(ended).as("the chain before epoch %d", epoch).isGreaterThan(64 * segments);
    }
  }

  private static Segment randomSegment(Random random) {
    long key = random.nextLong() >>> 2;
    return new Segment(
        TableFamily.RECORD, random.nextLong() >>> 2, 1, random.nextInt(), key, key + (key >>> 1));
  }

  @Override
  protected Storage open() throws Exception {
    ZooKeeperClients.ensure(curator, "/leader");
    ClusterStorage storage = ClusterStorage.open(fixture.node(0), curator);
    Storage led = storage.fencedBy("/leader");
    StorageTestCluster.retry(led.pointer()::latest);
    return new Storage() {
      @Override
      public IngestLog log() {
        return led.log();
      }

      @Override
      public BlobStore blobs() {
        return led.blobs();
      }

      @Override
      public EpochPointer pointer() {
        return led.pointer();
      }

      @Override
      public void close() {
        storage.close();
      }
    };
  }

  static Manifest after(Manifest base) {
    return new Manifest(
        base.epoch() + 1, 0, base.cut(), base.resolution(), base.segments(), base.report());
  }

  @Test
  void aChangeOfUsersIsStoredWithItsAuditRecordOrNotAtAll() throws Exception {
    AccessStore here = fixture.storage(0).access();
    AccessStore there = fixture.storage(1).access();
    assertThatALostTableIsNotTakenForTheNextOfItsVersion(here, there);
    long end = auditTrail(here).size();
    assertThat(StorageTestCluster.retry(there::readUsers).version()).isEqualTo(-1);
    for (int version = -1; version < 3; version++) {
      byte[] table = {(byte) version};
      AccessStore.Versioned base = here.readUsers();
      assertThat(here.replaceUsers(base, table, table)).isTrue();
      assertThat(there.replaceUsers(base, new byte[9], new byte[9])).isFalse();
      assertThat(there.readUsers().bytes()).isEqualTo(table);
      assertThat(there.readUsers().version()).isEqualTo(version + 1);
    }
    assertThat(auditTrail(there).stream().skip(end))
        .containsExactly(new byte[] {-1}, new byte[] {0}, new byte[] {1}, new byte[] {2});
    assertThatAChangeToALargeTableWritesLittle(here, there);
  }

  private static void assertThatALostTableIsNotTakenForTheNextOfItsVersion(
      AccessStore here, AccessStore there) throws Exception {
    for (byte change = 0; change < 3; change++) {
      byte[] table = {change};
      assertThat(here.replaceUsers(StorageTestCluster.retry(here::readUsers), table, table))
          .isTrue();
      if (change == 2) {
        assertThat(there.replaceUsers(new AccessStore.Versioned(0, new byte[] {1}), table, table))
            .isFalse();
      }
      assertThat(StorageTestCluster.retry(there::readUsers).bytes()).isEqualTo(table);
      curator.transaction().forOperations(curator.transactionOp().check().forPath("/coref"));
      curator.delete().deletingChildrenIfNeeded().forPath("/coref/users");
      here.awaitDurable(); // Voters that have lost their disks would load their registers anew.
    }
  }

  private static void assertThatAChangeToALargeTableWritesLittle(
      AccessStore here, AccessStore there) throws Exception {
    byte[] large = new byte[2 << 20];
    new Random(1).nextBytes(large);
    byte[] changed = Bytes.concat(new byte[] {7}, large);
    changed[1 << 20]++;
    List<byte[]> tables = List.of(large, changed, new byte[] {1});
    long[] written = new long[tables.size()];
    for (int i = 0; i < tables.size(); i++) {
      AccessStore writer = i % 2 == 0 ? here : there;
      assertThat(writer.replaceUsers(writer.readUsers(), tables.get(i), new byte[1])).isTrue();
      assertThat((i % 2 == 0 ? there : here).readUsers().bytes()).isEqualTo(tables.get(i));
      written[i] = bytesOfLastChange("/coref/users");
    }
    assertThat(written[1]).isLessThan(150_000);
    assertThat(curator.getChildren().forPath("/coref/users"))
        .as("a stamp, and one chunk")
        .hasSize(2);
  }

  private static long bytesOfLastChange(String path) throws Exception {
    curator
        .transaction()
        .forOperations(curator.transactionOp().check().forPath(path)); // Catches up.
    Stat parent = curator.checkExists().forPath(path);
    long bytes = parent.getDataLength();
    for (String child : curator.getChildren().forPath(path)) {
      Stat stat = curator.checkExists().forPath(path + "/" + child);
      bytes += stat.getMzxid() == parent.getMzxid() ? stat.getDataLength() : 0;
    }
    return bytes;
  }

  @Test
  void theAuditTrailIsWholeWhileSeveralNodesMoveItsOldRecordsToBlobs() throws Exception {
    ClusterAccessStore store = (ClusterAccessStore) fixture.storage(0).access();
    List<byte[]> expected = auditTrail(store);
    for (int i = 0; i < 300; i++) {
      byte[] bytes = new byte[16 << 10];
      new Random(i).nextBytes(bytes);
      store.appendAudit(bytes);
      expected.add(bytes);
    }
    List<FutureTask<Boolean>> rivals = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      rivals.add(new FutureTask<>(((ClusterAccessStore) fixture.storage(node).access())::archive));
      new Thread(rivals.get(node)).start();
    }
    assertThat(auditTrail(store)).containsExactlyElementsOf(expected);
    for (FutureTask<Boolean> rival : rivals) {
      rival.get();
    }
    StorageTestCluster.await("the last full archive", () -> !store.archive());

    assertThat(auditFolders().numbers(0)).hasSizeLessThan(128);
    assertThat(auditTrail(fixture.storage(2).access())).containsExactlyElementsOf(expected);
  }

  @Test
  void recordsThatAreAppendedTogetherShareATransactionAndKeepTheirOrder() throws Exception {
    AccessStore store = fixture.storage(0).access();
    List<byte[]> records = List.of(new byte[] {1}, new byte[] {2}, new byte[] {3});
    long first = StorageTestCluster.retry(store::auditEnd);
    store.appendAllToAudit(records);

    List<AuditRecord> stored = fixture.storage(1).access().readAudit(first);
    assertThat(stored).map(AuditRecord::bytes).containsExactlyElementsOf(records);
    LedgerZnodes.sync(curator.getZookeeperClient().getZooKeeper());
    Stat one = curator.checkExists().forPath(auditFolders().znode(stored.get(0).number()));
    Stat other = curator.checkExists().forPath(auditFolders().znode(stored.get(2).number()));
    assertThat(one.getCzxid()).isEqualTo(other.getCzxid());
  }

  @Test
  void auditRecordsGoOnInANewFolderBeforeTheCounterEndsAndStayInOrder() throws Exception {
    curator.create().forPath("/folders-test");
    AuditRecordFolders folders = new AuditRecordFolders(curator, "/folders-test", 5);
    List<Long> appended = new ArrayList<>();
    for (int round = 0; round < 6; round++) {
      List<FutureTask<Long>> writers = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        writers.add(
            new FutureTask<>(() -> folders.append(List.of(new byte[1]), List.of()).number()));
        new Thread(writers.get(i)).start();
      }
      List<Long> numbers = new ArrayList<>();
      for (FutureTask<Long> writer : writers) {
        numbers.add(writer.get());
      }
      Collections.sort(numbers);
      assertThat(folders.numbers(0)).isEqualTo(numbers);
      assertThat(folders.count()).isEqualTo(8);
      for (long number : numbers) {
        curator.delete().forPath(folders.znode(number));
      }
      appended.addAll(numbers);
    }

    assertThat(appended).isSorted().doesNotHaveDuplicates();
    assertThat(appended.get(appended.size() - 1) >> 31).isGreaterThanOrEqualTo(3);
    assertThat(appended).allMatch(number -> number % (1L << 31) < 5 + 8);
  }

  @Test
  void theAuditTrailIsReadAndArchivedAcrossTwoFolders() throws Exception {
    ClusterAccessStore store = (ClusterAccessStore) fixture.storage(0).access();
    store.appendAudit(new byte[] {1});
    List<byte[]> expected = auditTrail(store);
    new AuditRecordFolders(curator, RecentAuditRecords.RECORDS, 1)
        .append(List.of(new byte[] {2}), List.of());
    expected.add(new byte[] {2});
    assertThat(auditTrail(store)).containsExactlyElementsOf(expected);
    for (int i = 0; i < 5; i++) {
      store.appendAudit(new byte[500_000]);
      expected.add(new byte[500_000]);
    }
    StorageTestCluster.await("the last full archive", () -> !store.archive());

    assertThat(store.auditEnd()).isGreaterThan(Integer.MAX_VALUE);
    assertThat(auditTrail(fixture.storage(1).access())).containsExactlyElementsOf(expected);
  }

  @Test
  void aLostArchiveIsReplacedByAnEntryThatSaysSo() throws Exception {
    ClusterStorage storage = fixture.storage(0);
    ClusterAccessStore access = (ClusterAccessStore) storage.access();
    for (int i = 0; i < 5; i++) {
      access.appendAudit(new byte[500_000]);
    }
    StorageTestCluster.await("an archive", () -> !access.archive() && !access.archives().isEmpty());
    long lost = access.archives().get(0);
    storage.blobs().delete(lost);
    assertThatThrownBy(() -> auditTrail(access)).hasMessageContaining("cannot be read");

    access.salvageArchive(lost, List.of());

    assertThat(access.archives()).doesNotContain(lost);
    assertThat(auditTrail(access)).anyMatch(it -> new String(it, UTF_8).contains("entries_lost"));
  }

  @Test
  void theAuditTrailRefusesRecordsWhileTooManyWaitInZooKeeperAndThenRecovers() throws Exception {
    AccessStore store = fixture.storage(0).access();
    int before = auditTrail(store).size();
    String next =
        auditFolders().znode(auditFolders().append(List.of(new byte[1]), List.of()).number());
    Op create =
        Op.create(
            next.substring(0, next.lastIndexOf('/') + 1),
            new byte[1],
            ZooDefs.Ids.OPEN_ACL_UNSAFE,
            CreateMode.PERSISTENT_SEQUENTIAL);
    curator
        .getZookeeperClient()
        .getZooKeeper()
        .multi(Collections.nCopies(AuditArchives.MAX_ZNODES, create));

    assertThatThrownBy(() -> store.appendAudit(new byte[1])).hasMessageContaining("three bookies");
    StorageTestCluster.retry(
        () -> {
          store.appendAudit(new byte[1]);
          return null;
        });
    assertThat(auditTrail(store)).hasSize(before + AuditArchives.MAX_ZNODES + 2);
  }

  private static AuditRecordFolders auditFolders() {
    return new AuditRecordFolders(
        curator, RecentAuditRecords.RECORDS, AuditRecordFolders.RECORDS_PER_FOLDER);
  }

  @Test
  void aRecordIsStoredOnceThoughItsConnectionBreaks() throws Exception {
    CuratorFramework curator = fixture.curator(0);
    StorageTestCluster.retry(
        () -> {
          ZooKeeperClients.ensure(curator, ThreeDisks.BARRIER);
          ZooKeeperClients.ensure(curator, "/once-test");
          return null;
        });
    AuditRecordFolders folders =
        new AuditRecordFolders(curator, "/once-test", AuditRecordFolders.RECORDS_PER_FOLDER);
    List<Long> appended = new CopyOnWriteArrayList<>();
    repeatWhileBreaking(
        curator.getZookeeperClient().getZooKeeper(),
        () -> {
          long first = folders.append(List.of(new byte[1], new byte[1]), List.of()).number();
          return appended.addAll(List.of(first, first + 1));
        });

    assertThat(folders.numbers(0)).isEqualTo(appended);
  }

  @Test
  void anErasureIsCountedThoughItsConnectionBreaks() throws Exception {
    try (LedgerClient ledgers = LedgerClient.connect(fixture.node(0))) {
      ZooKeeperPurgeTracker tracker = new ZooKeeperPurgeTracker(() -> ledgers);
      long before = tracker.erasureRequests();
      Field session = RenewingZooKeeper.class.getDeclaredField("session");
      session.setAccessible(true);
      int calls =
          repeatWhileBreaking(
              (ZooKeeper) session.get(ledgers.zooKeeper()),
              () -> {
                tracker.countErasureRequests(1);
                return null;
              });

      assertThat(tracker.erasureRequests()).isGreaterThanOrEqualTo(before + calls);
    }
  }

  /** Breaks the session's connection again and again. No call may fail. Returns their number. */
  private static int repeatWhileBreaking(ZooKeeper session, Callable<?> call) throws Exception {
    AtomicInteger calls = new AtomicInteger();
    AtomicBoolean over = new AtomicBoolean();
    FutureTask<Void> caller =
        new FutureTask<>(
            () -> {
              for (; !over.get(); calls.incrementAndGet()) {
                call.call();
              }
              return null;
            });
    new Thread(caller).start();
    for (int breaks = 0; breaks < 12 && !caller.isDone(); breaks++) {
      int before = calls.get();
      StorageTestCluster.await("calls", () -> caller.isDone() || calls.get() > before + 2);
      session.getTestable().closeSocket();
    }
    over.set(true);
    caller.get();
    return calls.get();
  }

  private static List<byte[]> auditTrail(AccessStore store) throws IOException {
    List<byte[]> all = new ArrayList<>();
    for (List<AuditRecord> some = store.readAudit(0);
        !some.isEmpty();
        some = store.readAudit(some.get(some.size() - 1).number() + 1)) {
      some.forEach(it -> all.add(it.bytes()));
    }
    return all;
  }

  @Test
  void thePiecesOfAnAbortedRestoreLeaveZooKeeperAndTheArchives() throws Exception {
    ClusterAccessStore trail = (ClusterAccessStore) fixture.storage(0).access();
    long first = StorageTestCluster.retry(trail::auditEnd);
    trail.appendAudit("own".getBytes(UTF_8));
    for (int index = 0; index < 140; index++) {
      trail.appendAudit(new AccessStore.AuditRecord.Piece(1, 2, index).with("x".repeat(20_000)));
    }
    var unused = trail.archive();
    long end = trail.auditEnd();

    StorageTestCluster.retry(
        () -> {
          trail.dropPiecesBefore(end);
          return null;
        });

    List<String> left = new ArrayList<>();
    for (long from = first; from < end; ) {
      List<AccessStore.AuditRecord> some = trail.readAudit(from);
      some.forEach(it -> left.add(new String(it.bytes(), UTF_8)));
      from = some.get(some.size() - 1).number() + 1;
    }
    assertThat(trail.archives()).isNotEmpty();
    assertThat(left).hasSize(141).startsWith("own").noneMatch(it -> it.contains("x"));
  }

  @Test
  void aDeposedLeaderCanNeitherPublishNorRetire() throws Exception {
    ZooKeeperClients.ensure(curator, "/deposed");
    EpochPointer pointer = fixture.storage(1).fencedBy("/deposed").pointer();
    pointer.publish(after(StorageTestCluster.retry(pointer::latest)));
    Manifest last = pointer.latest();

    curator.delete().forPath("/deposed");

    assertThatThrownBy(() -> pointer.publish(after(last))).isInstanceOf(DeposedException.class);
    assertThatThrownBy(() -> pointer.retireBefore(last.epoch()))
        .isInstanceOf(DeposedException.class);
    assertThat(pointer.latest()).isEqualTo(last);
  }

  @Test
  void aDeposedLeaderCannotChangeTheStateOfTheBackups() throws Exception {
    ZooKeeperClients.ensure(curator, "/former");
    var requests = fixture.storage(1).fencedBy("/former").pointer().requests();
    byte[] state = "{}".getBytes(UTF_8);
    assertThat(StorageTestCluster.retry(() -> requests.replaceBackups(requests.backups(), state)))
        .isTrue();

    curator.delete().forPath("/former");

    assertThatThrownBy(() -> requests.replaceBackups(state, new byte[0]))
        .isInstanceOf(IOException.class);
    assertThat(requests.backups()).isEqualTo(state);
  }

  @Test
  void noLeaseOutlivesThePublishingOfTheNextEpoch() throws Exception {
    EpochPointer publisher = fixture.leading(fixture.storage(0)).pointer();
    EpochPointer reader = fixture.storage(2).pointer();
    long target = publisher.latest().epoch() + 6;
    AtomicLong published = new AtomicLong();
    FutureTask<Void> reading =
        new FutureTask<>(
            () -> {
              for (long floor = 0; floor < target; Thread.sleep(1)) {
                floor = published.get();
                assertThat(StorageTestCluster.retry(reader::latest).epoch())
                    .isGreaterThanOrEqualTo(floor);
              }
              return null;
            });
    new Thread(reading).start();
    for (Manifest next = publisher.latest(); next.epoch() < target; ) {
      next = after(next);
      publisher.publish(next);
      published.set(next.epoch());
      Thread.sleep(50); // For the reader to see this epoch.
    }
    reading.get();
  }

  @Test
  void aBookieDropsAndThenRefusesTheBlobsOfAPurgedEpoch() throws Exception {
    try (Storage storage = open()) {
      long late = storage.blobs().write(new byte[1], 0);
      long kept = storage.blobs().write(new byte[] {7}, 1);
      PurgeTracker tracker = storage.pointer().purges();
      // Other tests count requests in the same cluster.
      ErasureState purged =
          ErasureState.NONE
              .afterEpoch(1, tracker.erasureRequests(), 0, 0)
              .afterPurge(
                  new ErasureState.PurgeProgress(1, 0, 0, ErasureState.PurgePhase.COPYING, 1, 1),
                  1);
      Path cache = Files.createDirectories(fixture.node(0).segments());
      Path ofAnAbortedRestore =
          Files.createFile(cache.resolve(LedgerIds.blob(9_000, 0) + "-1.segment"));

      tracker.markCollected(purged);
      while (tracker.pending(purged).erasures() > 0) {
        Thread.sleep(100);
      }

      assertThat(BlobFiles.folder(fixture.node(0)).resolve(Long.toString(late))).doesNotExist();
      assertThat(storage.blobs().read(kept)).containsExactly(7);
      assertThat(ofAnAbortedRestore).doesNotExist();

      assertThatThrownBy(() -> storage.blobs().write(new byte[1], 0))
          .isInstanceOf(IOException.class);
    }
    // The first entry of a stream that was deleted while its gateway was paused.
    try (LedgerClient ledgers = LedgerClient.connect(fixture.node(0))) {
      WriteAdvHandle late = ledgers.create(LedgerIds.newStream()).get();
      ledgers.delete(List.of(late.getId()));
      assertThatThrownBy(late.writeAsync(0, new byte[1])::get)
          .isInstanceOf(ExecutionException.class);
    }
  }

  @Test
  void theLayoutNamesTheClassThatExistingClustersName() throws Exception {
    assertThat(new String(curator.getData().forPath("/ledgers/LAYOUT"), US_ASCII))
        .contains("coref.cluster.bookkeeper.LedgerFolders$Factory:1");
  }

  /** BookKeeper would wait for the first session to expire, and then give up. */
  @Test
  void aBookieRegistersInPlaceOfItsEarlierSessionWhichChoseItsVoter() throws Exception {
    ServerConfiguration settings = new ServerConfiguration();
    settings.setMetadataServiceUri("zk+null://unused/registry");
    ZooKeeperClients.ensure(curator, "/registry/available");
    try (RenewingZooKeeper first =
            new RenewingZooKeeper(fixture.node(0), StorageTestCluster.TIMEOUT);
        RenewingZooKeeper second =
            new RenewingZooKeeper(fixture.node(0), StorageTestCluster.TIMEOUT)) {
      for (RenewingZooKeeper session : List.of(first, second)) {
        session.connect();
        StorageTestCluster.await("a session of our own making", session::usesOwnSession);
        new TakeoverRegistrationManager(settings, session)
            .registerBookie(BookieId.parse("host:1"), false, BookieServiceInfo.EMPTY);
      }
      assertThat(second.exists("/registry/available/host:1", false).getEphemeralOwner())
          .isEqualTo(second.getSessionId());
    }
  }

  @Test
  void eachNodeLeadsAProcessGroupThatHoldsItsChildren() throws Exception {
    long supervisor = fixture.status(1).pid();
    for (long pid : List.of(supervisor, fixture.pid(1, "voter"), fixture.pid(1, "bookie"))) {
      String stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
      assertThat(stat.split(" ", -1)[4]).isEqualTo(Long.toString(supervisor));
    }
  }

  @Test
  void aStrangerCanUseNeitherZooKeeperNorABookie() throws Exception {
    try (LedgerClient ledgers =
        StorageTestCluster.retry(() -> LedgerClient.connect(fixture.node(0)))) {
      long stream =
          StorageTestCluster.writeStream(ledgers, LedgerIngestLog.encode(batch("confidential")))
              .getId();
      assertThat(StockClientMain.attempts(fixture.node(0), stream, StockClientMain.Password.RIGHT))
          .containsExactly("zookeeper admits", "bookie admits");
      for (var password : EnumSet.complementOf(EnumSet.of(StockClientMain.Password.RIGHT))) {
        assertThat(StockClientMain.attempts(fixture.node(0), stream, password))
            .containsExactly("zookeeper refuses", "bookie refuses");
      }
    }
  }

  @Test
  void statusPortsAndFourLetterWordsTellAStrangerNothing() throws Exception {
    SSLContext tls = SSLContext.getInstance("TLS");
    NodeTls node = NodeTls.of(fixture.node(0)).orElseThrow();
    // Even with the certificate, without which a voter does not finish the handshake.
    tls.init(node.keyManagers().getKeyManagers(), node.trustManagers().getTrustManagers(), null);
    for (NodePort port :
        List.of(NodePort.VOTER_CLIENT, NodePort.VOTER_STATUS, NodePort.SUPERVISOR)) {
      try (Socket socket = tls.getSocketFactory().createSocket()) {
        socket.connect(fixture.node(0).address().socket(port));
        socket.getOutputStream().write("srvr".getBytes(US_ASCII));
        assertThat(socket.getInputStream().readAllBytes()).as("%s", port).isEmpty();
      }
    }
  }

  @Test
  void noOtherAccountCanEnterANodesFolders() throws IOException {
    for (String name : List.of("bookie", "voter", "logs", "tmp")) {
      assertThat(Files.getPosixFilePermissions(fixture.node(0).path(name)))
          .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }
  }

  @Test
  void noFileOfANodeHoldsAPassword() throws IOException {
    NodeConfig node = fixture.node(0);
    String secret = Files.readString(Path.of(node.secretFile())).strip();
    try (Stream<Path> logs = Files.list(node.path("logs"))) {
      for (Path file : Stream.concat(logs, Stream.of(node.path("node.json"))).toList()) {
        assertThat(Files.readString(file))
            .doesNotContain(secret, node.secret().derive("sasl-7/" + NodeIdentity.clusterOf(node)));
      }
    }
  }
}
