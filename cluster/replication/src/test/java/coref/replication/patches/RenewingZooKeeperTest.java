package coref.replication.patches;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import coref.config.ClusterSecret;
import coref.config.NodeAddress;
import coref.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
final class RenewingZooKeeperTest {
  /** Its first session knows only that voter, which may be gone for good. */
  @Test
  @Timeout(value = 60, threadMode = SEPARATE_THREAD)
  void connectingGivesUpOnAFirstVoterThatNeverAnswersHoweverLongRequestsWait(@TempDir Path dir)
      throws Exception {
    Path secret = dir.resolve("secret");
    ClusterSecret.readOrCreate(secret);
    List<NodeAddress> dead =
        Stream.of("127.0.0.1:200", "127.0.0.1:230", "127.0.0.1:260")
            .map(NodeAddress::parse)
            .toList();
    NodeConfig node =
        new NodeConfig(
            "a", dir.toString(), dead.get(0), dead, secret.toString(), 4, 1, 4096, 60, Map.of());
    assertThatThrownBy(() -> new RenewingZooKeeper(node, RenewingZooKeeper.NO_TIMEOUT))
        .as("while no voter says that it serves")
        .isInstanceOf(IOException.class);
    RenewingZooKeeper zooKeeper =
        new RenewingZooKeeper(node, RenewingZooKeeper.NO_TIMEOUT, "127.0.0.1:201");
    try {
      assertThatThrownBy(zooKeeper::connect).isInstanceOf(KeeperException.class);
    } finally {
      zooKeeper.close();
    }

    // A thread that was about to connect ends the JVM if this fails.
    Files.delete(secret);
    assertThat(zooKeeper.createZooKeeper().getState().isAlive()).isFalse();
  }
}
