package coref.cluster.storage;

import static coref.cluster.storage.StorageTestCluster.await;
import static coref.cluster.storage.StorageTestCluster.retry;
import static coref.cluster.storage.StorageTestCluster.signal;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Lists;
import coref.cluster.bookkeeper.LedgerClient;
import coref.cluster.bookkeeper.LedgerInventory;
import coref.cluster.bookkeeper.ZooKeeperPurgeTracker;
import coref.cluster.bookkeeper.naming.BookieZones;
import coref.cluster.bookkeeper.naming.Bookies;
import coref.cluster.bookkeeper.naming.LedgerIds;
import coref.cluster.bookkeeper.naming.LedgerZnodes;
import coref.cluster.config.NodeConfig;
import coref.cluster.patches.bookkeeper.BlobFiles;
import coref.cluster.zookeeper.MembershipCache;
import coref.cluster.zookeeper.ZooKeeperClients;
import coref.store.BlobStore;
import coref.store.DurableFiles;
import coref.store.log.Cut;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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

/** One blob on three of four bookies, whose files and metadata go wrong. Each test heals them. */
@Tag("slow")
class BookieFaultsTest {
  private static final byte[] CONTENT = {1, 2, 3};

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static StorageTestCluster fixture;
  private static ClusterStorage storage;
  private static LedgerClient ledgers;

  private long blob;
  private List<NodeConfig> holders;

