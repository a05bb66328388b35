package coref.replication.storage;

import static coref.store.StorageContract.batch;
import static coref.store.StorageContract.idsBetween;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Maps;
import coref.common.DurableFiles;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.coordination.placement.ShardPlacement;
import coref.coordination.placement.ZoneWarnings;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.LostNodes;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.ThreeDisks;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.inference.schema.ResolutionState;
import coref.node.voter.LossDeclaration;
import coref.replication.audit.RecentAuditRecords;
import coref.replication.bookkeeper.LedgerClient;
import coref.replication.bookkeeper.LedgerInventory;
import coref.replication.bookkeeper.naming.BookieZones;
import coref.replication.bookkeeper.naming.Bookies;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import coref.replication.patches.BlobFiles;
import coref.rpc.StatusClient;
import coref.store.AccessStore;
import coref.store.Storage;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.api.WriteAdvHandle;
import org.apache.curator.framework.CuratorFramework;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What was acknowledged stays, whatever happens to the nodes. A failure leaves their logs. */
@Tag("slow")
class StorageFaultsTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private final List<String> acknowledged = new ArrayList<>();
  private final Map<Long, String> blobs = new HashMap<>();

  /**
   * Nodes 0, 1 and 2 alone hold an epoch, a mention and a blob. Then 2 returns with an older disk,
   * beside 3 and 4, which never saw them. That is a quorum, and plain ZooKeeper would forget them.
   * Node 0 returns with corrupt entries, which leaves one good copy.
   */
  @Test
  void anOldDiskMakesNoQuorumAndIsRefilled() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 600)) {
      fixture.up(5);
      fixture.awaitVoters(5); // So that 3 and 4 return with disks that are behind, and not empty.
      ClusterStorage client = fixture.storage(0);
      Storage storage = fixture.leading(client);
      fixture.kill(3, 4);
      IngestLog.Appender appender = storage.log().appender();
      write(storage, appender);
      Path oldCopy = copyWhilePaused(fixture, 2);
      write(storage, appender);
      Manifest next = ClusterStorageTest.after(StorageTestCluster.retry(storage.pointer()::latest));
      StorageTestCluster.retry(
          () -> {
            storage.pointer().publish(next);
            return null;
          });

      fixture.kill(0, 1, 2);
      DurableFiles.deleteTree(Path.of(fixture.node(2).dir()));
      Files.move(oldCopy, Path.of(fixture.node(2).dir()));
      corruptBlobs(fixture.node(0));
      fixture.start(2, 3, 4);
      for (NodeConfig node : fixture.cluster.nodes().subList(2, 5)) {
        StorageTestCluster.await(
            "a voter that waits", () -> lastLogLine(node).contains("2 of 4 other voters"));
      }
      assertThatThrownBy(fixture.storage(2).pointer()::latest).isInstanceOf(IOException.class);

      assertThat(fixture.storage(2).outage().orElseThrow())
          .contains(fixture.node(0).address().toString(), fixture.node(1).address().toString())
          .doesNotContain(fixture.node(2).address().toString());

      fixture.start(0, 1);
      assertThat(StorageTestCluster.retry(storage.pointer()::latest)).isEqualTo(next);
      fixture.awaitBookies(fixture.cluster.nodes());
      StorageTestCluster.await("the refill", () -> client.health().fullyReplicated());
      fixture.kill(1);
      for (int other : new int[] {0, 2}) {
        long bookie = fixture.pid(other, "bookie");
        StorageTestCluster.signal("STOP", bookie);
        assertAllThere(storage);
        StorageTestCluster.signal("CONT", bookie);
      }
    }
  }

  @Test
  void threeNodesConfirmOnlyWhatOutlastsTwoOfTheirDisks() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 600)) {
      fixture.up(3);
      fixture.awaitVoters(3);
      ClusterStorage client = fixture.storage(0);
      Storage storage = fixture.leading(client);
      AccessStore access = client.access();
      IngestLog.Appender appender = storage.log().appender();
      write(storage, appender);
      Manifest next = ClusterStorageTest.after(storage.pointer().latest());
      StorageTestCluster.retry(
          () -> {
            access.appendAudit(new byte[1]);
            return null;
          });
      int confirmed = StorageTestCluster.retry(() -> access.readAudit(0)).size();

      long voter = fixture.pid(2, "voter");
      StorageTestCluster.signal("STOP", voter);
      var unconfirmed = appender.append(batch("unconfirmed"));
      byte[] users = {1};
      changeOnTwoDisks(access, users);
      AccessStore elsewhere = fixture.storage(1).access();
      assertThat(StorageTestCluster.retry(() -> elsewhere.readAudit(0))).hasSize(confirmed);
      assertThat(StorageTestCluster.retry(elsewhere::auditEnd)).isEqualTo(confirmed);
      assertThatIOException().isThrownBy(elsewhere::readDurableUsers);
      assertThatIOException().isThrownBy(storage.pointer().purges()::requestPurge);
      assertThatIOException().isThrownBy(storage.pointer().requests()::requestRefit);
      assertThatIOException().isThrownBy(() -> storage.pointer().publish(next));
      assertThatThrownBy(unconfirmed::get).hasCauseInstanceOf(IOException.class);
      StorageTestCluster.signal("CONT", voter);
      fixture.awaitVoters(3);
      assertThat(StorageTestCluster.retry(elsewhere::readDurableUsers).bytes()).isEqualTo(users);
      StorageTestCluster.signal("STOP", voter);
      assertThat(StorageTestCluster.retry(elsewhere::readDurableUsers).bytes()).isEqualTo(users);

      // Nobody lists this change while all three are up.
      byte[] unlisted = {2};
      changeOnTwoDisks(access, unlisted);
      StorageTestCluster.await(
          "a refusal", () -> catchThrowable(access::makeUsersDurable) instanceof IOException);
      StorageTestCluster.signal("CONT", voter);
      fixture.awaitVoters(3);
      StorageTestCluster.retry(
          () -> {
            access.makeUsersDurable();
            return null;
          });
      StorageTestCluster.signal("STOP", voter);
      assertThat(StorageTestCluster.retry(elsewhere::readDurableUsers).bytes()).isEqualTo(unlisted);

      // Only a reader of the trail sees to this one.
      byte[] abandoned = {3};
      changeOnTwoDisks(access, abandoned);
      StorageTestCluster.signal("CONT", voter);
      fixture.awaitVoters(3);
      StorageTestCluster.await(
          "the changes' records", () -> access.readAudit(confirmed).size() == 3);

      // What node 2 has if the pointer's move reached only the others.
      CuratorFramework curator = fixture.curator(0);
      ThreeDisks disks = new ThreeDisks(fixture.node(0));
      Callable<Long> awaitDisks = () -> disks.await(curator.getZookeeperClient().getZooKeeper());
      var staged = new EpochPointerState(0, 0, Set.of(), 1, StorageTestCluster.retry(awaitDisks));
      curator.create().forPath(EpochPointerState.manifestZnode(1), next.toBytes());
      curator.create().forPath(EpochPointerState.outlineZnode(1), next.toOutline());
      curator.setData().forPath(EpochPointerState.ZNODE, staged.toBytes());
      StorageTestCluster.retry(awaitDisks);
      fixture.kill(2);
      assertThat(StorageTestCluster.retry(fixture.storage(1).pointer()::latest).epoch()).isZero();
      assertThat(StorageTestCluster.retry(() -> elsewhere.readAudit(0))).hasSize(confirmed + 3);
      assertThat(StorageTestCluster.retry(elsewhere::readDurableUsers).bytes())
          .isEqualTo(abandoned);

      fixture.kill(0, 1);
      DurableFiles.deleteTree(Path.of(fixture.node(0).dir()));
      DurableFiles.deleteTree(Path.of(fixture.node(1).dir()));
      fixture.start(0, 1, 2);
      fixture.awaitBookies(fixture.cluster.nodes());
      ClusterStorage recovered = fixture.storage(2);
      assertThat(StorageTestCluster.retry(recovered.pointer()::latest)).isEqualTo(next);
      assertAllThere(recovered);
    }
  }

  /** While a voter is stopped. The change is then in force, and was never confirmed. */
  private static void changeOnTwoDisks(AccessStore access, byte[] users) throws Exception {
    StorageTestCluster.await(
        "the change of users",
        () -> {
          AccessStore.Versioned base = access.readUsers();
          if (!Arrays.equals(base.bytes(), users)) {
            // It throws, unless an earlier try has been stored meanwhile.
            assertThat(access.replaceUsers(base, users, users)).as("confirmed").isFalse();
          }
          return Arrays.equals(access.readUsers().bytes(), users);
        });
  }

  /**
   * Each write is undone while its writer waits for the third voter, as the loss of the two other
   * disks does. A writer that gives up first proves nothing, so that is repeated.
   */
  @Test
  void aWriteThatIsLostBeforeItsThirdDiskIsNotConfirmed() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 600)) {
      fixture.up(3);
      fixture.awaitVoters(3);
      ClusterStorage client = fixture.storage(0);
      Storage storage = fixture.leading(client);
      IngestLog.Appender appender = storage.log().appender();
      CuratorFramework curator = fixture.curator(0);
      write(storage, appender);

      long lost = StorageTestCluster.retry(() -> storage.blobs().write(new byte[1], 1));
      storage.blobs().delete(lost);
      Manifest empty = storage.pointer().latest();
      var model = new ResolutionState.ModelRef("v", lost + ":v", 1, 0, 1);
      Manifest next =
          new Manifest(
              1,
              0,
              empty.cut(),
              empty.resolution().with(model, null),
              empty.segments(),
              empty.report());
      Callable<Void> publish =
          () -> {
            storage.pointer().publish(next);
            return null;
          };
      assertThatThrownBy(() -> StorageTestCluster.retry(publish))
          .isInstanceOf(DeposedException.class);

      StorageTestCluster.await(
          "writers that wait until they are undone",
          () -> undoneWritesFail(fixture, client, appender, curator));
      assertAllThere(storage);
    }
  }

  /** False if it could not be judged. */
  private boolean undoneWritesFail(
      StorageTestCluster fixture,
      ClusterStorage client,
      IngestLog.Appender appender,
      CuratorFramework curator)
      throws Exception {
    fixture.awaitVoters(3);
    write(client, appender);
    AccessStore access = client.access();
    access.readAudit(0);
    AccessStore.Versioned users = access.readUsers();
    Map<String, byte[]> streams = new HashMap<>();
    LedgerZnodes.sync(curator.getZookeeperClient().getZooKeeper());
    for (String stream : curator.getChildren().forPath("/coref/log")) {
      streams.put("/coref/log/" + stream, curator.getData().forPath("/coref/log/" + stream));
    }
    Set<String> older = recordsAndWitnesses(curator);
    long voter = fixture.pid(idleVoter(fixture), "voter");
    StorageTestCluster.signal("STOP", voter);
    String id = "undone" + acknowledged.size();
    var append = appender.append(batch(id));
    List<FutureTask<?>> others =
        List.of(
            new FutureTask<>(() -> access.replaceUsers(users, new byte[1], new byte[1])),
            new FutureTask<>(client.pointer().tickets()::nextConfirmedTicket));
    others.forEach(writer -> new Thread(writer).start());
    boolean undone = false;
    while (others.stream().noneMatch(FutureTask::isDone) && !undone) {
      undone = undo(curator, streams, older);
    }
    boolean judged = undone && !append.isDone();
    StorageTestCluster.signal("CONT", voter);

    if (append.handle((done, failure) -> failure == null).get()) {
      acknowledged.add(id);
    }
    for (FutureTask<?> writer : others) {
      Throwable failure = catchThrowable(writer::get);
      if (undone) {
        assertThat(failure).hasCauseInstanceOf(IOException.class);
        judged &= ThreeDisks.lost().getMessage().equals(failure.getCause().getMessage());
      }
    }
    return judged;
  }

  private static Set<String> recordsAndWitnesses(CuratorFramework curator) throws Exception {
    Set<String> znodes = new HashSet<>();
    for (String parent : List.of(RecentAuditRecords.RECORDS, EpochPointerState.TICKETS)) {
      curator.getChildren().forPath(parent).forEach(name -> znodes.add(parent + "/" + name));
    }
    return znodes;
  }

  /** One that does not lead, and that the sessions of node 0 do not prefer. */
  private static int idleVoter(StorageTestCluster fixture) throws IOException {
    NodeConfig last = fixture.node(2);
    return StatusClient.of(last)
            .askAsync(last.address(), NodePort.VOTER_STATUS, VoterStatus.class)
            .join()
            .filter(status -> status.leader() == status.id())
            .isPresent()
        ? 1
        : 2;
  }

  /**
   * Once a stream has advanced, the trail has a record and a ticket is drawn, takes them back. The
   * counter of tickets stays, as if others had drawn again.
   */
  private static boolean undo(
      CuratorFramework curator, Map<String, byte[]> streams, Set<String> older) {
    try {
      Set<String> written = recordsAndWitnesses(curator);
      written.removeAll(older);
      for (var stream : streams.entrySet()) {
        if (written.size() == 2
            && !Arrays.equals(curator.getData().forPath(stream.getKey()), stream.getValue())) {
          curator.setData().forPath(stream.getKey(), stream.getValue());
          for (String znode : written) {
            curator.delete().forPath(znode);
          }
          return true;
        }
      }
    } catch (Exception e) {
      // The session was with the voter that is stopped.
    }
    return false;
  }

  @Test
  void nodesLostOneAfterAnotherLoseNothing() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 5)) {
      fixture.up(3);
      ClusterStorage client = fixture.storage(0);
      IngestLog.Appender appender = client.log().appender();
      write(client, appender);
      fixture.up(6);

      ClusterStorage survivor = fixture.storage(5);

      // All three first copies go, and with them every seed and founding voter.
      for (int lost = 0; lost < 3; lost++) {
        fixture.kill(lost);
        NodeAddress gone = fixture.node(lost).address();
        write(survivor, survivor.log().appender());
        int left = 5 - lost;
        StorageTestCluster.await(
            "copies and voters without " + gone,
            () ->
                !VoterEnsemble.known(fixture.node(5)).voters().contains(gone)
                    && survivor.health().voters().size() == left
                    && survivor.health().fullyReplicated());
      }
      assertAllThere(survivor);

      CuratorFramework curator = fixture.curator(5);
      StorageTestCluster.await("the list of lost nodes", () -> LostNodes.read(curator).size() == 3);
      try (NodeDrain drain = new NodeDrain(fixture.node(5), "node1")) {
        drain.begin();
        StorageTestCluster.await("the drain of a lost node", () -> drain.remainingWork().isEmpty());
        drain.finish();
      }
      assertThat(LostNodes.read(curator)).map(ClusterMember::id).containsOnly("node0", "node2");

      fixture.kill(3);
      assertThatThrownBy(survivor.log().appender().append(batch("refused"))::get)
          .isInstanceOf(ExecutionException.class);
      assertAllThere(survivor);
    }
  }

  /** Nodes that are started by hand do not wait for their votes, as `cluster up` does. */
  @Test
  void twoFoundersLostWhileAFourthVoterJoinsLoseNothing() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 600)) {
      fixture.up(3);
      ClusterStorage client = fixture.storage(0);
      IngestLog.Appender appender = client.log().appender();
      fixture.plan(5);
      fixture.start(3, 4);
      StorageTestCluster.await(
          "a voter to join",
          () -> {
            write(client, appender);
            return VoterEnsemble.known(fixture.node(0)).all().size() > 3;
          });

      for (int lost : List.of(2, 1)) {
        fixture.kill(lost);
        DurableFiles.deleteTree(Path.of(fixture.node(lost).dir()));
      }
      fixture.start(1, 2);
      // Empty disks make no majority, so the operations guide asks for this.
      Set<NodeAddress> emptied = Set.of(fixture.node(1).address(), fixture.node(2).address());
      LossDeclaration.declare(fixture.node(0), emptied, StorageTestCluster.TIMEOUT);

      fixture.awaitVoters(5);
      assertAllThere(client);
    }
  }

  /** The founding voters, and a quorum of them, are in the zone that is lost. */
  @Test
  void losingAZoneDuringWritesLosesNothingAndCopiesSpreadAgainWhenItReturns() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 5)) {
      fixture.up(6, "a", "a", "a", "b", "b", "c");
      ClusterStorage storage = fixture.storage(5);
      MembershipCache members = new MembershipCache(fixture.curator(5));
      Callable<String> warnings =
          () ->
              ZoneWarnings.of(
                      members.get(),
                      ShardPlacement.NONE,
                      storage.health(members.get()).poorlySpread())
                  .toString();
      StorageTestCluster.await(
          "a voter in c", () -> members.get().voters().contains(fixture.node(5).address()));
      assertThat(StorageTestCluster.retry(warnings))
          .doesNotContain("voters")
          .contains("the smallest fills first");

      IngestLog.Appender appender = storage.log().appender();
      for (int i = 0; i < 20; i++) {
        write(storage, appender);
      }
      assertThat(StorageTestCluster.retry(warnings)).doesNotContain("ledgers");
      FutureTask<Void> loss =
          new FutureTask<>(
              () -> {
                for (int node = 0; node < 3; node++) {
                  StorageTestCluster.signal("KILL", -fixture.status(node).pid());
                }
                return null;
              });
      new Thread(loss).start();
      for (int after = 0; after < 5; after += loss.isDone() ? 1 : 0) {
        write(storage, appender);
      }
      loss.get();
      assertAllThere(storage);
      StorageTestCluster.await(
          "three copies in two zones", () -> storage.health().fullyReplicated());
      StorageTestCluster.await(
          "the lost nodes' sessions to end, which the copies need not wait for",
          () -> members.get().available().size() == 3);
      assertThat(StorageTestCluster.retry(warnings)).contains("Only the zones [b, c] are up");

      DurableFiles.deleteTree(Path.of(fixture.node(0).dir()));
      fixture.start(0);
      StorageTestCluster.await(
          "a copy of everything in a",
          () ->
              storage.health().bookies().size() == 4
                  && !warnings.call().matches(".*(ledgers|Only).*"));
      Path folder = BlobFiles.folder(fixture.node(0));
      StorageTestCluster.await(
          "a copy of every blob in a",
          () -> blobs.keySet().stream().allMatch(id -> Files.exists(folder.resolve("" + id))));
      assertAllThere(storage);
    }
  }

  /** A bookie that has found nothing to move can be sent a copy that it has to move on. */
  @Test
  void copiesSpreadOverTwoNewZonesWithoutWaitingForAnAudit() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 5)) {
      fixture.up(3, "a", "a", "a");
      ClusterStorage storage = fixture.storage(0);
      write(storage, storage.log().appender());
      fixture.up(5, "a", "a", "a", "b", "c");
      MembershipCache members = new MembershipCache(fixture.curator(0));
      StorageTestCluster.await(
          "a copy of everything in each zone",
          () -> {
            StorageHealth health = storage.health(members.get());
            return members.get().all().size() == 5
                && health.bookies().size() == 5
                && health.fullyReplicated()
                && health.poorlySpread() == 0;
          });
    }
  }

  /** As when writers avoid a bookie that was slow, and has stayed registered. */
  @Test
  void whatMissesAZoneThatIsUpIsSpreadWithoutWaitingForAnAudit() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 2)) {
      fixture.up(4, "a", "a", "b", "c");
      try (LedgerClient ledgers =
          StorageTestCluster.retry(() -> LedgerClient.connect(fixture.node(0)))) {
        // The second comes when the bookies have had a look at their ledgers.
        for (int round = 0; round < 2; round++) {
          long id = writeWithoutC(fixture, ledgers);
          StorageTestCluster.await("a copy in c", () -> hasACopyInC(fixture, ledgers, id));
        }
      }
    }
  }

  /** The bookie that comes and goes is only a registration, and is never away for long. */
  @Test
  void aBookieThatKeepsLosingItsRegistrationStopsNoMove() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 15)) {
      fixture.up(4, "a", "a", "b", "c");
      CuratorFramework curator = fixture.curator(0);
      String registration = LedgerZnodes.BOOKIES + "/127.0.0.1:1";
      Callable<?> lapse =
          () -> {
            ZooKeeperClients.ensure(curator, registration);
            Thread.sleep(3_000);
            ZooKeeperClients.call(() -> curator.delete().quietly().forPath(registration));
            Thread.sleep(3_000);
            return null;
          };
      try (LedgerClient ledgers =
          StorageTestCluster.retry(() -> LedgerClient.connect(fixture.node(0)))) {
        StorageTestCluster.retry(lapse);
        long id = writeWithoutC(fixture, ledgers);
        StorageTestCluster.await(
            "a copy in c",
            () -> {
              lapse.call();
              return hasACopyInC(fixture, ledgers, id);
            });
      }
    }
  }

  /** The writer believes that the last two nodes share a zone, so every second try misses c. */
  private static long writeWithoutC(StorageTestCluster fixture, LedgerClient ledgers)
      throws Exception {
    List<NodeAddress> nodes = fixture.cluster.nodes().stream().map(NodeConfig::address).toList();
    BookieZones wrong =
        BookieZones.of(Maps.toMap(nodes, it -> "z" + Math.min(2, nodes.indexOf(it))));
    ledgers.policy().setZones(() -> wrong);
    while (true) {
      WriteAdvHandle stream = StorageTestCluster.writeStream(ledgers, new byte[1]);
      if (!stream.getLedgerMetadata().getEnsembleAt(0).contains(Bookies.id(nodes.get(3)))) {
        return stream.getId();
      }
    }
  }

  private static boolean hasACopyInC(StorageTestCluster fixture, LedgerClient ledgers, long id)
      throws IOException {
    return LedgerInventory.bookiesOf(new LedgerInventory(ledgers).describe(List.of(id)).get(0))
        .contains(Bookies.id(fixture.node(3).address()));
  }

  /** One bookie returns with a disk that has the stream's first entry, and two with empty ones. */
  @Test
  void aLogEntryThatNoBookieHasIsFoundAndTheOthersAreRead() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 600)) {
      fixture.up(3);
      ClusterStorage storage = fixture.storage(0);
      IngestLog.Appender appender = storage.log().appender();
      StorageTestCluster.retry(() -> appender.append(batch("kept")).get());
      Path oldCopy = copyWhilePaused(fixture, 0);
      StorageTestCluster.retry(() -> appender.append(batch("lost")).get());
      Cut cut = StorageTestCluster.retry(() -> storage.log().cut(Cut.EMPTY));

      fixture.kill(0, 1, 2);
      for (NodeConfig node : fixture.cluster.nodes()) {
        DurableFiles.deleteTree(node.path("bookie"));
      }
      Files.move(oldCopy.resolve("bookie"), fixture.node(0).path("bookie"));
      fixture.start(0, 1, 2);
      StorageTestCluster.await(
          "the bookies to report it",
          () ->
              storage.findUnreadable(Set.of(), Cut.EMPTY, cut).stream()
                  .anyMatch(it -> it.isStream() && it.downNodes().isEmpty()));

      assertThat(survivors(storage, cut, List.of())).containsExactly("kept");

      // A node that goes down during a salvage may have an entry that the others lack.
      fixture.kill(1);
      List<String> down = List.of(fixture.node(1).address().toString());
      assertThat(StorageTestCluster.retry(() -> survivors(storage, cut, down)))
          .containsExactly("kept");
      assertThatThrownBy(() -> survivors(storage, cut, List.of()))
          .hasMessageContaining("may survive on the nodes " + down);
    }
  }

  private static Set<String> survivors(Storage storage, Cut cut, List<String> goneNodes)
      throws IOException {
    Set<String> ids = new HashSet<>();
    for (var stream : cut.streams().entrySet()) {
      storage
          .log()
          .readSurvivors(
              stream.getKey(),
              0,
              stream.getValue().entries(),
              goneNodes,
              batch -> batch.forEach(mention -> ids.add(mention.id()), event -> {}));
    }
    return ids;
  }

  /** The new node's voter cannot start until a founder is lost: its port is taken. */
  @Test
  void aNodeCanBeLostBeforeANewVoterHasCaughtUp() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 600)) {
      fixture.up(3);
      fixture.plan(4);
      ClusterStorage storage = fixture.storage(1);
      try (ServerSocket taken = new ServerSocket()) {
        taken.bind(fixture.node(3).address().socket(NodePort.VOTER_STATUS));
        fixture.start(3);
        NodeAddress added = fixture.node(3).address();
        StorageTestCluster.await(
            "its choice", () -> VoterEnsemble.known(fixture.node(1)).idOf(added).isPresent());
        fixture.awaitBookies(fixture.cluster.nodes());
        IngestLog.Appender appender = storage.log().appender();
        write(storage, appender);
        fixture.kill(0);
        // A cut takes a transaction, and so a quorum. But two voters are not three disks.
        assertAllThere(storage);
        assertThatThrownBy(appender.append(batch("late"))::get).hasMessageContaining("three");
      }
    }
  }

  @Test
  void ingestGoesOnPastASilentBookieAndADrainedNodeCanGo() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 600)) {
      fixture.up(3);
      ClusterStorage storage = fixture.storage(0);
      IngestLog.Appender appender = storage.log().appender();
      write(storage, appender);
      fixture.up(4);

      long bookie = fixture.pid(1, "bookie");
      StorageTestCluster.signal("STOP", bookie);
      write(storage, appender);
      StorageTestCluster.signal("KILL", bookie);
      StorageTestCluster.await(
          "the supervisor to start the bookie again", () -> storage.health().fullyReplicated());

      try (NodeDrain drain = new NodeDrain(fixture.node(0), "node2")) {
        drain.begin();
        StorageTestCluster.await("the drain", () -> drain.remainingWork().isEmpty());
      }
      assertThat(fixture.node(3).path("logs/bookie.log"))
          .content()
          .contains("Taking rebuilt copies");
      StorageTestCluster.signal("KILL", fixture.status(2).pid());
      StorageTestCluster.await(
          "children to die with it", () -> fixture.cluster.processes(fixture.node(2)).isEmpty());
      StorageTestCluster.signal("STOP", fixture.pid(0, "bookie"));
      StorageTestCluster.signal("STOP", fixture.pid(1, "bookie"));
      assertAllThere(storage);
    }
  }

  /** A leader that leaves names its successor, so there is no election. */
  @Test
  void aSpareJoinsTheVotersWhenTheirLeaderIsDrained() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 600)) {
      fixture.up(6);
      ClusterStorage storage = fixture.storage(5);
      String leader =
          StorageTestCluster.retry(
              () ->
                  Optional.ofNullable(storage.health().zookeeperLeader())
                      .orElseThrow(() -> new IOException("no leader")));
      List<String> nodes =
          fixture.cluster.nodes().stream().map(node -> node.address().toString()).toList();
      List<String> others = nodes.stream().filter(node -> !node.equals(leader)).toList();

      try (NodeDrain drain =
          new NodeDrain(fixture.node(5), fixture.node(nodes.indexOf(leader)).id())) {
        drain.begin();
        StorageTestCluster.await("the drain", () -> drain.remainingWork().isEmpty());
      }
      StorageTestCluster.await(
          "the other five to vote", () -> storage.health().voters().containsAll(others));
    }
  }

  /** The journal has the entries, and the disk fills while they move to an entry log. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aFullDiskSpoilsNoEntry() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 600)) {
      fixture.up(3);
      ClusterStorage storage = fixture.storage(0);
      IngestLog.Appender appender = storage.log().appender();
      write(storage, appender);
      for (int i = 0; i < 3; i++) {
        // Noise, since the log is compressed.
        byte[] noise = new byte[600_000];
        new Random(i).nextBytes(noise);
        String id = Base64.getEncoder().encodeToString(noise);
        StorageTestCluster.retry(() -> appender.append(batch(id)).get());
        acknowledged.add(id);
      }
      long bookie = fixture.pid(0, "bookie");
      assertThat(limitFileSize(bookie, "1000000").waitFor()).isZero();
      StorageTestCluster.signal("STOP", fixture.pid(1, "bookie"));
      StorageTestCluster.signal("STOP", fixture.pid(2, "bookie"));

      StorageTestCluster.await(
          "a write that fails", () -> entryLogBytes(fixture.node(0)) >= 1_000_000);
      limitFileSize(bookie, "unlimited").waitFor();
      StorageTestCluster.await(
          "the entries to move", () -> entryLogBytes(fixture.node(0)) >= 1_800_000);
      assertAllThere(storage);
    }
  }

  /** From its memory it could go on, but its log would have a hole. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aVoterThatCannotWriteItsLogStartsAgainFromItsDisk() throws Exception {
    try (StorageTestCluster fixture =
        StorageTestCluster.withReplicaLeader(dir.resolve("cluster"), 600)) {
      fixture.up(3);
      ClusterStorage storage = fixture.storage(0);
      long voter = fixture.pid(1, "voter");
      assertThat(limitFileSize(voter, "1").waitFor()).isZero();
      write(storage, storage.log().appender());

      StorageTestCluster.await("the voter to end", () -> ProcessHandle.of(voter).isEmpty());
      fixture.awaitVoters(3);
      assertAllThere(storage);
    }
  }

  private void write(Storage storage, IngestLog.Appender appender) throws Exception {
    for (int i = 0; i < 3; i++) {
      String id = "m" + acknowledged.size();
      StorageTestCluster.retry(() -> appender.append(batch(id)).get());
      acknowledged.add(id);
      byte[] noise = new byte[600_000];
      new Random(acknowledged.size()).nextBytes(noise);
      String text = new String(noise, ISO_8859_1);
      Path file = Files.write(dir.resolve("blob"), noise);
      blobs.put(StorageTestCluster.retry(() -> storage.blobs().put(file, 1)), text);
    }
  }

  private void assertAllThere(Storage storage) throws Exception {
    Cut cut = StorageTestCluster.retry(() -> storage.log().cut(Cut.EMPTY));
    assertThat(StorageTestCluster.retry(() -> idsBetween(storage.log(), Cut.EMPTY, cut)))
        .containsAll(acknowledged);
    for (var blob : blobs.entrySet()) {
      Path file = dir.resolve("fetched");
      StorageTestCluster.retry(
          () -> {
            storage.blobs().fetch(blob.getKey(), file);
            return null;
          });
      assertThat(Files.readString(file, ISO_8859_1).equals(blob.getValue()))
          .as("blob %d", blob.getKey())
          .isTrue();
    }
  }

  /** A snapshot of a running node's disk: no restart lies between it and the later writes. */
  private Path copyWhilePaused(StorageTestCluster fixture, int node) throws Exception {
    long group = -fixture.status(node).pid();
    Path copy = dir.resolve("old");
    StorageTestCluster.signal("STOP", group);
    new ProcessBuilder("cp", "-a", fixture.node(node).dir(), copy.toString()).start().waitFor();
    StorageTestCluster.signal("CONT", group);
    return copy;
  }

  /** Changes every entry of the blobs wherever the bookie has it, and nothing around it. */
  private void corruptBlobs(NodeConfig node) throws IOException {
    int changed = 0;
    try (Stream<Path> tree = Files.walk(node.path("bookie"))) {
      for (Path file :
          tree.filter(it -> it.toString().matches(".*(\\.txn|\\.log|/blobs/\\d+)")).toList()) {
        String before = Files.readString(file, ISO_8859_1);
        String after = before;
        for (String blob : blobs.values()) {
          for (int at = 1_000; at < blob.length(); at += 50_000) {
            after = after.replace(blob.substring(at, at + 16), "corrupt!corrupt!");
          }
        }
        Files.writeString(file, after, ISO_8859_1);
        changed += before.equals(after) ? 0 : 1;
      }
    }
    assertThat(changed).isPositive();
  }

  private static Process limitFileSize(long pid, String bytes) throws IOException {
    return new ProcessBuilder("prlimit", "--pid=" + pid, "--fsize=" + bytes + ":").start();
  }

  private static long entryLogBytes(NodeConfig node) throws IOException {
    try (Stream<Path> files = Files.list(node.path("bookie/ledgers/current"))) {
      return files
          .filter(file -> file.toString().endsWith(".log"))
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }

  private static String lastLogLine(NodeConfig node) throws IOException {
    return Files.readAllLines(node.path("logs/voter.log")).stream()
        .filter(line -> line.contains("RecoveringQuorumPeer") || line.contains("VoterRecovery"))
        .reduce("", (earlier, later) -> later);
  }
}
