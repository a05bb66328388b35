package coref.replication.replicas;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import coref.common.DurableFiles;
import coref.config.NodeAddress;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.replicas.coordinator.LostFileFinder;
import coref.replication.replicas.transfer.ReplicaReader;
import coref.replication.replicas.transfer.ReplicaWriter;
import coref.replication.replicas.transfer.UnpublishedCopies;
import coref.store.BlobStore;
import coref.store.DiskReserve;
import coref.store.Storage;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.ErasureState.PurgePhase;
import coref.store.snapshot.ErasureState.PurgeProgress;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Single faults in a {@link ReplicaSimulation}, for what its invariant does not cover. */
final class ReplicaScenariosTest {
  private static final int BYTES = 2 * ReplicaPeer.CHUNK_BYTES + 1;

  @TempDir Path folder;
  private ReplicaSimulation cluster;
  private List<SimulatedNode> owners;
  private Segment segment;
  private BlobFile file;
  private LostFileFinder finder;

  @BeforeEach
  void publishOneSegment() throws IOException {
    cluster = new ReplicaSimulation(folder, 1, ReplicaSimulation.PlantedBug.NONE);
    owners = cluster.nodes.subList(0, 3);
    cluster.planFor(owners);
    segment = cluster.writeSegment(cluster.leader, 1, 0, BYTES);
    file = BlobFile.of(segment);
    cluster.publish(cluster.leader, List.of(segment));
    cluster.settle();
    cluster.allowLosses();
    finder = new LostFileFinder(cluster.leader.coordinator, cluster.network, Set.of());
  }

  @Test
  void copiesThatAreAllDamagedInDifferentPlacesMendEachOther() throws IOException {
    for (int i = 0; i < 3; i++) {
      owners.get(i).rot(file.id(), i * 400_000);
    }
    cluster.settle();
    assertThat(intactCopies()).isEqualTo(owners);
  }

  @Test
  void soDoTheLastTwo() throws IOException {
    owners.get(0).rot(file.id(), 0);
    owners.get(0).rot(file.id(), 900_000);
    owners.get(1).rot(file.id(), 500_000);
    owners.get(2).restore(SimulatedNode.Image.EMPTY);
    cluster.settle();
    assertThat(intactCopies()).isEqualTo(owners);
  }

  /** Each bookie has the entries from when it joined the ledger until it was replaced. */
  @Test
  void soDoThePartsOfALedgerWhoseBookiesWereReplacedWhileItWasWritten() throws IOException {
    byte[] whole = Files.readAllBytes(owners.get(0).pathOf(file.id()));
    int[] starts = {0, 256 << 10, 768 << 10, BYTES};
    for (int node = 0; node < 6; node++) {
      byte[] part = Arrays.copyOf(whole, starts[node / 2 + 1]);
      Arrays.fill(part, 0, starts[node / 2], (byte) 0);
      Files.write(cluster.nodes.get(node).pathOf(file.id()), part);
    }
    cluster.settle();

    assertThat(intactCopies()).isEqualTo(owners);
  }

  @Test
  void aReaderPassesOverADamagedCopyAndGetsItRepaired() throws IOException {
    owners.get(0).rot(file.id(), 7);
    owners.get(1).reachable = false;
    Path target = folder.resolve("fetched");

    new ReplicaReader(cluster.network).fetch(file, addresses(owners), target);
    assertThat(file.isAt(target)).isTrue();
    cluster.passes(cluster.leader, 1);
    assertThat(intactCopies()).isEqualTo(owners);
  }

