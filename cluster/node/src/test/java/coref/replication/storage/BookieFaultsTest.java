package coref.replication.storage;

import static coref.replication.storage.StorageTestCluster.await;
import static coref.replication.storage.StorageTestCluster.retry;
import static coref.replication.storage.StorageTestCluster.signal;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Lists;
import coref.common.DurableFiles;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.LedgerInventory;
import coref.replication.bookkeeper.ZooKeeperPurgeTracker;
import coref.replication.bookkeeper.naming.BookieZones;
import coref.replication.bookkeeper.naming.Bookies;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import coref.replication.patches.RawEntryReader;
import coref.store.Storage;
import coref.store.log.Cut;
import coref.store.log.Cut.StreamPosition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.meta.LedgerMetadataSerDe;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;
import org.apache.zookeeper.Op;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One stream on three of four bookies, whose files and metadata go wrong. Each test heals them. */
@Tag("slow")
class BookieFaultsTest {
  private static final byte[] CONTENT = {1, 2, 3};

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static StorageTestCluster fixture;
  private static ClusterStorage storage;
  private static LedgerClient ledgers;

  private long stream;
  private LedgerMetadata written;
  private List<NodeConfig> holders;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = StorageTestCluster.withReplicaLeader(dir, 5);
    fixture.up(4);
    storage = fixture.storage(0);
    ledgers = retry(() -> LedgerClient.connect(fixture.node(0)));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    ledgers.close();
    fixture.close();
  }

  @BeforeEach
  void writeAStream() throws Exception {
    awaitFullMargin();
    written = StorageTestCluster.writeStream(ledgers, CONTENT).getLedgerMetadata();
    stream = written.getLedgerId();
    retry(() -> ledgers.closed(written));
    holders = retry(this::holders);
  }

  @AfterEach
  void deleteIt() throws Exception {
    retry(
        () -> {
          ledgers.delete(List.of(stream));
          return null;
        });
  }

  /** A paused bookie's kernel still accepts connections. */
  @Test
  void aBookieThatAcceptsAndIsSilentIsHungUpOnBeforeAReadWouldTimeOut() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<Integer> outcome = new CompletableFuture<>();
      ledgers
          .client()
          .getClientCtx()
          .getBookieClient()
          .readLac(
              BookieId.parse("127.0.0.1:" + silent.getLocalPort()),
              stream,
              (code, ledger, lac, last, context) -> outcome.complete(code),
              null);

      assertThat(outcome.get()).isEqualTo(BKException.Code.BookieHandleNotAvailableException);
    }
  }

  /**
   * The tree is an older one to one bookie, a foreign one to the next, and has a gap for the last.
   */
  @Test
  void nothingIsDeletedOnTheWordOfATreeWithAnotherHistory() throws Exception {
    List<String> marks = marksOfHolders();
    List<Op> undo = new ArrayList<>();
    retry(
        () -> {
          String older = onlyChildOf(marks.get(0));
          String foreign = onlyChildOf(marks.get(1));
          undo.clear();
          undo.addAll(List.of(delete(marks.get(0) + "/0"), create(older)));
          undo.addAll(List.of(create(marks.get(1)), create(foreign), delete(marks.get(2) + "/0")));
          return commit(
              List.of(
                  delete(older),
                  create(marks.get(0) + "/0"),
                  delete(foreign),
                  delete(marks.get(1)),
                  create(marks.get(2) + "/0"),
                  delete(LedgerZnodes.znodeOf(stream))));
        });

    List<String> doubting = holders.stream().map(node -> node.address().toString()).toList();
    await("their doubt", () -> storage.health().refilling().containsAll(doubting));
    Thread.sleep(6_000); // For a second look.
    assertThat(holders).allMatch(this::hasTheStream);

    commit(undo);
    await("the deletion", () -> holders.stream().noneMatch(this::hasTheStream));
  }

  private List<String> marksOfHolders() throws Exception {
    List<String> marks = new ArrayList<>();
    for (NodeConfig node : holders) {
      Path file = Bookies.folder(node).resolve("mark");
      await("a mark", () -> Files.exists(file));
      marks.add("/coref/marks/" + Files.readString(file).split(" ", -1)[0]);
    }
    return marks;
  }

  /** It starts without its copy, while the tree does not say that it should have one. */
  @Test
  void aBookieChecksItsCopiesAgainWhenTheRightTreeIsBack() throws Exception {
    List<String> gaps = marksOfHolders().stream().map(mark -> mark + "/0").toList();
    String znode = LedgerZnodes.znodeOf(stream);
    byte[] metadata =
        retry(() -> ZooKeeperClients.call(() -> ledgers.zooKeeper().getData(znode, false, null)));
    NodeConfig node = holders.get(0);
    Path log = node.path("logs/bookie.log");
    List<Long> bookie = pause(List.of(node));
    int before = Files.readString(log).length();
    for (String name : List.of("journal", "ledgers")) {
      DurableFiles.deleteTree(Bookies.folder(node).resolve(name));
    }
    commit(
        Stream.concat(gaps.stream().map(BookieFaultsTest::create), Stream.of(delete(znode)))
            .toList());
    kill(bookie);
    await("its doubt", () -> Files.readString(log).indexOf("older than this bookie", before) > 0);
    Thread.sleep(2_000); // For its first audit.

    Op back = Op.create(znode, metadata, OPEN_ACL_UNSAFE, PERSISTENT);
    commit(Stream.concat(gaps.stream().map(BookieFaultsTest::delete), Stream.of(back)).toList());
    await("its check", () -> Files.readString(log).indexOf("has every entry", before) > 0);
    assertThat(hasTheStream(node)).isTrue();
  }

  /** One runs out of memory on a length in its journal, and the other cannot find its journal. */
  @Test
  void twoBookiesThatCannotLoadTheirFilesAreRefilled() throws Exception {
    List<Long> bookies = pause(holders.subList(0, 2));
    Files.write(
        Bookies.folder(holders.get(0)).resolve("journal/current/7ffffffffffffff.txn"),
        ByteBuffer.allocate(1024)
            .put(new byte[] {'B', 'K', 'L', 'G'})
            .putInt(6)
            .putInt(512, 1 << 30)
            .array());
    Files.writeString(
        Bookies.folder(holders.get(1)).resolve("ledgers/current/lastMark"),
        "a journal that is not there");
    kill(bookies);

    for (NodeConfig node : holders.subList(0, 2)) {
      await("a reset", () -> Files.readString(node.path("logs/bookie.log")).contains("go to"));
    }
    awaitFullMargin();
    assertThat(holders).noneMatch(it -> Files.exists(Bookies.folder(it).resolve("unloadable")));
    assertThat(retry(() -> read())).isEqualTo(CONTENT);
  }

  /** Its journal may be the one copy that outlasts two other disks. */
  @Test
  void aBookieThatIsKilledInEachStartKeepsItsJournal() throws Exception {
    NodeConfig node = holders.get(0);
    Path log = node.path("logs/bookie.log");
    List<Long> bookie = pause(List.of(node));
    int before = Files.readString(log).length();
    DurableFiles.replaceChecked(Bookies.folder(node).resolve("failed-starts"), "3\n");
    kill(bookie);

    await("its check", () -> Files.readString(log).indexOf("has every entry", before) > 0);
    assertThat(Files.readString(log).substring(before)).doesNotContain("cannot start");
  }

  @Test
  void aCopyThatHasMovedAwayIsFoundWhenTheOthersAreLost() throws Exception {
    drain(holders.get(0), () -> {});
    loseAllCopies();
    await(
        "three copies again",
        () -> {
          assertThat(unreadable()).isEmpty();
          return holders().stream().allMatch(this::hasTheStream);
        });
    assertThat(retry(() -> read())).isEqualTo(CONTENT);
  }

  @Test
  void aNodeThatIsDownIsNamedForACopyThatHasMovedAwayFromIt() throws Exception {
    drain(holders.get(0), () -> {});
    assertIsNamedOnceTheOtherCopiesAreLost(holders.get(0), holders.get(0).address().toString());
  }

  /** That version noted no holders, but each node for the purges. */
  @Test
  void alsoIfAnOlderVersionHasMovedIt() throws Exception {
    NodeConfig former = holders.get(0);
    new ZooKeeperPurgeTracker(() -> ledgers).confirm(former.id(), 0);
    drain(former, () -> {});
    LedgerManager metadata = ledgers.client().getLedgerManager();
    // A bookie may change the ledger between the read and the write.
    retry(
        () -> {
          Versioned<LedgerMetadata> moved = metadata.readLedgerMetadata(stream).get();
          Map<String, byte[]> custom = new HashMap<>(moved.getValue().getCustomMetadata());
          custom.keySet().removeAll(Set.of("held-by", "noted"));
          LedgerMetadata old =
              LedgerMetadataBuilder.from(moved.getValue()).withCustomMetadata(custom).build();
          return metadata.writeLedgerMetadata(stream, old, moved.getVersion()).get();
        });

    assertIsNamedOnceTheOtherCopiesAreLost(former, former.id());
  }

  private void assertIsNamedOnceTheOtherCopiesAreLost(NodeConfig former, String name)
      throws Exception {
    List<Long> bookie = pause(List.of(former));
    try {
      await(
          "it to be down",
          () -> !new LedgerInventory(ledgers).bookiesUp().contains(Bookies.id(former.address())));
      loseAllCopies();
      await("the loss", () -> !unreadable().isEmpty());
      assertThat(retry(() -> unreadable()).get(0).downNodes()).contains(name);
      assertThatThrownBy(() -> storage.log().readSurvivors(stream, 0, 1, List.of(), entry -> {}))
          .isInstanceOf(IOException.class);
    } finally {
      kill(bookie);
    }
  }

  /** It is the stream's first bookie, and no longer knows of the stream. */
  @Test
  void aDrainEndsAlthoughTheBookieHasLostItsFiles() throws Exception {
    NodeConfig drained = holders.get(0);
    List<Long> bookies = pause(holders);
    DurableFiles.deleteTree(Bookies.folder(drained));
    Path log = drained.path("logs/bookie.log");
    int before = Files.readString(log).length();
    drain(
        drained,
        () -> {
          kill(bookies.subList(0, 1));
          await(
              "the empty bookie to be read-only",
              () -> Files.readString(log).indexOf("takes no entries", before) > 0);
          for (long other : bookies.subList(1, 3)) {
            signal("CONT", other);
          }
        });

    assertThat(holders()).doesNotContain(drained).allMatch(this::hasTheStream);
  }

  @Test
  void noLedgerComesToNameABookieTwiceAndOneThatDoesIsRebuilt() throws Exception {
    LedgerMetadata ledger = metadata();
    List<BookieId> doubled =
        Stream.of(0, 1, 0).<BookieId>map(ledger.getEnsembleAt(0)::get).toList();
    assertThatThrownBy(() -> ledgers.changeEnsembles(stream, (first, ensemble) -> doubled))
        .isInstanceOf(IOException.class);

    byte[] ofAnOlderVersion =
        new LedgerMetadataSerDe()
            .serialize(LedgerMetadataBuilder.from(ledger).replaceEnsembleEntry(0, doubled).build());
    LedgerInventory inventory = new LedgerInventory(ledgers);
    Set<BookieId> up = inventory.bookiesUp();
    commit(List.of(Op.setData(LedgerZnodes.znodeOf(stream), ofAnOlderVersion, -1)));
    assertThat(inventory.count(up, new BookieZones(Map.of())).underReplicated()).isPositive();
    kill(pause(List.of(holders.get(0)))); // Or else its next audit finds it.
    await("three bookies", () -> Set.copyOf(holders()).size() == 3);
    assertThat(holders()).allMatch(this::hasTheStream);
  }

  /** Few ledgers of many ensembles fill a heap as those of a large cluster do. */
  @Test
  void aBookieStartsWithMoreMetadataThanItsHeapHolds() throws Exception {
    LedgerMetadataBuilder large = LedgerMetadataBuilder.from(metadata());
    List<BookieId> elsewhere = Stream.of("a:9", "b:9", "c:9").map(BookieId::parse).toList();
    large.replaceEnsembleEntry(0, elsewhere);
    LongStream.range(1, 100).forEach(first -> large.newEnsembleEntry(first, elsewhere));
    byte[] bytes = new LedgerMetadataSerDe().serialize(large.build());
    long first = LedgerIds.newStream() & ~0xffffffL;
    List<String> znodes =
        LongStream.range(first, first + 10_000).mapToObj(LedgerZnodes::znodeOf).toList();
    for (List<String> some : Lists.partition(znodes, 200)) {
      commit(some.stream().map(it -> Op.create(it, bytes, OPEN_ACL_UNSAFE, PERSISTENT)).toList());
    }
    try {
      Path log = holders.get(0).path("logs/bookie.log");
      int before = Files.readString(log).length();
      kill(pause(List.of(holders.get(0))));
      await("its check", () -> Files.readString(log).indexOf("has every entry", before) > 0);
    } finally {
      for (List<String> some : Lists.partition(znodes, 200)) {
        commit(some.stream().map(BookieFaultsTest::delete).toList());
      }
    }
  }

  @Test
  void aDrainCountsThoseThatItsViewDoesNotShowYet() throws Exception {
    try (MembershipCache first = new MembershipCache(fixture.curator(0));
        NodeDrain second = new NodeDrain(fixture.node(0), fixture.node(2).id())) {
      first.setDraining(fixture.node(1).id(), true);
      try {
        assertThatThrownBy(second::begin).hasMessageContaining("Only 2 other nodes");
      } finally {
        first.setDraining(fixture.node(1).id(), false);
        second.undo();
      }
    }
    awaitFullMargin();
  }

  @Test
  void aDrainSeesThatItsNodeHasJoinedAgainAndAnUnknownOneIsNotUndone() throws Exception {
    String id = fixture.node(2).id();
    try (MembershipCache members = new MembershipCache(fixture.curator(0))) {
      await("the members", () -> members.get().available().size() == 4);
      try (NodeDrain drain = new NodeDrain(fixture.node(0), id);
          NodeDrain mistyped = new NodeDrain(fixture.node(0), "nobody")) {
        assertThatThrownBy(mistyped::undo).hasMessageContaining("No node is called nobody");
        members.setDraining(id, true);
        await("the drain", () -> !drain.isCancelled());
        members.remove(members.get().get(id).orElseThrow());
        await("its return", drain::isCancelled);
      }
    }
    awaitFullMargin();
  }

  @Test
  void aNodeWhoseDrainHasEndedReturnsOutOfService() throws Exception {
    String id = fixture.node(2).id();
    try (MembershipCache members = new MembershipCache(fixture.curator(0))) {
      await("the members", () -> members.get().available().size() == 4);
      members.setDraining(id, true);
      members.markDrained(id);
      members.giveUp(members.get().get(id).orElseThrow());
      await(
          "its return",
          () -> {
            members.refreshNow();
            return members.get().get(id).isPresent();
          });
      assertThat(members.isInService(id)).isFalse();
      members.setDraining(id, false);
    }
    awaitFullMargin();
  }

  private interface Fault {
    void strike() throws Exception;
  }

  /** Until the stream has moved. */
  private void drain(NodeConfig node, Fault meanwhile) throws Exception {
    try (MembershipCache members = new MembershipCache(fixture.curator(0))) {
      await("the members", () -> members.get().get(node.id()).isPresent());
      members.setDraining(node.id(), true);
      meanwhile.strike();
      await("the move", () -> !holders().contains(node));
      members.setDraining(node.id(), false);
    }
    awaitFullMargin();
  }

  private static void awaitFullMargin() throws Exception {
    await(
        "the full margin",
        () -> {
          StorageHealth health = storage.health();
          return health.fullyReplicated()
              && health.bookies().size() == 4
              && health.voters().size() == 4;
        });
  }

  private static List<Long> pause(List<NodeConfig> nodes) throws Exception {
    List<Long> bookies = new ArrayList<>();
    for (NodeConfig node : nodes) {
      long pid = fixture.pid(fixture.cluster.nodes().indexOf(node), "bookie");
      signal("STOP", pid);
      bookies.add(pid);
    }
    return bookies;
  }

  private static void kill(List<Long> processes) throws Exception {
    for (long pid : processes) {
      signal("KILL", pid);
    }
  }

  private LedgerMetadata metadata() throws IOException {
    LedgerZnodes.sync(ledgers.zooKeeper());
    return new LedgerInventory(ledgers).describe(List.of(stream)).get(0);
  }

  private List<NodeConfig> holders() throws IOException {
    List<NodeConfig> nodes = fixture.cluster.nodes();
    return metadata().getEnsembleAt(0).stream()
        .flatMap(bookie -> nodes.stream().filter(it -> Bookies.id(it.address()).equals(bookie)))
        .toList();
  }

  private void loseAllCopies() throws Exception {
    List<NodeConfig> nodes = retry(this::holders);
    List<Long> bookies = pause(nodes);
    for (NodeConfig node : nodes) {
      DurableFiles.deleteTree(Bookies.folder(node).resolve("journal"));
      DurableFiles.deleteTree(Bookies.folder(node).resolve("ledgers"));
    }
    kill(bookies);
    List<BookieId> ids = nodes.stream().map(it -> Bookies.id(it.address())).toList();
    await("their return", () -> new LedgerInventory(ledgers).respondingBookies().containsAll(ids));
  }

  private List<Storage.UnreadableData> unreadable() throws IOException {
    Cut cut = new Cut(new TreeMap<>(Map.of(stream, new StreamPosition(1, 1))));
    return storage.findUnreadable(Set.of(), Cut.EMPTY, cut);
  }

  private byte[] read() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    ledgers.read(ledgers.open(stream), 0, 1, bytes::write);
    return bytes.toByteArray();
  }

  private boolean hasTheStream(NodeConfig node) {
    RawEntryReader entries = new RawEntryReader(ledgers.client(), written);
    return assertDoesNotThrow(
        () -> retry(() -> entries.read(Bookies.id(node.address()), 0).get().isPresent()));
  }

  private static String onlyChildOf(String znode) throws IOException {
    return znode
        + "/"
        + ZooKeeperClients.call(() -> ledgers.zooKeeper().getChildren(znode, false)).get(0);
  }

  private static Object commit(List<Op> ops) throws IOException {
    return ZooKeeperClients.call(() -> ledgers.zooKeeper().multi(ops));
  }

  private static Op create(String znode) {
    return Op.create(znode, new byte[0], OPEN_ACL_UNSAFE, PERSISTENT);
  }

  private static Op delete(String znode) {
    return Op.delete(znode, -1);
  }
}
