package coref.replication.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import coref.common.DurableFiles;
import coref.config.NodePort;
import coref.coordination.patches.RecoveringQuorumPeer;
import coref.coordination.zookeeper.HedgedSessions;
import coref.coordination.zookeeper.LostVoters;
import coref.coordination.zookeeper.VoterStatus;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.node.voter.VoterMain;
import coref.replication.bookkeeper.naming.LedgerZnodes;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.txn.DeleteTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Three voters keep one tree, whatever happens to one of them. A failure leaves their logs. */
@EnabledOnOs(OS.LINUX)
@Tag("slow")
class VoterFaultsTest {
  /** A leader keeps 500 in memory, for followers that are a little behind. */
  private static final int MANY_TRANSACTIONS = 600;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void aFounderCanBeLostBeforeAnotherHasCaughtUp() throws Exception {
    try (VoterTestCluster voters = new VoterTestCluster(dir, 3)) {
      voters.awaitAny(voter -> voter.leader() != VoterStatus.NOBODY);
      voters.pause(1);
      voters.awaitServing(2, 3);
      voters.kill(3);
      voters.resume(1);

      voters.awaitServing(1, 2);
      create(voters.session(1), "/written", 0);
    }
  }

  /**
   * Voters 3, 4 and 5 alone log a znode. Then 3 returns with an old disk and 4 with an empty one.
   * The four must wait for 5, until the operator says that it is gone.
   */
  @Test
  void restartedVotersWaitForTheLastUntilItIsDeclaredLost() throws Exception {
    try (VoterTestCluster voters = new VoterTestCluster(dir, 5)) {
      voters.awaitServing(1, 2, 3, 4, 5);
      voters.kill(1, 2);
      voters.pause(3);
      String[] copy = {"cp", "-a", folder(voters, 3).toString(), dir + "/old"};
      assertThat(new ProcessBuilder(copy).start().waitFor()).isZero();
      voters.resume(3);
      ZooKeeper session = voters.session(5);
      create(session, "/written", 0);

      voters.kill(3, 4, 5);
      DurableFiles.deleteTree(folder(voters, 3));
      Files.move(dir.resolve("old"), folder(voters, 3));
      DurableFiles.deleteTree(folder(voters, 4));
      String awaited = voters.node(5).address().toString();
      for (int id : voters.others(5)) {
        voters.start(id);
      }
      for (int id : voters.others(5)) {
        Path log = voters.node(id).path("logs/voter.log");
        StorageTestCluster.await(
            "the wait", () -> Files.readString(log).contains("Those on [" + awaited + "]"));
      }
      voters.start(5);
      voters.awaitServing(1, 2, 3, 4, 5);
      assertThat(has(voters.session(3), "/written")).isTrue();

      voters.kill(1, 2, 3, 4, 5);
      for (int id : voters.others(5)) {
        LostVoters.accept(voters.node(id), awaited);
        voters.start(id);
      }
      assertThat(has(voters.session(4), "/written")).isTrue();
    }
  }

  /**
   * Voter 3 catches up by a snapshot, and so never logs some znodes. Then it leads two old disks.
   */
  @Test
  void aLeaderDoesNotPassOnTheGapInItsLog() throws Exception {
    try (VoterTestCluster voters = new VoterTestCluster(dir, 3)) {
      ZooKeeper session = voters.session(2);
      awaitLoggedByAll(voters, session);
      for (int id : voters.others(3)) {
        voters.kill(id);
        String[] copy = {"cp", "-a", folder(voters, id).toString(), dir + "/old" + id};
        assertThat(new ProcessBuilder(copy).start().waitFor()).isZero();
        voters.start(id, "-D" + LearnerHandler.FORCE_SNAP_SYNC + "=true");
      }
      voters.awaitServing(1, 2, 3);

      voters.kill(3);
      session = voters.session(2); // The first may have expired while its voter restarted.
      // ZooKeeper would send a log only if it is much smaller than the snapshot.
      for (int i = 0; i < 28; i++) {
        create(session, "/missed" + i, 1_000_000);
      }
      voters.start(3);
      voters.awaitServing(3);
      transact(session, MANY_TRANSACTIONS);
      awaitLoggedByAll(voters, session);

      voters.kill(1);
      voters.kill(2);
      for (int id : voters.others(3)) {
        DurableFiles.deleteTree(folder(voters, id));
        Files.move(dir.resolve("old" + id), folder(voters, id));
        voters.start(id);
      }
      assertThat(has(voters.session(1), "/missed0")).isTrue();
    }
  }

