package coref.server.gateway;

import static coref.server.gateway.GatewayFixture.mentions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.server.gateway.http.GatewayLimits;
import coref.store.export.ExportFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What clients see of a split. */
@Timeout(240)
class SplitTest {
  @TempDir Path folder;
  private GatewayFixture fixture;

  @BeforeEach
  void start() throws IOException {
    fixture = new GatewayFixture(folder.resolve("data"), GatewayLimits.DEFAULT);
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void noIdScoreOrAnswerChanges() throws Exception {
    long epoch = fixture.resolve(mentions(0, 300));
    List<String> paths = new ArrayList<>(List.of("/v1/search?name=Person"));
    IntStream.range(0, 20).forEach(i -> paths.add("/v1/mentions/m" + i + "/explanation"));
    paths.add("/v1/snapshots/" + epoch);
    List<JsonNode> answers = answers(paths);
    Set<String> assignment = assignment();

    fixture.split();
    fixture.split();

    assertThat(answers(paths)).isEqualTo(answers);
    assertThat(assignment()).isEqualTo(assignment);
    assertThat(fixture.get("/v1/snapshots/" + epoch + "/assignments").response().body().lines())
        .containsExactlyInAnyOrderElementsOf(assignment);
    fixture.resolve(mentions(300, 50));
    assertThat(assignment()).hasSize(350);
  }

  /** With 96 and 192 shards, the epochs have directories. */
  @Test
  void theFeedAndItsCursorsOutlastSplits() throws Exception {
    Map<String, List<JsonNode>> feeds = new LinkedHashMap<>();
    List<JsonNode> all = new ArrayList<>();
    long from = 0;
    for (int splits = 0; splits <= 6; splits++) {
      if (splits > 0) {
        fixture.split();
      }
      long to = fixture.resolve(mentions(8 * splits, 8));
      String query = "from=%d&to=%d".formatted(from, to);
      all.addAll(changes(query));
      String rest =
          "cursor=" + fixture.client().get("/v1/changes?from=0&limit=3").path("next").asText();
      feeds.put(query, changes(query));
      feeds.put(rest, List.copyOf(all.subList(3, all.size())));
      from = to;
    }

    assertThat(changes("from=0")).isEqualTo(all);
    for (var feed : feeds.entrySet()) {
      assertThat(changes(feed.getKey())).isNotEmpty().isEqualTo(feed.getValue());
    }
  }

  @Test
  void aRepeatedRequestChangesNothingAndAnyOtherNumberIsRefused() throws Exception {
    fixture.split();
    fixture.client().request("/v1/split?shards=6");
    assertThatThrownBy(() -> fixture.client().request("/v1/split?shards=24"))
        .hasMessageContaining("a split makes 12");
    assertThatThrownBy(() -> fixture.client().request("/v1/split")).hasMessageContaining("missing");

    fixture.resolve(mentions(0, 10));
    assertThat(fixture.client().latest().path("shards").asInt()).isEqualTo(6);
  }

  private Set<String> assignment() throws Exception {
    return ExportContents.from(fixture.client(), folder).lines(ExportFile.ASSIGNMENTS);
  }

  private List<JsonNode> answers(List<String> paths) throws Exception {
    List<JsonNode> answers = new ArrayList<>();
    for (String path : paths) {
      answers.add(((ObjectNode) fixture.client().get(path)).without(List.of("epoch", "next")));
    }
    return answers;
  }

  private List<JsonNode> changes(String query) throws Exception {
    JsonNode page = fixture.client().get("/v1/changes?limit=5&" + query);
    List<JsonNode> changes = new ArrayList<>();
    page.path("changes").forEach(changes::add);
    if (page.path("next").isTextual()) {
      changes.addAll(changes("cursor=" + page.path("next").asText()));
    }
    return changes;
  }
}
