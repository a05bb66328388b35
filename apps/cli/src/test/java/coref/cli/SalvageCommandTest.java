package coref.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SalvageCommandTest {
  /** Each consent is carried out at once, and further damage is listed with the first. */
  private final AtomicInteger salvages = new AtomicInteger();

  @TempDir Path temporary;

  @Test
  void itListsEverySalvageThatItConsentedTo() throws IOException {
    assertThat(salvage()).isEqualTo("list 1\nlist 2\n");
  }

  @Test
  void itSavesTheListOfAnEarlierSalvageBeforeItReplacesThat() throws IOException {
    salvages.set(1);

    assertThat(salvage()).isEqualTo("list 2\n");
    try (Stream<Path> files = Files.list(temporary);
        InputStream saved =
            new GZIPInputStream(Files.newInputStream(files.findAny().orElseThrow()))) {
      assertThat(saved).hasContent("list 1\n");
    }
  }

  @Test
  void itDoesNotConsentIfItHasNowhereToSaveThatList() throws IOException {
    salvages.set(1);
    Files.delete(temporary);

    assertThat(salvage()).isEmpty();
    assertThat(salvages).hasValue(1);
  }

  @Test
  void norIfThereIsNoRoomForIt() throws IOException {
    salvages.set(1);

    assertThat(salvage("sh", "-c", "ulimit -f 0; exec \"$@\" --retry-for=1", "sh")).isEmpty();
    assertThat(salvages).hasValue(1);
  }

  private String salvage(String... wrapper) throws IOException {
    HttpServer service = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    service.createContext("/", this::answer);
    service.start();
    ProcessBuilder command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Djava.io.tmpdir=" + temporary,
            "-XX:-UsePerfData",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "salvage",
            "--url=http://127.0.0.1:" + service.getAddress().getPort());
    command.command().addAll(0, List.of(wrapper));
    command.redirectError(Redirect.DISCARD).environment().put("COREF_TOKEN", "any");
    try (InputStream out = command.start().getInputStream()) {
      return new String(out.readAllBytes(), UTF_8);
    } finally {
      service.stop(0);
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    if (exchange.getRequestMethod().equals("POST")) {
      salvages.incrementAndGet();
    }
    int done = salvages.get();
    exchange.getResponseHeaders().set("Content-Type", "application/json");
    exchange.sendResponseHeaders(200, 0);
    boolean isList = exchange.getRequestURI().getPath().endsWith("/list");
    String status =
        "{\"status\":\"requested\",\"epochs\":{},\"lost\":{\"needs_salvage\":%s,\"ledgers\":[],\"last_salvage\":%s}}"
            .formatted(done < 2, done == 0 ? null : "{\"epoch\":" + done + "}");
    try (OutputStream body =
        isList ? new GZIPOutputStream(exchange.getResponseBody()) : exchange.getResponseBody()) {
      body.write((isList ? "list " + done + "\n" : status).getBytes(UTF_8));
    }
  }
}
