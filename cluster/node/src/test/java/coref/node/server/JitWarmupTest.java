package coref.node.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import coref.query.results.HandleRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class JitWarmupTest {
  private final AtomicLong sleptMillis = new AtomicLong();
  private long corpus = 1_000_000;
  private String sampleUrl;

  /** What is asked, after the sample, of a gateway that has one mention. */
  private List<String> asked(LongSupplier queries, JitWarmup.Backlog backlog) throws IOException {
    List<String> paths = new CopyOnWriteArrayList<>();
    HttpServer gateway =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext(
        "/",
        exchange -> {
          paths.add(exchange.getRequestURI().toString());
          byte[] body = "{\"id\":\"f#1\",\"name\":\"Ada\",\"entity\":\"e1\"}\n".getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    gateway.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + gateway.getAddress().getPort());
      new JitWarmup(url, "token", () -> corpus, queries, backlog, sleptMillis::addAndGet).run();
      sampleUrl = paths.get(0);
      return paths.subList(1, paths.size());
    } finally {
      gateway.stop(0);
    }
  }

  @Test
  void aQuietServerIsAskedEachKindOfQuestion() throws IOException {
    assertThat(asked(() -> 0, () -> 2_000))
        .containsExactly(
            "/v1/mentions/f%231", "/v1/entities/e1?limit=10", "/v1/search?similar=true&name=Ada");
  }

  @Test
  void theSampleOfALargeCorpusIsAPartThatTheServiceOffers() throws IOException {
    corpus = 384_000_000;
    assertThat(asked(() -> 0, () -> 0)).hasSize(3);
    String[] words = sampleUrl.split("[=&]", -1);
    assertThat(HandleRange.of(Integer.parseInt(words[1]), Integer.parseInt(words[3])))
        .isNotEqualTo(HandleRange.ALL);
  }

  @Test
  void aFeedSlowsTheQuestionsDown() throws IOException {
    assertThat(asked(() -> 0, () -> 0)).hasSize(3);
    long whenIdle = sleptMillis.getAndSet(0);
    assertThat(asked(() -> 0, () -> 500)).hasSize(3);
    assertThat(sleptMillis.get()).isGreaterThan(20 * whenIdle);
  }

  @Test
  void aServerUnderLoadIsLeftAlone() throws IOException {
    AtomicLong queries = new AtomicLong();
    assertThat(asked(() -> queries.addAndGet(100), () -> 0)).isEmpty();
  }

  @Test
  void nothingIsAskedDuringALargeEpoch() throws IOException {
    AtomicLong queries = new AtomicLong();
    AtomicLong looks = new AtomicLong();
    JitWarmup.Backlog untilAnalystsHaveWarmedIt =
        () -> {
          queries.set(looks.incrementAndGet() < 2 ? 0 : 10_000);
          return 500_000;
        };
    assertThat(asked(queries::get, untilAnalystsHaveWarmedIt)).isEmpty();
  }
}