  @Test
  void theOwnersOfOneHalfRepairASharedFileFromThoseOfTheOther() throws IOException {
    long key = SimulatedTree.SHARDING.firstKey(1);
    List<SimulatedNode> others = cluster.nodes.subList(3, 6);
    cluster.planOwners(List.of(addresses(owners), addresses(others), addresses(others)));
    cluster.publish(cluster.leader, List.of(segment, segment.forKeys(key, key)));
    cluster.settle();
    assertThat(intactCopies()).isEqualTo(cluster.nodes);

    for (SimulatedNode owner : owners) {
      owner.restore(SimulatedNode.Image.EMPTY);
    }
    cluster.settle();
    assertThat(intactCopies()).isEqualTo(cluster.nodes);

    cluster.publish(cluster.leader, List.of(segment.forKeys(key, key)));
    cluster.settle();
    assertThat(intactCopies()).as("while the epoch before is retained").isEqualTo(cluster.nodes);
    cluster.publish(cluster.leader, List.of(segment.forKeys(key, key)));
    cluster.settle();
    assertThat(intactCopies()).isEqualTo(others);
  }

  @Test
  void aRelayAsksTheOwnersOnlyOnce() throws IOException {
    NodeAddress relay = cluster.nodes.get(5).address;
    for (String name : List.of("first", "second")) {
      Path target = folder.resolve(name);
      assertThat(
              new ReplicaReader(cluster.network)
                  .fetchThrough(relay, file, addresses(owners), target))
          .isTrue();
      assertThat(file.isAt(target)).isTrue();
      owners.forEach(node -> node.reachable = false);
    }
  }

  @Test
  void theLastDamagedCopyIsKeptThroughAMoveAndIsListedAsLost() throws IOException {
    owners.get(0).rot(file.id(), 7);
    owners.get(1).restore(SimulatedNode.Image.EMPTY);
    owners.get(2).reachable = false;
    cluster.planFor(cluster.nodes.subList(3, 6));
    cluster.passes(cluster.leader, 4);

    assertThat(owners.get(0).held()).containsExactly(file.id());
    assertThat(lost())
        .containsExactly(new Storage.UnreadableData(file.id(), false, List.of("host2:1")));

    cluster.settle();
    assertThat(lost()).isEmpty();
    assertThat(intactCopies()).isEqualTo(cluster.nodes.subList(3, 6));
  }

  @Test
  void aFileIsListedAsLostAlsoWhenNoOwnerCanReportIt() throws IOException {
    owners.forEach(node -> node.reachable = false);
    cluster.round(cluster.leader);
    assertThatThrownBy(this::lost)
        .as("they may only be restarting")
        .hasMessageContaining("does not answer");

    cluster.passes(cluster.leader, 1);
    assertThat(lost()).singleElement().satisfies(it -> assertThat(it.downNodes()).hasSize(3));
  }

  @Test
  void nothingIsListedAsLostWhileARunningNodeCannotBeAsked() throws IOException {
    owners.forEach(node -> node.reachable = false);
    cluster.passes(cluster.leader, 3);

    Set<NodeAddress> disks = Set.copyOf(addresses(cluster.nodes));
    Set<NodeAddress> running = Set.of(owners.get(1).address);
    assertThatThrownBy(() -> finder.find(Set.of(file.id()), cluster.tree.plan, disks, running))
        .hasMessage("The node host1:1 does not answer");
  }

  @Test
  void aNodeWarnsForAsLongAsItCountsAsFull() throws IOException {
    SimulatedNode crowded = overflowAnOwner();

    crowded.maxFiles = 2;
    cluster.planFor(cluster.nodes.subList(1, 4));
    cluster.round(cluster.leader);
    assertThat(cluster.leader.coordinator.fullNodes()).containsOnlyKeys(crowded.address);
    assertThat(crowded.replica.summary().problems()).singleElement().asString().contains("an hour");

    cluster.passes(cluster.leader, 2);
    assertThat(cluster.leader.coordinator.fullNodes()).isEmpty();
    assertThat(crowded.replica.summary().problems()).isEmpty();
  }

