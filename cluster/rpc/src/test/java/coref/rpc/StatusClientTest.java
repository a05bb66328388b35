package coref.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeConfig;
import coref.config.NodePort;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StatusClientTest {
  private NodeConfig node;

  @BeforeEach
  void plan(@TempDir Path folder) throws IOException {
    node = TestNodes.ofNewCluster(folder, Map.of());
  }

  private Optional<String> ask() throws IOException {
    return StatusClient.of(node).ask(node.address(), NodePort.SUPERVISOR, String.class);
  }

  /** On a busy machine an answer can come too late. */
  private String askUntilAnswered() throws IOException {
    Optional<String> answer;
    do {
      answer = ask();
    } while (answer.isEmpty());
    return answer.get();
  }

  @Test
  void aStatusIsNeverOlderThanItsQuestionAndASilentOrEndedProcessHasNone() throws Exception {
    AtomicReference<String> status = new AtomicReference<>("before");
    try (StatusServer unused = new StatusServer(node, NodePort.SUPERVISOR, status::get)) {
      assertThat(askUntilAnswered()).isEqualTo("before");
      status.set("after");
      assertThat(askUntilAnswered()).isEqualTo("after");
    }
    assertThat(ask()).isEmpty();
    try (ServerSocket paused = new ServerSocket()) {
      paused.bind(node.address().socket(NodePort.SUPERVISOR));
      assertThat(ask()).isEmpty();
    }
    try (StatusServer unused = new StatusServer(node, NodePort.SUPERVISOR, () -> "restarted")) {
      assertThat(askUntilAnswered()).isEqualTo("restarted");
    }
  }

  /** It has the same secret, and would be heard as a member whose status lacks the cluster. */
  @Test
  void aPeerOfTheOlderVersionIsHungUpOn(@TempDir Path folder) throws Exception {
    node = TestNodes.ofNewCluster(folder, Map.of("node-tls", "off"));
    try (StatusServer unused = new StatusServer(node, NodePort.SUPERVISOR, () -> "well");
        Socket old = new Socket(node.address().host(), node.address().port(NodePort.SUPERVISOR))) {
      old.getOutputStream().write(("coref/1 " + "0".repeat(32)).getBytes(UTF_8));
      assertThat(old.getInputStream().read()).isEqualTo(-1);
    }
  }

  /** Elections depend on these ports. */
  @Test
  void strangersWhoTrickleKeepNobodyFromAnAnswer() throws Exception {
    List<Socket> strangers = new ArrayList<>();
    try (StatusServer unused = new StatusServer(node, NodePort.SUPERVISOR, () -> "well")) {
      Optional<String> answer;
      do {
        for (int i = 0; i < 300; i++) {
          strangers.add(
              new Socket(node.address().host(), node.address().port(NodePort.SUPERVISOR)));
        }
        strangers.removeIf(stranger -> !trickle(stranger));
        answer = ask();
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
