package coref.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;

import coref.cluster.node.FreePorts;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StatusPortTest {
  /** Elections depend on these ports. */
  @Test
  void strangersWhoTrickleKeepNobodyFromAnAnswer(@TempDir Path folder) throws Exception {
    ClusterSecret secret = ClusterSecret.readOrCreate(folder.resolve("secret"));
    NodeAddress node = FreePorts.blocks(1, Optional.empty(), List.of()).get(0);
    List<Socket> strangers = new ArrayList<>();
    try (StatusPort unused =
        new StatusPort(node.socket(NodePort.SUPERVISOR), secret, () -> "well")) {
      Optional<String> answer;
      do {
        for (int i = 0; i < 300; i++) {
          strangers.add(new Socket(node.host(), node.port(NodePort.SUPERVISOR)));
        }
        strangers.removeIf(stranger -> !trickle(stranger));
        answer = StatusPort.ask(node, NodePort.SUPERVISOR, secret, String.class);
      } while (answer.isEmpty());
      assertThat(answer).contains("well");
    } finally {
      for (Socket stranger : strangers) {
        stranger.close();
      }
    }
  }

  /** One more byte of a long message. Returns whether the connection is still open. */
  private static boolean trickle(Socket stranger) {
    try {
      stranger.getOutputStream().write(0x7f);
      return true;
    } catch (IOException hungUp) {
      return false;
    }
  }
}