  @Test
  void noShardLeavesAFullNodeUntilAnotherHasRoomForAllOfIt() throws IOException {
    cluster.nodes.subList(3, 6).forEach(node -> node.full = true);
    owners.get(0).maxFiles = 1;
    cluster.nodes.get(5).full = false;
    cluster.planOwners(
        List.of(addresses(owners), addresses(cluster.nodes.subList(3, 6)), addresses(owners)));
    cluster.publish(
        cluster.leader,
        List.of(
            segment,
            cluster.writeSegment(cluster.leader, 2, 0, 1),
            cluster.writeSegment(cluster.leader, 2, 1, BYTES),
            cluster.writeSegment(cluster.leader, 2, 2, 1)));
    cluster.nodes.get(5).spareBytes = BYTES / 2;
    cluster.passes(cluster.leader, 3);
    NodeAddress crowded = owners.get(0).address;
    assertThat(cluster.leader.coordinator.fullNodes())
        .containsEntry(crowded, Set.of())
        .containsKey(cluster.nodes.get(5).address);

    cluster.nodes.get(5).spareBytes = Long.MAX_VALUE;
    cluster.passes(cluster.leader, 1);
    cluster.nodes.get(5).spareBytes = BYTES * 3 / 2;
    cluster.passes(cluster.leader, 1);
    assertThat(cluster.leader.coordinator.fullNodes()).containsEntry(crowded, Set.of(0));

    cluster.nodes.get(5).spareBytes = 3 * BYTES;
    cluster.passes(cluster.leader, 1);
    assertThat(cluster.leader.coordinator.fullNodes()).containsEntry(crowded, Set.of(0, 2));
  }

  @Test
  void aNodeThatIsGivenRoomForAllItsShardsIsNoLongerFull() throws IOException {
    SimulatedNode crowded = overflowAnOwner();

    crowded.maxFiles = 100;
    cluster.passes(cluster.leader, 1);
    crowded.replica.reconcile();
    cluster.round(cluster.leader);
    assertThat(cluster.leader.coordinator.fullNodes()).isEmpty();
  }

  @Test
  void theFirstListHasEveryLostFileThoughOnlyOneWasReported() throws IOException {
    Segment unreported = cluster.writeSegment(cluster.leader, 2, 0, 9);
    Segment surviving = cluster.writeSegment(cluster.leader, 2, 0, 9);
    cluster.publish(cluster.leader, List.of(segment, unreported, surviving));
    cluster.settle();
    cluster.allowLosses();
    for (SimulatedNode owner : owners) {
      Files.delete(owner.pathOf(file.id()));
    }
    cluster.passes(cluster.leader, 2);
    for (SimulatedNode owner : owners) {
      Files.writeString(owner.pathOf(unreported.blob()), "cut");
    }
    for (SimulatedNode owner : owners.subList(0, 2)) {
      Files.delete(owner.pathOf(surviving.blob()));
    }
    owners.get(2).restart();

    Set<Long> needed = Set.of(file.id(), unreported.blob(), surviving.blob());
    assertThat(
            finder.find(needed, cluster.tree.plan, Set.copyOf(addresses(cluster.nodes)), Set.of()))
        .extracting(Storage.UnreadableData::id)
        .containsExactlyInAnyOrder(file.id(), unreported.blob());
  }

  @Test
  void aLostFileStaysListedWhileItsOwnersRestartAndAnotherDistributorTakesOver()
      throws IOException {
    for (SimulatedNode owner : owners) {
      owner.restore(SimulatedNode.Image.EMPTY);
    }
    cluster.passes(cluster.leader, 2);
    assertThat(lost()).hasSize(1);

    for (SimulatedNode owner : owners) {
      owner.restart();
    }
    cluster.round(cluster.leader);
    assertThat(finder.hasSuspects()).isTrue();
    assertThat(lost()).hasSize(1);

    cluster.takeOver();
    finder = new LostFileFinder(cluster.leader.coordinator, cluster.network, Set.of(file.id()));
    assertThatThrownBy(this::lost).hasMessageContaining("yet to be read");
    cluster.updateCatalogue(cluster.leader);
    cluster.round(cluster.leader);
    assertThat(lost()).hasSize(1);
  }

