package coref.replication.storage;

import static coref.replication.storage.StorageTestCluster.await;
import static coref.replication.storage.StorageTestCluster.retry;
import static coref.replication.storage.StorageTestCluster.signal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.config.NodePort;
import coref.coordination.zookeeper.VoterStatus;
import coref.rpc.RpcMethod;
import coref.rpc.StatusClient;
import coref.store.AccessStore;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.apache.curator.framework.CuratorFramework;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Reads from the registers of real voters. A failure leaves their logs. */
@Tag("slow")
class RegisterFaultsTest {
  private static final byte[] USERS = {1};

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private StorageTestCluster fixture;
  private EpochPointer pointer;
  private AccessStore access;

  @BeforeEach
  void publishAnEpochAndUsers() throws Exception {
    fixture = new StorageTestCluster(dir, 600);
    fixture.up(3);
    fixture.awaitVoters(3);
    ClusterStorage reader = fixture.storage(1);
    pointer = reader.pointer();
    access = reader.access();
    Manifest first = ClusterStorageTest.after(retry(pointer::latest));

    ClusterStorage writer = fixture.storage(0);
    EpochPointer publisher = fixture.leading(writer).pointer();
    retry(
        () -> {
          publisher.publish(first);
          return writer.access().replaceUsers(writer.access().readUsers(), USERS, USERS);
        });
  }

  @AfterEach
  void stopCluster() throws Exception {
    fixture.close();
  }

  /** The reader has seen neither the epoch nor the users when the leader falls silent. */
  @Test
  void readsOutlastAnElectionButNotTheLossOfAMajority() throws Exception {
    int silent = retry(this::leader);
    signal("STOP", fixture.pid(silent, "voter"));
    FutureTask<Integer> successor = new FutureTask<>(() -> retry(this::leader));
    new Thread(successor).start();
    int afterwards = 200;
    while (afterwards > 0) {
      assertThat(pointer.latest().epoch()).isOne();
      assertThat(access.readUsers().bytes()).isEqualTo(USERS);
      afterwards -= successor.isDone() ? 1 : 0;
      Thread.sleep(5);
    }
    assertThat(successor.get()).isNotEqualTo(silent);

    // Hardly any time passes, which is what the reader's clocks say after a hidden pause.
    fixture.kill(successor.get());
    assertThatIOException().isThrownBy(pointer::latest);
    assertThatIOException().isThrownBy(access::readUsers);
  }

  @Test
  void readsCostNoTransactionFindWhatNobodyAnnouncedAndAreForThisClusterOnly() throws Exception {
    int leader = retry(this::leader);
    long before = retry(() -> lastTransaction(leader));
    for (int read = 0; read < 500; read++) {
      assertThat(pointer.latest().epoch()).isOne();
      assertThat(access.readUsers().bytes()).isEqualTo(USERS);
    }
    assertThat(retry(() -> lastTransaction(leader)) - before).isLessThan(250);

    Manifest second = ClusterStorageTest.after(pointer.latest());
    CuratorFramework curator = fixture.curator(0);
    curator.blockUntilConnected();
    curator.create().forPath(EpochPointerState.outlineZnode(2), second.toOutline());
    byte[] moved = new EpochPointerState(2, 0, Set.of()).toBytes();
    curator.setData().forPath(EpochPointerState.ZNODE, moved);
    await(
        "a read of the users that finds the epoch of a writer that died",
        () -> access.readUsers().version() == 0 && pointer.latestAsOfUsers().isEmpty());
    assertThat(pointer.latest().epoch()).isEqualTo(2);
    assertThat(pointer.latestAsOfUsers().map(Manifest::epoch)).contains(2L);

    for (RpcMethod call : List.of(RpcMethod.REGISTER_VERSION, RpcMethod.REGISTER_VALUE)) {
      var answer =
          StatusClient.of(fixture.node(0))
              .call(
                  fixture.node(1).address(),
                  NodePort.VOTER_STATUS,
                  call,
                  "another\n".getBytes(UTF_8));
      assertThatThrownBy(answer::get).hasMessageContaining("another cluster");
    }
  }

  @Test
  void readsThatOverlapRefuseAPointerThatHasGoneBackUntilItReturns() throws Exception {
    Manifest second = ClusterStorageTest.after(retry(pointer::latest));
    CuratorFramework curator = fixture.curator(0);
    curator.blockUntilConnected();
    curator.create().forPath(EpochPointerState.outlineZnode(2), second.toOutline());
    EpochPointerReader writer = new EpochPointerReader(fixture.node(0), fixture.storage(0).blobs());
    try (writer) {
      for (long epoch : List.of(2L, 1L, 2L)) {
        byte[] moved = new EpochPointerState(epoch, 0, Set.of()).toBytes();
        curator.setData().forPath(EpochPointerState.ZNODE, moved);
        writer.announce();
        for (var read : List.of(pointer.latestAsync(), pointer.latestAsync())) {
          if (epoch == 1) {
            assertThatThrownBy(read::get).hasMessageContaining("has known epoch 2");
          } else {
            assertThat(read.get().epoch()).isEqualTo(2);
          }
        }
      }
    }
  }

  @Test
  void restartedVotersLoadTheirRegistersAndForgetATableThatWasLost() throws Exception {
    assertThat(retry(access::readUsers).bytes()).isEqualTo(USERS);
    CuratorFramework curator = fixture.curator(0);
    curator.blockUntilConnected();
    curator.transaction().forOperations(curator.transactionOp().check().forPath("/coref"));
    curator.delete().deletingChildrenIfNeeded().forPath("/coref/users");

    fixture.kill(0, 1, 2);
    fixture.start(0, 1, 2);

    assertThat(retry(pointer::latest).epoch()).isOne();
    AccessStore writer = fixture.storage(2).access();
    AccessStore.Versioned none = retry(writer::readUsers);
    assertThat(none.version()).isEqualTo(-1);
    byte[] next = {2};
    retry(() -> writer.replaceUsers(none, next, next));
    assertThat(retry(access::readUsers).bytes()).isEqualTo(next);
  }

  private long lastTransaction(int leader) throws IOException {
    return status(leader).orElseThrow(() -> new IOException("no answer")).history().zxid();
  }

  private int leader() throws IOException {
    for (int node = 0; node < 3; node++) {
      if (status(node).filter(VoterStatus::leads).isPresent()) {
        return node;
      }
    }
    throw new IOException("no leader");
  }

  private Optional<VoterStatus> status(int node) throws IOException {
    return StatusClient.of(fixture.node(0))
        .ask(fixture.node(node).address(), NodePort.VOTER_STATUS, VoterStatus.class);
  }
}
