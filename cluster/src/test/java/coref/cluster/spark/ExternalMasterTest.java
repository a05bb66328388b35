package coref.cluster.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import coref.cluster.config.ClusterSecret;
import coref.cluster.config.NodeAddress;
import coref.cluster.config.NodeConfig;
import coref.model.mentions.BadInputException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What an operator is told about a master that cannot be used. */
@Timeout(60)
final class ExternalMasterTest {
  private static final String MASTER = "spark://127.0.0.1:1";

  @TempDir Path dir;

  @Test
  void withAMasterNamedTheNodesStartNoneAndNoWorker() throws IOException {
    assertThat(SparkDaemons.of(node(Map.of()))).hasSize(2);
    assertThat(SparkDaemons.of(external("http://127.0.0.1:1"))).isEmpty();
  }

  @Test
  void aMasterWithoutASecretHasToBeAskedFor() {
    assertThatThrownBy(() -> SparkDaemons.of(node(Map.of("spark.master", MASTER))))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("spark.authenticate.secret.file");
  }

  @Test
  void onlyAStandaloneMasterWillDo() {
    assertThatThrownBy(() -> SparkDaemons.of(node(Map.of("spark.master", "yarn"))))
        .hasMessageContaining("expected spark://HOST:PORT");
  }

  @Test
  void anUnreachableMasterIsNamed() throws Exception {
    assertThat(problemWith("http://127.0.0.1:1"))
        .startsWith("No Spark master is active at " + MASTER);
  }

  @Test
  void anotherVersionIsNamed() throws Exception {
    HttpServer pages =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    pages.createContext(
        "/",
        exchange -> {
          String page =
              exchange.getRequestURI().getPath().startsWith("/json/")
                  ? "{\"status\":\"ALIVE\"}"
                  : "<span class=\"version\" style=\"margin-right: 15px;\">3.5.7</span>";
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(page.getBytes(UTF_8));
          exchange.close();
        });
    pages.start();
    try {
      assertThat(problemWith("http://127.0.0.1:" + pages.getAddress().getPort()))
          .contains("runs Spark 3.5.7, and the service needs 4.");
    } finally {
      pages.stop(0);
    }
  }

  @Test
  void aMasterThatRecoversIsNotBlamedForRefusingAKill() throws Exception {
    assertThatThrownBy(() -> killWhileTheApplicationIs("UNKNOWN", "UNKNOWN"))
        .hasMessageContaining("is recovering")
        .hasMessageNotContaining("killEnabled");
    assertThatThrownBy(() -> killWhileTheApplicationIs("RUNNING", "RUNNING"))
        .hasMessageContaining("refuses with 403");
    killWhileTheApplicationIs("RUNNING", null);
  }

  /** At a master that refuses. The second state is null if the application has ended by then. */
  private static void killWhileTheApplicationIs(String before, String after) throws IOException {
    AtomicReference<String> state = new AtomicReference<>(before);
    SparkPages.Client pages =
        (page, form) -> {
          if (form != null) {
            state.set(after);
            return new SparkPages.Response(403, "");
          }
          String application = "{\"id\":\"app-1\",\"name\":\"coref\",\"state\":\"" + state + "\"}";
          return new SparkPages.Response(
              200, "{\"activeapps\":[" + (state.get() == null ? "" : application) + "]}");
        };
    URI page = URI.create("http://127.0.0.1:1");
    new SparkMasters.ActiveMaster(new SparkMasters(MASTER, List.of(page), pages), page)
        .kill("coref");
  }

  @Test
  void aDriverDoesNotRegisterWithAMasterThatIsSilent() throws Exception {
    HttpServer pages =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    pages.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          String page = "{\"status\":\"ALIVE\",\"url\":\"spark://active:7077\"}";
          exchange.getResponseBody().write(page.getBytes(UTF_8));
          exchange.close();
        });
    pages.start();
    try (ServerSocket paused = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String both =
          "http://127.0.0.1:%d,http://127.0.0.1:%d"
              .formatted(paused.getLocalPort(), pages.getAddress().getPort());
      assertThat(SparkMasters.of(external(both)).active().addressesToRegisterWith())
          .containsExactly("active:7077");
    } finally {
      pages.stop(0);
    }
  }

  private String problemWith(String pages) throws Exception {
    try (SparkDriver driver = new SparkDriver(external(pages))) {
      while (driver.problem() == null) {
        Thread.sleep(10);
      }
      return driver.problem();
    }
  }

  private NodeConfig external(String pages) throws IOException {
    return node(
        Map.of("spark.master", MASTER, "spark.authenticate", "false", SparkMasters.PAGES, pages));
  }

  private NodeConfig node(Map<String, String> settings) throws IOException {
    Path secret = dir.resolve("secret");
    ClusterSecret.readOrCreate(secret);
    List<NodeAddress> seeds = Stream.of("a", "b", "c").map(NodeAddress::parse).toList();
    return new NodeConfig(
        "a", dir.toString(), seeds.get(0), seeds, secret.toString(), 4, 1, 4096, 60, settings);
  }
}