  @BeforeAll
  static void startCluster() throws Exception {
    fixture = new StorageTestCluster(dir, 5);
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
  void writeABlob() throws Exception {
    awaitFullMargin();
    blob = retry(() -> storage.blobs().write(CONTENT, 1));
    holders = retry(this::holders);
  }

  @AfterEach
  void deleteIt() throws Exception {
    retry(
        () -> {
          storage.blobs().delete(blob);
          return null;
        });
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
                  delete(LedgerZnodes.znodeOf(blob))));
        });

    List<String> doubting = holders.stream().map(node -> node.address().toString()).toList();
    await("their doubt", () -> storage.health().refilling().containsAll(doubting));
    Thread.sleep(6_000); // For a second look.
    assertThat(holders).allMatch(this::hasTheBlob);

    commit(undo);
    await("the deletion", () -> holders.stream().noneMatch(this::hasTheBlob));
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
    String znode = LedgerZnodes.znodeOf(blob);
    byte[] metadata =
        retry(() -> ZooKeeperClients.call(() -> ledgers.zooKeeper().getData(znode, false, null)));
    NodeConfig node = holders.get(0);
    Path log = node.path("logs/bookie.log");
    List<Long> bookie = pause(List.of(node));
    int before = Files.readString(log).length();
    for (String name : List.of("journal", "ledgers", "blobs")) {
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
    assertThat(hasTheBlob(node)).isTrue();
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
    assertThat(retry(() -> storage.blobs().read(blob))).isEqualTo(CONTENT);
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
    for (NodeConfig node : holders()) {
      Files.delete(fileOn(node));
    }

    assertThatThrownBy(() -> storage.blobs().read(blob)).isInstanceOf(IOException.class);
    await(
        "three copies again",
        () -> {
          assertThat(storage.findUnreadable(Set.of(blob), Cut.EMPTY, Cut.EMPTY)).isEmpty();
          return holders().stream().allMatch(this::hasTheBlob);
        });
    assertThat(retry(() -> storage.blobs().read(blob))).isEqualTo(CONTENT);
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
          Versioned<LedgerMetadata> moved = metadata.readLedgerMetadata(blob).get();
          Map<String, byte[]> custom = new HashMap<>(moved.getValue().getCustomMetadata());
          custom.keySet().removeAll(Set.of("held-by", "noted"));
          LedgerMetadata old =
              LedgerMetadataBuilder.from(moved.getValue()).withCustomMetadata(custom).build();
          return metadata.writeLedgerMetadata(blob, old, moved.getVersion()).get();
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
      for (NodeConfig node : holders()) {
        Files.delete(fileOn(node));
      }

      assertThatThrownBy(() -> storage.blobs().read(blob)).isInstanceOf(IOException.class);
      await(
          "the loss", () -> !storage.findUnreadable(Set.of(blob), Cut.EMPTY, Cut.EMPTY).isEmpty());
      assertThat(
              retry(() -> storage.findUnreadable(Set.of(blob), Cut.EMPTY, Cut.EMPTY))
                  .get(0)
                  .downNodes())
          .contains(name);
      assertThatThrownBy(
              () -> storage.blobs().readSurvivors(blob, node -> false, (at, bytes) -> {}))
          .isInstanceOf(IOException.class);
    } finally {
      kill(bookie);
    }
  }

  @Test
  void damagedCopiesReachOnlyASalvageThatAsksForThemAndOnlyIfNoneIsSound() throws Exception {
    Files.write(fileOn(holders.get(0)), new byte[] {0, 2, 3});
    Files.write(fileOn(holders.get(1)), new byte[] {1, 0, 3});
    assertThat(retry(this::survivors)).containsExactly("sound [1, 2, 3]");

    // While they run, one may mend its copy from another's.
    await(
        "three damaged copies, which no reader gets",
        () -> {
          Files.write(fileOn(holders.get(0)), new byte[] {0, 2, 3});
          Files.write(fileOn(holders.get(1)), new byte[] {1, 0, 3});
          Files.write(fileOn(holders.get(2)), new byte[] {1, 2});
          return Set.copyOf(survivors()).equals(Set.of("[0, 2, 3]", "[1, 0, 3]", "[1, 2]"))
              && catchThrowable(() -> storage.blobs().read(blob)) instanceof IOException;
        });
  }

  @Test
  void aSalvageSeesThatADamagedCopyIsTooLongButASoundOneServes() throws Exception {
    await(
        "the sound copy",
        () -> writeCopies(new byte[] {1, 2, 3, 4, 5}).equals(Set.of("sound [1, 2, 3]")));
    await(
        "the damaged copies",
        () -> writeCopies(new byte[] {1, 0, 3, 4, 5}).equals(Set.of("[1, 0, 3, 0]")));
  }

  @Test
  void aSalvageSeesWhereADamagedCopyEndsAlthoughThatEntryIsSoundElsewhere() throws Exception {
    byte[] bytes = new byte[BlobFiles.ENTRY_BYTES + 3];
    Arrays.fill(bytes, BlobFiles.ENTRY_BYTES, bytes.length, (byte) 7);
    deleteIt();
    blob = retry(() -> storage.blobs().write(bytes, 1));
    holders = retry(this::holders);
    bytes[0] = 1;
    await(
        "the end of the short copy",
        () -> {
          Files.write(fileOn(holders.get(0)), bytes);
          Files.write(fileOn(holders.get(1)), bytes);
          Files.write(fileOn(holders.get(2)), Arrays.copyOf(bytes, bytes.length - 1));
          return survivors().containsAll(List.of("sound [7, 7, 7]", "[7, 7]"));
        });
  }

  private Set<String> writeCopies(byte[] bytes) throws IOException {
    for (var holder : holders) {
      Files.write(fileOn(holder), bytes);
    }
    return Set.copyOf(survivors());
  }

  private List<String> survivors() throws IOException {
    List<String> parts = new ArrayList<>();
    BlobStore.PartConsumer consumer =
        new BlobStore.PartConsumer() {
          @Override
          public void accept(long offset, byte[] bytes) {
            parts.add("sound " + Arrays.toString(bytes));
          }

          @Override
          public void acceptDamaged(String copy, long offset, byte[] bytes) {
            parts.add(Arrays.toString(Arrays.copyOf(bytes, Math.min(bytes.length, 9))));
          }
        };
    storage.blobs().readSurvivors(blob, node -> true, consumer);
    return parts;
  }

  /** It is the blob's first bookie, and no longer knows of the blob. */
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

    assertThat(holders()).doesNotContain(drained).allMatch(this::hasTheBlob);
  }

  @Test
  void noLedgerComesToNameABookieTwiceAndOneThatDoesIsRebuilt() throws Exception {
    LedgerMetadata ledger = metadata();
    List<BookieId> doubled =
        Stream.of(0, 1, 0).<BookieId>map(ledger.getEnsembleAt(0)::get).toList();
    assertThatThrownBy(() -> ledgers.changeEnsembles(blob, (first, ensemble) -> doubled))
        .isInstanceOf(IOException.class);

    byte[] ofAnOlderVersion =
        new LedgerMetadataSerDe()
            .serialize(LedgerMetadataBuilder.from(ledger).replaceEnsembleEntry(0, doubled).build());
    LedgerInventory inventory = new LedgerInventory(ledgers);
    Set<BookieId> up = inventory.bookiesUp();
    commit(List.of(Op.setData(LedgerZnodes.znodeOf(blob), ofAnOlderVersion, -1)));
    assertThat(inventory.count(up, new BookieZones(Map.of())).underReplicated()).isPositive();
    kill(pause(List.of(holders.get(0)))); // Or else its next audit finds it.
    await("three bookies", () -> Set.copyOf(holders()).size() == 3);
    assertThat(holders()).allMatch(this::hasTheBlob);
  }

  /** Few ledgers of many ensembles fill a heap as those of a large cluster do. */
  @Test
  void aBookieStartsWithMoreMetadataThanItsHeapHolds() throws Exception {
    LedgerMetadataBuilder large = LedgerMetadataBuilder.from(metadata());
    List<BookieId> elsewhere = Stream.of("a:9", "b:9", "c:9").map(BookieId::parse).toList();
    large.replaceEnsembleEntry(0, elsewhere);
    LongStream.range(1, 100).forEach(first -> large.newEnsembleEntry(first, elsewhere));
    byte[] bytes = new LedgerMetadataSerDe().serialize(large.build());
    long first = LedgerIds.newBlob(2, 0) & ~0xffffffL;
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

  private interface Fault {
    void strike() throws Exception;
  }

  /** Until the blob has moved. */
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
    return new LedgerInventory(ledgers).describe(List.of(blob)).get(0);
  }

  private List<NodeConfig> holders() throws IOException {
    List<NodeConfig> nodes = fixture.cluster.nodes();
    return metadata().getEnsembleAt(0).stream()
        .flatMap(bookie -> nodes.stream().filter(it -> Bookies.id(it.address()).equals(bookie)))
        .toList();
  }

  private Path fileOn(NodeConfig node) {
    return BlobFiles.folder(node).resolve(Long.toString(blob));
  }

  private boolean hasTheBlob(NodeConfig node) {
    return Files.exists(fileOn(node));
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
