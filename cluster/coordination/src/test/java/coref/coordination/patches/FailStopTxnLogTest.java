package coref.coordination.patches;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.common.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.txn.ErrorTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class FailStopTxnLogTest {
  @TempDir File dir;

  @Test
  void aLogIsReplayedAcrossLeaders() throws IOException {
    write(0, 0x1_00000001L, 0x1_00000002L, 0x3_00000001L, 0x3_00000002L);
    assertThat(replay()).isEqualTo(0x3_00000002L);
  }

  /** The power may fail at any byte of it, and before or after it gets its name. */
  @Test
  void aSnapshotThatWasBeingWrittenLosesNothing() throws IOException {
    write(0, 0x1_00000001L, 0x1_00000002L);
    byte[] whole = Files.readAllBytes(data().resolve("snapshot.0"));
    for (int length = 0; length <= whole.length; length++) {
      Files.write(data().resolve("snapshot.100000001.tmp"), Arrays.copyOf(whole, length));
      assertThat(replay()).as("with %d bytes", length).isEqualTo(0x1_00000002L);
    }
  }

  @Test
  void aLogWithAHoleIsRefused() throws IOException {
    write(0, 0x1_00000001L, 0x1_00000002L, 0x3_00000009L);
    assertThatThrownBy(this::replay).hasMessageContaining("between 0x100000002 and 0x300000009");
  }

  @Test
  void aHoleThatASnapshotCoversDoesNoHarm() throws IOException {
    write(0x3_00000008L, 0x1_00000001L, 0x1_00000002L, 0x3_00000009L);
    assertThat(replay()).isEqualTo(0x3_00000009L);
  }

  @Test
  void aRunningVoterNoticesThatItsLogEndsBeforeWhatItHasSynced() throws IOException {
    FailStopTxnLog log = new FailStopTxnLog(dir);
    TxnHeader header = new TxnHeader(1, 1, 0x1_00000001L, 0, OpCode.error);
    log.append(new Request(1, 1, OpCode.error, header, new ErrorTxn(0), header.getZxid()));
    log.commit();
    Path file = log.getDataLogDir().toPath().resolve("log.100000001");
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.wrap(new byte[] {1}), 16 + 8 + 2); // In the record's length.
    }

    assertThatThrownBy(() -> log.replayAllLogged(new DataTree(), new HashMap<>(), (a, b, c) -> {}))
        .hasMessageContaining("has logged 0x100000001");
    log.close();
  }

  /** ZooKeeper syncs a snapshot by way of a temporary file, which then takes its place. */
  @Test
  void aSnapshotIsSyncedThoughZooKeeperDoesNotAskForThat() throws IOException {
    FailStopTxnLog log = new FailStopTxnLog(dir);
    Path temporary = Files.createFile(log.getSnapDir().toPath().resolve("snapshot.0.tmp"));
    ZooKeeperServer server = new ZooKeeperServer(log);
    server.setZKDatabase(new ZKDatabase(log));

    server.takeSnapshot(/* syncSnap= */ false);

    assertThat(temporary).doesNotExist();
    log.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot.0", "log.100000001", "log.100000002", "currentEpoch", ""})
  void aDeletedFileOrFolderIsMissedAndPutBack(String name) throws IOException {
    FailStopTxnLog log = running();
    DurableFiles.deleteTree(data().resolve(name));

    assertThatThrownBy(log.files()::requireInPlace).hasMessageContaining(name + " has been");
    log.files().putBack();
    log.close();

    assertThat(replay()).isEqualTo(0x1_00000002L);
    assertThat(data().resolve("currentEpoch")).hasContent("1");
  }

  @Test
  void aLogThatIsEmptiedIsMissed() throws IOException {
    FailStopTxnLog log = running();
    Files.write(data().resolve("log.100000002"), new byte[0]);
    assertThatThrownBy(log.files()::requireInPlace).hasMessageContaining("log.100000002");
    log.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"snapshot.0", "log.100000001", "log.100000002", "currentEpoch"})
  void aFileThatIsCutAndRegainsItsLengthIsMissedAndPutBack(String name) throws IOException {
    FailStopTxnLog log = running();
    try (RandomAccessFile file = new RandomAccessFile(data().resolve(name).toFile(), "rw")) {
      long length = file.length();
      file.setLength(Math.min(length - 1, 20));
      file.setLength(length);
    }

    assertThatThrownBy(log.files()::requireInPlace).hasMessageContaining(name + " has been");
    log.files().putBack();
    log.close();

    assertThat(replay()).isEqualTo(0x1_00000002L);
    assertThat(data().resolve("currentEpoch")).hasContent("1");
  }

  @Test
  void aLogThatIsOverwrittenWithItsOlderCopyIsMissedAndPutBack() throws IOException {
    FailStopTxnLog log = running();
    byte[] older = Files.readAllBytes(data().resolve("log.100000002"));
    log.restore(new DataTree(), new HashMap<>(), (header, transaction, digest) -> {});
    commit(log, 0x1_00000003L);
    Files.write(data().resolve("log.100000002"), older);

    assertThatThrownBy(log.files()::requireInPlace).hasMessageContaining("log.100000002");
    log.files().putBack();
    log.close();

    assertThat(replay()).isEqualTo(0x1_00000003L);
  }

  @Test
  void aReplacedFolderIsNoticedAndLeftAsItIs() throws IOException {
    FailStopTxnLog log = running();
    Files.move(data(), data().resolveSibling("moved"));
    write(0, 0x1_00000001L);

    assertThatThrownBy(log.files()::requireInPlace).hasMessageContaining("snapshot.0");
    log.files().putBack();
    log.close();

    assertThat(replay()).isEqualTo(0x1_00000001L);
  }

  @Test
  void whatZooKeeperItselfReplacesOrDeletesIsNotMissed() throws IOException {
    FailStopTxnLog log = running();
    log.rollLog();
    commit(log, 0x1_00000003L);
    log.truncateLog(0x1_00000002L);
    DataTree tree = new DataTree();
    log.restore(tree, new HashMap<>(), (header, transaction, digest) -> {});
    commit(log, 0x2_00000001L);
    tree.lastProcessedZxid = 0x2_00000001L;
    log.save(tree, new ConcurrentHashMap<>(), false);
    log.save(tree, new ConcurrentHashMap<>(), false);

    log.files().requireInPlace();
    assertThat(log.files().list())
        .extracting(File::getName)
        .containsExactly("log.200000001", "snapshot.200000001");
    log.close();
  }

  @Test
  void aTermOutlastsOnlyALogThatStillHasWhatItBeganWith() throws IOException {
    FailStopTxnLog log = running();
    log.beginTerm(2, () -> {});
    log.rollLog();
    commit(log, 0x2_00000001L);
    log.close();

    assertThat(termAfterRestart(2)).isEqualTo(2);
    Files.delete(data().resolve("log.200000001"));
    assertThat(termAfterRestart(2)).isEqualTo(2);
    Files.delete(data().resolve("log.100000002"));
    assertThat(termAfterRestart(2)).isEqualTo(1);
    Files.delete(data().resolve("log.100000001"));
    assertThat(termAfterRestart(2)).isZero();
  }

  @Test
  void aTermNeedsNothingThatALeaderHasTruncatedOrThatWasNotSynced() throws IOException {
    FailStopTxnLog log = running();
    commit(log, 0x1_00000003L);
    log.truncateLog(0x1_00000002L);
    log.restore(new DataTree(), new HashMap<>(), (header, transaction, digest) -> {});
    TxnHeader header = new TxnHeader(1, 1, 0x2_00000001L, 0, OpCode.error);
    log.append(new Request(1, 1, OpCode.error, header, new ErrorTxn(0), header.getZxid()));
    log.beginTerm(3, () -> {});
    log.close();
    Files.delete(data().resolve("log.200000001"));

    assertThat(termAfterRestart(3)).isEqualTo(3);
  }

  @Test
  void aTermWhoseStartIsOutdatedOrDamagedIsDroppedButNotOneOfAnEarlierRelease() throws IOException {
    FailStopTxnLog log = running();
    log.beginTerm(3, () -> {});
    log.close();

    assertThat(termAfterRestart(2)).as("after a crash between the two files").isEqualTo(2);
    assertThat(termAfterRestart(4)).isEqualTo(1);
    Files.writeString(data().resolve("termStart"), "3\n");
    assertThat(termAfterRestart(3)).isEqualTo(1);
    Files.delete(data().resolve("termStart"));
    assertThat(termAfterRestart(3)).isEqualTo(3);
  }

  private long termAfterRestart(long claimed) throws IOException {
    FailStopTxnLog log = new FailStopTxnLog(dir);
    try {
      log.restore(new DataTree(), new HashMap<>(), (header, transaction, digest) -> {});
      return log.supportedTerm(claimed);
    } finally {
      log.close();
    }
  }

  /** It has read one log, and writes to another. */
  private FailStopTxnLog running() throws IOException {
    write(0, 0x1_00000001L);
    FailStopTxnLog log = new FailStopTxnLog(dir);
    log.restore(new DataTree(), new HashMap<>(), (header, transaction, digest) -> {});
    log.updateTerm(() -> Files.writeString(data().resolve("currentEpoch"), "1"));
    commit(log, 0x1_00000002L);
    return log;
  }

  private Path data() {
    return dir.toPath().resolve("version-2");
  }

  private void write(long snapshot, long... transactions) throws IOException {
    FailStopTxnLog log = new FailStopTxnLog(dir);
    DataTree tree = new DataTree();
    tree.lastProcessedZxid = snapshot;
    log.save(tree, new ConcurrentHashMap<>(), false);
    commit(log, transactions);
    log.close();
  }

  private static void commit(FailStopTxnLog log, long... transactions) {
    for (long zxid : transactions) {
      TxnHeader header = new TxnHeader(1, 1, zxid, 0, OpCode.error);
      log.append(new Request(1, 1, OpCode.error, header, new ErrorTxn(0), zxid));
    }
    log.commit();
  }

  private long replay() throws IOException {
    FailStopTxnLog log = new FailStopTxnLog(dir);
    try {
      return log.restore(new DataTree(), new HashMap<>(), (header, transaction, digest) -> {});
    } finally {
      log.close();
    }
  }
}
