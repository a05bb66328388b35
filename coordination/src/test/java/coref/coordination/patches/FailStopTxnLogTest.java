package coref.coordination.patches;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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

final class FailStopTxnLogTest {
  @TempDir File dir;

  @Test
  void aLogIsReplayedAcrossLeaders() throws IOException {
    write(0, 0x1_00000001L, 0x1_00000002L, 0x3_00000001L, 0x3_00000002L);
    assertThat(replay()).isEqualTo(0x3_00000002L);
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

  private void write(long snapshot, long... transactions) throws IOException {
    FailStopTxnLog log = new FailStopTxnLog(dir);
    DataTree tree = new DataTree();
    tree.lastProcessedZxid = snapshot;
    log.save(tree, new ConcurrentHashMap<>(), false);
    for (long zxid : transactions) {
      TxnHeader header = new TxnHeader(1, 1, zxid, 0, OpCode.error);
      log.append(new Request(1, 1, OpCode.error, header, new ErrorTxn(0), zxid));
    }
    log.commit();
    log.close();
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