  @Test
  void aLargeEpochSlowsTheFilesThatOnlyMoveAndNoRepair() throws IOException {
    cluster.leader.coordinator.setEpochIsLarge(true);
    SimulatedNode first = cluster.nodes.get(3);
    List<SimulatedNode> planned = List.of(first, owners.get(1), owners.get(2));
    List<Segment> segments = new ArrayList<>(List.of(segment));
    moveTo(planned);
    cluster.reconcile(first);
    assertThat(first.held()).as("before its first rest").contains(file.id());

    moveTo(owners);
    segments.add(cluster.writeSegment(cluster.leader, 2, 0, 9));
    segments.add(cluster.writeSegment(cluster.leader, 2, 0, 9));
    cluster.publish(cluster.leader, segments);
    long moving = segments.get(1).blob();
    long repaired = segments.get(2).blob();
    cluster.allowLosses();
    Files.delete(owners.get(0).pathOf(repaired));
    moveTo(planned);
    cluster.reconcile(first);
    cluster.round(cluster.leader);
    assertThat(first.held()).contains(repaired).doesNotContain(moving);
    assertThat(isFetching(first)).isTrue();

    cluster.now += Duration.ofSeconds(1).toNanos();
    cluster.reconcile(first);
    cluster.round(cluster.leader);
    assertThat(first.held()).contains(moving);
    assertThat(isFetching(first)).isFalse();
  }

  @Test
  void aNodeCountsAsFetchingUntilItHasAnsweredThePlanOrFallsSilent() throws IOException {
    SimulatedNode taker = cluster.nodes.get(3);
    assertThat(isFetching(taker)).isFalse();

    cluster.planFor(List.of(taker, owners.get(1), owners.get(2)));
    assertThat(isFetching(taker)).isTrue();

    taker.reachable = false;
    cluster.round(cluster.leader);
    assertThat(isFetching(taker)).isFalse();
  }

  @Test
  void aPurgeProlongsTheLoanOfTheThirdCopyAfterItsRefitToo() {
    Manifest plain = cluster.tree.manifest();
    assertThat(cluster.leader.coordinator.mayBeRewriting()).isFalse();

    for (PurgePhase phase : PurgePhase.values()) {
      ErasureState purging = ErasureState.NONE.with(new PurgeProgress(1, 0, 0, phase, 0, 0), 0);
      cluster.leader.coordinator.update(
          plain.with(plain.provenance().with(purging)), cluster.tree.retained(), -1);
      assertThat(cluster.leader.coordinator.mayBeRewriting()).isTrue();
    }
  }

  /** The second round tells the nodes of the former owners, which the first has found. */
  private void moveTo(List<SimulatedNode> planned) throws IOException {
    cluster.planFor(planned);
    cluster.updateCatalogue(cluster.leader);
    cluster.round(cluster.leader);
    cluster.round(cluster.leader);
  }

  private boolean isFetching(SimulatedNode node) {
    return cluster.leader.coordinator.isFetching(node.address, cluster.leader.plan);
  }

  @Test
  void anEmptiedNodeHasNotCaughtUpBeforeItHasTheNewestEpoch() throws IOException {
    cluster.publish(
        cluster.leader, List.of(segment, cluster.writeSegment(cluster.leader, 2, 0, 1)));
    SimulatedNode emptied = owners.get(0);
    cluster.allowLosses();
    emptied.restore(SimulatedNode.Image.EMPTY);

    cluster.round(cluster.leader);
    cluster.reconcile(emptied);
    assertThat(emptied.held()).hasSize(1);
    assertThat(emptied.replica.hasCaughtUp()).isFalse();

    cluster.passes(cluster.leader, 1);
    assertThat(emptied.replica.hasCaughtUp()).isTrue();
  }

