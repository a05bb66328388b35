package coref.replication.storage;

import static coref.replication.storage.StorageTestCluster.await;
import static coref.replication.storage.StorageTestCluster.retry;
import static coref.replication.storage.StorageTestCluster.signal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.inference.schema.ResolutionState;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import coref.replication.patches.BlobFiles;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.RemoteReplica;
import coref.replication.replicas.ReplicaPlan;
import coref.replication.replicas.transfer.ReplicaWriter;
import coref.rpc.EventLoop;
import coref.store.BlobStore;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Segments on real nodes, whose copies are lost or lie in the wrong zones. */
@Tag("slow")
class SegmentFaultsTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private StorageTestCluster fixture;
  private BlobStore blobs;
  private Path contents;
  private int checksum;
  private long epoch = ReplicaLeaderMain.EPOCH + 1;

  private void start(int lostAfterSeconds, String... zones) throws Exception {
    fixture = new StorageTestCluster(dir.resolve("cluster"), lostAfterSeconds);
    fixture.up(zones.length, zones);
    blobs = fixture.leadingReplicas().blobs();
    byte[] noise = new byte[600_000];
    new Random(1).nextBytes(noise);
    contents = Files.write(dir.resolve("segment"), noise);
    checksum = BlobFile.of(0, contents).checksum();
  }

  @AfterEach
  void stop() throws Exception {
    fixture.close();
  }

  @Test
  void aSegmentThatIsLostBeforeItsThirdDiskIsPublishedOnThreeOrNotAtAll() throws Exception {
    start(600, "a", "b", "c");
    long third = fixture.pid(2, "bookie");
    signal("STOP", third);
    FutureTask<Segment> write = new FutureTask<>(this::write);
    new Thread(write).start();
    await("two copies", () -> !filesOn(0).isEmpty() && !filesOn(1).isEmpty());
    assertThat(write).isNotDone();
    emptyDisks(0, 1);
    signal("CONT", third);
    Segment survivor = write.get();

    checkBeforePublishing(survivor);
    assertThat(zonesOf(survivor)).containsExactly("a", "b", "c");

    Segment lost = write();
    emptyDisks(0, 1, 2);
    assertThatThrownBy(() -> checkBeforePublishing(lost))
        .isInstanceOf(BlobStore.UnreadableBlobException.class);
  }

  @Test
  void oneCopyIsEnoughForARebuildButNotForTheEpochThatTakesItsPlace() throws Exception {
    start(600, "a", "b", "c");
    blobs.writeDerivedOnce(epoch).close();
    long blob = retry(this::writeDerivedInAllCopies);
    Segment fresh = new Segment(TableFamily.DIRECTORY, blob, Files.size(contents), checksum, 0, 1);
    Segment old = new Segment(TableFamily.DIRECTORY, LedgerIds.blob(epoch - 1, 1), 1, 0, 0, 1);
    await("a copy", () -> !filesOn(2).isEmpty());
    emptyDisks(0, 1);

    checkBeforePublishing(fresh);
    assertThat(zonesOf(fresh)).containsExactly("c");
    checkBeforePublishing(old, fresh);
    assertThat(zonesOf(fresh)).containsExactly("a", "b", "c");
  }

  /** As when writers avoid a node that was slow, and has stayed a member. */
  @Test
  void aSegmentThatMissesAZoneThatIsUpIsSpreadWithoutWaitingForAScrub() throws Exception {
    start(2, "a", "a", "b", "c");
    // The second comes when the nodes have had a look at their folders.
    for (int round = 0; round < 2; round++) {
      Segment segment = publishWithoutC();
      await("one copy in each zone", () -> isSpread(segment));
    }
  }

  /** A registration comes and goes, and meanwhile the bookie of b is silent, but never for long. */
  @Test
  void aBookieThatKeepsLapsingStopsNoMove() throws Exception {
    start(15, "a", "a", "b", "c");
    var curator = fixture.curator(0);
    String registration = LedgerZnodes.BOOKIES + "/127.0.0.1:1";
    Callable<?> lapse =
        () -> {
          ZooKeeperClients.ensure(curator, registration);
          Thread.sleep(3_000);
          ZooKeeperClients.call(() -> curator.delete().quietly().forPath(registration));
          long bookie = fixture.pid(2, "bookie");
          signal("STOP", bookie);
          Thread.sleep(3_000);
          signal("CONT", bookie);
          return null;
        };
    retry(lapse);
    Segment segment = publishWithoutC();
    await(
        "one copy in each zone",
        () -> {
          lapse.call();
          return isSpread(segment);
        });
  }

  private Segment write() throws Exception {
    return segment(
        retry(() -> blobs.putSegment(contents, checksum, epoch, 0, TableFamily.RECORD, 0)).blob());
  }

  /** Fails while the writer's copy of the plan is still that of the rebuild. */
  private long writeDerivedInAllCopies() throws IOException {
    var stored = blobs.putSegment(contents, checksum, epoch, 0, TableFamily.DIRECTORY, 0);
    if (!stored.substitutes().isEmpty()) {
      throw new IOException("It was written to " + stored.substitutes());
    }
    return stored.blob();
  }

  private void checkBeforePublishing(Segment... stack) throws Exception {
    fixture.replicaLeader.beforePublishing(snapshotOf(stack));
  }

  /** The writer's plan has only the first three nodes. */
  private Segment publishWithoutC() throws Exception {
    List<NodeAddress> owners =
        fixture.cluster.nodes().stream().limit(3).map(NodeConfig::address).toList();
    var nodes = owners.stream().map(it -> new ReplicaPlan.PlannedNode(it, "", true, false));
    ReplicaPlan outdated = new ReplicaPlan(0, nodes.toList(), List.of(owners), false);
    Segment segment = segment(LedgerIds.blob(epoch, 1));
    try (EventLoop loop = new EventLoop()) {
      var writer = new ReplicaWriter(RemoteReplica.network(loop, fixture.node(0)), owners.get(0));
      retry(() -> writer.store(BlobFile.of(segment), contents, outdated, 0));
    }
    assertThat(zonesOf(segment)).containsExactly("a", "a", "b");
    blobs.catalogue().update(snapshotOf(segment), Stream.empty(), -1);
    epoch++;
    return segment;
  }

  private Segment segment(long id) throws IOException {
    return new Segment(TableFamily.RECORD, id, Files.size(contents), checksum, 0, 1);
  }

  private Manifest snapshotOf(Segment... stack) {
    List<List<Segment>> stacks = List.of(List.of(stack), List.of());
    return new Manifest(epoch, 0, Cut.EMPTY, ResolutionState.EMPTY, stacks, EpochReport.NONE);
  }

  private boolean isSpread(Segment segment) throws IOException {
    return zonesOf(segment).equals(List.of("a", "b", "c"));
  }

  /** One for each intact copy. */
  private List<String> zonesOf(Segment segment) throws IOException {
    List<String> zones = new ArrayList<>();
    for (NodeConfig node : fixture.cluster.nodes()) {
      Path copy = BlobFiles.folder(node).resolve(Long.toString(segment.blob()));
      if (Files.exists(copy) && Files.mismatch(copy, contents) < 0) {
        zones.add(node.zone());
      }
    }
    return zones;
  }

  private List<Path> filesOn(int node) throws IOException {
    try (Stream<Path> files = Files.list(BlobFiles.folder(fixture.node(node)))) {
      return files.filter(Files::isRegularFile).toList();
    }
  }

  private void emptyDisks(int... nodes) throws IOException {
    for (int node : nodes) {
      for (Path file : filesOn(node)) {
        Files.delete(file);
      }
    }
  }
}