  @Test
  void aVoterWhoseTreeDiffersFromTheOthersEndsAndCopiesTheirs() throws Exception {
    try (VoterTestCluster voters = new VoterTestCluster(dir, 3)) {
      ZooKeeper session = voters.session(2);
      create(session, "/kept", 0);
      restartAll(
          voters,
          session,
          1,
          // As a transaction, so that the snapshot gets the digest of the wrong tree.
          (tree, last) ->
              tree.processTxn(new TxnHeader(0, 0, last, 0, OpCode.delete), new DeleteTxn("/kept")));
      voters.awaitAny(voter -> voter.id() == 1 && voter.caughtUp());

      assertEndsAndIsRepaired(voters, session, 1);
    }
  }

  /** The others have restarted too, and so wait to hear from it. */
  @Test
  void aVoterThatCannotLoadItsFilesDoesNotKeepTheOthersWaiting() throws Exception {
    try (VoterTestCluster voters = new VoterTestCluster(dir, 3)) {
      ZooKeeper session = voters.session(2);
      create(session, "/kept", 0);
      awaitLoggedByAll(voters, session);
      voters.kill(1, 2, 3);
      Files.writeString(folder(voters, 1).resolve("version-2/currentEpoch"), "damaged");
      voters.start(2);
      voters.start(3);

      StorageTestCluster.await(
          "voter 1 to serve",
          () -> {
            if (!voters.runs(1)) {
              voters.start(1);
            }
            return voters.status(1).filter(VoterStatus::serving).isPresent();
          });
      assertThat(has(voters.session(1), "/kept")).isTrue();
      assertThat(folder(voters, 1).resolve("differed/currentEpoch")).hasContent("damaged");
    }
  }

  /** Its log skips to a new term, as if damage had ended a file early. It would be elected. */
  @Test
  void aVoterWithAGapBeforeATermNeverLeads() throws Exception {
    try (VoterTestCluster voters = new VoterTestCluster(dir, 3)) {
      awaitLoggedByAll(voters, voters.session(2));
      create(voters.session(2), "/kept", 0);
      awaitLoggedByAll(voters, voters.session(2));
      voters.kill(1, 2, 3);
      Path log = newestLog(voters, 3);
      List<String> earlier = DurableFiles.names(log.getParent(), "snapshot.*");
      for (int id = 1; id <= 3; id++) {
        voters.start(id);
      }
      awaitLoggedByAll(voters, voters.session(2));
      voters.kill(1, 2, 3);
      endBefore(log, "/kept");
      // A leader takes one when its term begins, and then has no need of the older log.
      for (String snapshot : DurableFiles.names(log.getParent(), "snapshot.*")) {
        if (!earlier.contains(snapshot)) {
          Files.delete(log.resolveSibling(snapshot));
        }
      }
      for (int id = 1; id <= 3; id++) {
        voters.start(id);
      }

      StorageTestCluster.await("voter 3 to end", () -> !voters.runs(3));
      assertThat(voters.node(3).path("logs/voter.log"))
          .content()
          .contains("differs from its own log");
      voters.start(3);
      assertThat(has(voters.session(3), "/kept")).isTrue();
    }
  }