  @Test
  void aFileOfAnOlderSnapshotCountsAsLackingUntilItsFormerOwnersHaveHadTimeToReportIt()
      throws IOException {
    cluster.publish(cluster.leader, List.of());
    cluster.planFor(cluster.nodes.subList(3, 6));
    cluster.passes(cluster.leader, 1);
    SimulatedNode owner = cluster.nodes.get(3);
    assertThat(owner.held()).isEmpty();
    assertThat(owner.replica.summary().lacking()).isOne();

    owners.forEach(node -> node.reachable = false);
    cluster.passes(cluster.leader, 4);
    assertThat(owner.replica.summary().lacking()).as("once nobody has it").isZero();
  }

  @Test
  void anEpochsNewFilesGetTheirCopiesBackBeforeItIsPublishedOrElseItFails() throws IOException {
    List<List<Segment>> next = List.of(List.of(cluster.writeSegment(cluster.leader, 2, 0, 9)));
    file = BlobFile.of(next.get(0).get(0));
    cluster.allowLosses();
    for (SimulatedNode owner : owners.subList(0, 2)) {
      owner.restore(SimulatedNode.Image.EMPTY);
    }
    unpublishedCopies().complete(next, 1, Duration.ZERO);
    assertThat(intactCopies()).isEqualTo(owners);

    owners.get(0).reachable = false;
    unpublishedCopies().complete(next, 1, Duration.ZERO);
    assertThat(intactCopies()).as("with an owner that is only silent").isEqualTo(owners);

    for (SimulatedNode owner : owners) {
      owner.restore(SimulatedNode.Image.EMPTY);
    }
    assertThatThrownBy(() -> unpublishedCopies().complete(next, 1, Duration.ZERO))
        .isInstanceOf(BlobStore.UnreadableBlobException.class);
  }

  @Test
  void aNewFileThatWasDamagedBeforeThePublishIsNoCopy() throws IOException {
    List<List<Segment>> next = List.of(List.of(cluster.writeSegment(cluster.leader, 2, 0, 9)));
    file = BlobFile.of(next.get(0).get(0));
    cluster.allowLosses();
    Files.writeString(owners.get(0).pathOf(file.id()), "cut");
    owners.get(1).restart();

    unpublishedCopies().complete(next, 1, Duration.ZERO);

    assertThat(intactCopies()).hasSize(3);
  }

  @Test
  void aFolderThatIsGoneCountsForNothing() throws IOException {
    SimulatedNode owner = owners.get(0);
    DurableFiles.deleteTree(owner.files);

    assertThatThrownBy(owner.replica::reconcile).isInstanceOf(IOException.class);

    assertThat(owner.replica.summary().planVersion()).isNegative();
    assertThat(owner.replica.summary().problems()).singleElement().asString().contains("blobs");
  }

  @Test
  void aFolderCountsOnlyAfterARecentPass() throws IOException {
    SimulatedNode owner = owners.get(0);
    cluster.now += SECONDS.toNanos(31);
    cluster.round(cluster.leader);
    assertThat(owner.replica.summary().planVersion()).isNegative();

    cluster.reconcile(owner);
    assertThat(owner.replica.summary().planVersion()).isEqualTo(cluster.tree.plan.version());
    assertThat(owner.replica.summary().problems()).isEmpty();
  }

  @Test
  void filesThatCannotBeDeletedAreReportedAndStopNeitherAStartNorARepair() throws IOException {
    SimulatedNode owner = owners.get(0);
    Path garbage = owner.pathOf(LedgerIds.blob(1, 77));
    Path abandoned = owner.files.resolveSibling("incoming").resolve("5-a");
    Files.createDirectories(garbage.resolve("obstacle"));
    Files.createDirectories(abandoned.resolve("obstacle"));
    owner.restart();
    cluster.passes(cluster.leader, 3);

    Files.writeString(owner.pathOf(file.id()), "cut");
    cluster.passes(cluster.leader, 2);
    assertThat(intactCopies()).isEqualTo(owners);
    assertThat(owner.replica.summary().problems()).singleElement().asString().contains("delete 2");

    Files.delete(garbage.resolve("obstacle"));
    Files.delete(abandoned.resolve("obstacle"));
    cluster.passes(cluster.leader, 2);
    assertThat(owner.replica.summary().problems()).isEmpty();
  }