  @Test
  void aFollowerThatCannotRereadItsLogEnds() throws Exception {
    try (VoterTestCluster voters = new VoterTestCluster(dir, 3)) {
      voters.awaitServing(1, 2, 3);
      int leader = voters.awaitAny(VoterStatus::leads);
      int[] followers = voters.others(leader);
      ZooKeeper session = voters.session(leader);
      create(session, "/rotten", 0);
      awaitLoggedByAll(voters, session);
      Path log = newestLog(voters, followers[0]);
      overwrite(log, Files.readString(log, ISO_8859_1).indexOf("/rotten"), new byte[] {'.'});
      voters.kill(leader);

      StorageTestCluster.await("the follower to end", () -> !voters.runs(followers[0]));
      assertThat(voters.runs(followers[1])).isTrue();
    }
  }

  @Test
  void aVoterWithTooHighAPromiseRejoinsWithoutAnElection() throws Exception {
    try (VoterTestCluster voters = new VoterTestCluster(dir, 3)) {
      voters.awaitServing(1, 2, 3);
      int follower = voters.others(voters.awaitAny(VoterStatus::leads))[0];
      voters.kill(follower);
      Files.writeString(folder(voters, follower).resolve("version-2/acceptedEpoch"), "99");
      voters.start(follower);
      voters.awaitServing(follower);
    }
  }

  private static Path newestLog(VoterTestCluster voters, int id) throws IOException {
    File[] files = folder(voters, id).resolve("version-2").toFile().listFiles();
    File[] logs = FileTxnLog.getLogFiles(files, 0);
    return logs[logs.length - 1].toPath();
  }