  private UnpublishedCopies unpublishedCopies() {
    return new UnpublishedCopies(cluster.network, owners.get(0).address, cluster.tree.plan);
  }

  @Test
  void aPurgeWaitsForWhatAnAbortedRestoreLeftOnANodeThatWasAway() throws IOException {
    var unused = cluster.writeSegment(cluster.leader, 100_000, 0, 1);
    cluster.allowLosses();
    SimulatedNode away = owners.get(0);
    away.reachable = false;
    cluster.discardAttempts(cluster.leader);
    away.reachable = true;
    cluster.tree.purged = 1;
    assertThat(owners.get(1).replica.isCleanOf(1)).as("by orders from before the purge").isFalse();
    cluster.passes(cluster.leader, 1);
    assertThat(owners.get(1).replica.isCleanOf(1)).isTrue();
    assertThat(away.replica.isCleanOf(1)).isFalse();

    cluster.passes(cluster.leader, 1);
    assertThat(cluster.leader.coordinator.takeDiscardRequest()).isTrue();
    cluster.discardAttempts(cluster.leader);
    assertThat(away.replica.isCleanOf(1)).isTrue();
    assertThat(away.held()).containsExactly(file.id());
  }

  @Test
  void aLateWriterCannotStoreAFileOfAPurgedEpoch() throws IOException {
    cluster.nodes.forEach(node -> node.replica.refuseBefore(2));

    assertThatThrownBy(() -> cluster.writeSegment(cluster.leader, 1, 0, BYTES))
        .hasMessageContaining("purged");
    assertThat(owners.get(0).held()).containsExactly(file.id());
    assertThat(owners.get(0).files.resolveSibling("incoming")).isEmptyDirectory();
  }

  @Test
  void aCopyWhoseChunksAreDamagedMissingOrRepeatedIsRefused() throws IOException {
    byte[] bytes = Files.readAllBytes(owners.get(0).pathOf(file.id()));
    int size = ReplicaPeer.CHUNK_BYTES;
    byte[][] chunks = {
      Arrays.copyOf(bytes, size), Arrays.copyOfRange(bytes, size, 2 * size), {bytes[2 * size]}
    };
    SimulatedNode node = cluster.nodes.get(5);
    for (int upload = 1; upload <= 4; upload++) {
      node.replica.write(file, upload, 0, chunks[0]);
    }
    node.replica.write(file, 1, size, chunks[0]);
    assertThatThrownBy(() -> node.replica.write(file, 1, 2L * size, chunks[2]))
        .hasMessageContaining("damaged");
    assertThatThrownBy(() -> node.replica.write(file, 2, 2L * size, chunks[2]))
        .hasMessageContaining("out of order");
    assertThatThrownBy(() -> node.replica.write(file, 3, 0, chunks[0]))
        .hasMessageContaining("out of order");
    assertThat(node.held()).isEmpty();

    node.replica.write(file, 4, size, chunks[1]);
    node.replica.write(file, 4, 2L * size, chunks[2]);
    assertThat(node.pathOf(file.id())).hasBinaryContent(bytes);
    assertThat(node.files.resolveSibling("incoming")).isEmptyDirectory();
  }

  @Test
  void fullDisksGetSubstitutesUntilThereAreNone() throws IOException {
    owners.forEach(node -> node.full = true);
    file = BlobFile.of(cluster.writeSegment(cluster.leader, 2, 0, 1));
    assertThat(intactCopies()).isEqualTo(cluster.nodes.subList(3, 6));

    cluster.nodes.get(3).full = true;
    assertThatThrownBy(() -> cluster.writeSegment(cluster.leader, 2, 0, 1))
        .matches(DiskReserve::isLackOfSpace);
  }

  @Test
  void anOwnerWithTooManyFilesActsAsIfItsDiskWereFull() throws IOException {
    SimulatedNode crowded = owners.get(0);
    crowded.maxFiles = 1;
    Segment next = cluster.writeSegment(cluster.leader, 2, 0, 1);
    cluster.publish(cluster.leader, List.of(segment, next));
    cluster.passes(cluster.leader, 3);

    assertThat(crowded.held()).containsExactly(file.id());
    assertThat(crowded.replica.summary().problems()).singleElement().asString().contains("heap");
    assertThat(cluster.leader.coordinator.fullNodes())
        .isEqualTo(Map.of(crowded.address, Set.of(0)));

    cluster.nodes.forEach(node -> node.maxFiles = 0);
    assertThatThrownBy(() -> cluster.writeSegment(cluster.leader, 3, 0, 1))
        .matches(DiskReserve::isLackOfSpace);

    cluster.nodes.forEach(node -> node.maxFiles = 100);
    cluster.passes(cluster.leader, 3);
    assertThat(cluster.leader.coordinator.fullNodes()).isEmpty();
  }

  @Test
  void anOwnerWhoseDiskHangsGetsASubstituteInItsZone() throws IOException {
    CompletableFuture<Void> thawed = new CompletableFuture<>();
    owners.get(1).beforeSync = path -> thawed.thenApply(any -> true).join();
    List<ReplicaPlan.PlannedNode> zoned =
        IntStream.range(0, 6)
            .mapToObj(
                i ->
                    new ReplicaPlan.PlannedNode(
                        cluster.nodes.get(i).address, "zone" + i % 3, true, false))
            .toList();
    ReplicaPlan plan = new ReplicaPlan(1, zoned, List.of(addresses(owners)), false);
    Path path = Files.write(folder.resolve("new"), new byte[1]);
    List<Thread> copies = new CopyOnWriteArrayList<>();
    Executor threads =
        task -> {
          Thread thread = new Thread(task);
          thread.start();
          copies.add(thread);
        };
    // Time passes only once the other two have answered, and the writer has had to wait.
    AtomicLong readings = new AtomicLong();
    LongSupplier clock =
        () ->
            copies.stream().filter(it -> !it.isAlive()).count() >= 2
                    && readings.incrementAndGet() > 8
                ? SECONDS.toNanos(5)
                : 0;
    ReplicaWriter writer =
        new ReplicaWriter(
            new ReplicaNetwork(cluster.network.peers(), threads, clock), owners.get(0).address);
    try {
      assertThat(writer.store(BlobFile.of(LedgerIds.blob(2, 99), path), path, plan, 0))
          .extracting(NodeAddress::host)
          .containsExactlyInAnyOrder("host0", "host2", "host4");
    } finally {
      thawed.complete(null);
      copies.forEach(Uninterruptibles::joinUninterruptibly);
    }
  }

  private List<Storage.UnreadableData> lost() throws IOException {
    return finder.find(
        Set.of(file.id()), cluster.tree.plan, Set.copyOf(addresses(cluster.nodes)), Set.of());
  }

  private List<SimulatedNode> intactCopies() throws IOException {
    List<SimulatedNode> holders = new ArrayList<>();
    for (SimulatedNode node : cluster.nodes) {
      if (node.held().contains(file.id()) && file.isAt(node.pathOf(file.id()))) {
        holders.add(node);
      }
    }
    return holders;
  }

  private static List<NodeAddress> addresses(List<SimulatedNode> nodes) {
    return nodes.stream().map(node -> node.address).toList();
  }

  private SimulatedNode overflowAnOwner() throws IOException {
    SimulatedNode crowded = owners.get(0);
    crowded.maxFiles = 1;
    cluster.publish(
        cluster.leader, List.of(segment, cluster.writeSegment(cluster.leader, 2, 0, 1)));
    cluster.passes(cluster.leader, 3);
    return crowded;
  }
}