  /**
   * Damages the end mark of the record with this text, which ZooKeeper takes for the file's end.
   */
  private static void endBefore(Path log, String text) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(log));
    int inside = Files.readString(log, ISO_8859_1).indexOf(text);
    int end = 16;
    while (end <= inside) {
      end += 12 + bytes.getInt(end + 8) + 1;
    }
    overwrite(log, end - 1, new byte[1]);
  }

  private static void overwrite(Path file, long position, byte[] bytes) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(bytes), position);
    }
  }

  /** Of voters that are level, the one with the highest id would be elected. */
  @Test
  void aVoterWhoseTreeDiffersFromItsOwnLogDoesNotLead() throws Exception {
    try (VoterTestCluster voters = new VoterTestCluster(dir, 3)) {
      ZooKeeper session = voters.session(2);
      create(session, "/kept", 0);
      restartAll(voters, session, 3, (tree, last) -> tree.deleteNode("/kept", last));

      assertEndsAndIsRepaired(voters, session, 3);
      assertThat(voters.node(3).path("logs/voter.log"))
          .content()
          .contains("differs from its own log");
    }
  }

  /**
   * The others may have elected another and made ledgers, which a bookie would take for deleted.
   */
  @Test
  void aLeaderThatHearsNoFollowerListsNoLedgersForABookie() throws Exception {
    try (VoterTestCluster voters = new VoterTestCluster(dir, 3)) {
      voters.awaitServing(1, 2, 3);
      int leader = voters.awaitAny(VoterStatus::leads);
      ZooKeeper session = voters.session(leader);
      create(session, "/ledgers", 0);
      assertThat(LedgerZnodes.list(session, List.of(0))).isEmpty();

      for (int follower : voters.others(leader)) {
        voters.pause(follower);
      }
      assertThatThrownBy(() -> LedgerZnodes.list(session, List.of(0)))
          .isInstanceOf(IOException.class);
    }
  }

  /** ZooKeeper would wait 7 s for the login, and admit no follower meanwhile. */
  @Test
  void aLeaderHangsUpOnASilentLoginAndCanResign() throws Exception {
    try (VoterTestCluster voters = new VoterTestCluster(dir, 3, ResigningVoterMain.class)) {
      voters.awaitServing(1, 2, 3);
      int leader = voters.awaitAny(VoterStatus::leads);
      try (Socket silent = new Socket()) {
        silent.connect(voters.node(leader).address().socket(NodePort.VOTER_QUORUM));
        silent.setSoTimeout(6_500);
        silent.getInputStream().readAllBytes();
      }

      Files.createFile(voters.node(leader).path(ResigningVoterMain.SIGNAL));
      voters.awaitAny(voter -> voter.leads() && voter.id() != leader);
      assertThat(voters.node(leader).path("logs/voter.log"))
          .content()
          .contains("lets the others vote first");
    }
  }

  /** A voter that resigns once a file appears, as it does by itself on a bad network. */
  static final class ResigningVoterMain {
    static final String SIGNAL = "resign";

    public static void main(String[] args) throws Exception {
      Callable<?> resign =
          () -> {
            while (!Files.exists(Path.of(args[0], SIGNAL))) {
              Thread.sleep(100);
            }
            Iterables.filter(Thread.getAllStackTraces().keySet(), RecoveringQuorumPeer.class)
                .forEach(RecoveringQuorumPeer::resign);
            return null;
          };
      new Thread(new FutureTask<>(resign)).start();
      VoterMain.main(args);
    }
  }

  private static void create(ZooKeeper session, String znode, int bytes) throws Exception {
    StorageTestCluster.retry(
        () ->
            ZooKeeperClients.call(
                () -> {
                  try {
                    return session.create(znode, new byte[bytes], OPEN_ACL_UNSAFE, PERSISTENT);
                  } catch (KeeperException.NodeExistsException fromTheLastAttempt) {
                    return znode;
                  }
                }));
  }

  private static boolean has(ZooKeeper session, String znode) throws Exception {
    return StorageTestCluster.retry(
        () -> ZooKeeperClients.call(() -> session.exists(znode, false) != null));
  }

  private static void transact(ZooKeeper session, int times) {
    Stream.generate(() -> HedgedSessions.commit(session, Op.check("/", -1)))
        .limit(times)
        .toList()
        .forEach(CompletableFuture::join);
  }

  private static void awaitLoggedByAll(VoterTestCluster voters, ZooKeeper session)
      throws Exception {
    voters.awaitServing(1, 2, 3);
    String marker = "/" + UUID.randomUUID();
    create(session, marker, 0);
    for (int id = 1; id <= 3; id++) {
      Path data = folder(voters, id).resolve("version-2");
      StorageTestCluster.await("the log in " + data, () -> anyFileHolds(data, marker));
    }
  }

  private static boolean anyFileHolds(Path folder, String text) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          return true;
        }
      }
      return false;
    }
  }

  private interface DiskDamage {
    void apply(DataTree tree, long lastZxid) throws KeeperException;
  }

  /** One of them starts from a snapshot with the right last transaction and a damaged tree. */
  private static void restartAll(
      VoterTestCluster voters, ZooKeeper session, int wrong, DiskDamage damage) throws Exception {
    awaitLoggedByAll(voters, session);
    for (int id = 1; id <= 3; id++) {
      voters.kill(id);
    }
    File folder = folder(voters, wrong).toFile();
    FileTxnSnapLog files = new FileTxnSnapLog(folder, folder);
    DataTree tree = new DataTree();
    ConcurrentHashMap<Long, Integer> sessions = new ConcurrentHashMap<>();
    damage.apply(tree, files.restore(tree, sessions, (header, transaction, digest) -> {}));
    files.save(tree, sessions, /* syncSnap= */ true);
    files.close();
    for (int id = 1; id <= 3; id++) {
      voters.start(id);
    }
  }

  private static void assertEndsAndIsRepaired(VoterTestCluster voters, ZooKeeper session, int wrong)
      throws Exception {
    StorageTestCluster.await(
        "voter " + wrong + " to end",
        () -> {
          if (voters.runs(wrong)) {
            transact(session, 20);
          }
          return !voters.runs(wrong);
        });
    voters.start(wrong);
    for (int id = 1; id <= 3; id++) {
      assertThat(has(voters.session(id), "/kept")).as("voter %d", id).isTrue();
    }
    assertThat(Arrays.stream(voters.others(wrong))).allMatch(voters::runs);
  }

  private static Path folder(VoterTestCluster voters, int id) {
    return voters.node(id).path("voter/" + id);
  }
}
