package coref.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.ApiConstants;
import coref.client.CorefClient;
import coref.client.watchlists.WatchlistClient;
import coref.inference.schema.EntityIds;
import coref.server.gateway.http.AccessTokens;
import coref.server.gateway.http.TokenRole;
import coref.store.watchlists.OwnedWatchlists;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Who may do what with stored lists, and how long they last. Random histories judge the reports.
 */
@Timeout(300)
class WatchlistsTest {
  private static final String LIST = "/v1/watchlists/case-17";

  @TempDir Path folder;
  private BackupFixture service;
  private CorefClient ana;
  private WatchlistClient hers;
  private String token;

  @BeforeEach
  void start() throws Exception {
    service = new BackupFixture(folder.resolve("old"), 3);
    service.resolve(0, 20);
    ana = reader("ana");
    hers = new WatchlistClient(ana);
  }

  private CorefClient reader(String name) throws Exception {
    service.setRights(name, "read");
    return service.clientWith(service.createToken(name).path("token").asText());
  }

  @AfterEach
  void stop() throws IOException {
    service.close();
  }

  private static List<String> ids(long first, long count) {
    return LongStream.range(first, first + count)
        .mapToObj(i -> EntityIds.format(i << 40 | (i % 7 == 0 ? 5 : 0)))
        .toList();
  }

  private static List<JsonNode> changes(WatchlistClient lists, String field) throws Exception {
    List<JsonNode> found = new ArrayList<>();
    var unused = lists.changes("case-17", null, page -> page.get(field).forEach(found::add));
    return found;
  }

  @Test
  void theListsOfASharedTokenGoWithIt() throws Exception {
    String read = new AccessTokens(service.secret()).of(TokenRole.READ);
    new WatchlistClient(service.clientWith(read)).set("case-17", ids(1, 3));

    service.client.revokeToken("read");

    JsonNode entries = service.client.get("/v1/audit?action=delete_watchlists").path("entries");
    assertThat(entries.findValues("details"))
        .extracting(it -> it.path("user").asText())
        .containsExactly("shared read");
  }

  @Test
  void aListIsItsOwnersAloneAndGoesWithTheUser() throws Exception {
    hers.set("case-17", ids(1, 3));
    WatchlistClient bobs = new WatchlistClient(reader("bob"));
    assertThat(bobs.list()).isEmpty();
    assertThatThrownBy(() -> bobs.entities("case-17")).hasMessageContaining("404");
    assertThatThrownBy(() -> service.client.get(LIST + "/changes")).hasMessageContaining("404");
    bobs.delete("case-17");
    assertThat(hers.entities("case-17")).isEqualTo(ids(1, 3));

    service.client.removeUser("ana");

    assertThat(new WatchlistClient(reader("ana")).list()).isEmpty();
  }

  @Test
  void aReadOnlyTokenReadsButDoesNotChange() throws Exception {
    hers.set("case-17", ids(1, 3));
    JsonNode token = service.client.post("/v1/tokens", "{\"user\":\"ana\",\"read_only\":true}");
    WatchlistClient limited = new WatchlistClient(service.clientWith(token.path("token").asText()));

    assertThatThrownBy(() -> limited.delete("case-17")).hasMessageContaining("403");
    assertThatThrownBy(() -> limited.add("case-17", ids(5, 1))).hasMessageContaining("403");
    assertThat(limited.entities("case-17")).isEqualTo(ids(1, 3));
  }

  @Test
  void aLateTryDoesNotBringADeletedListBack() throws Exception {
    ana.put(LIST + "?version=0", Map.of("entities", ids(1, 3)));
    hers.delete("case-17");

    assertThatThrownBy(() -> ana.put(LIST + "?version=0", Map.of("entities", ids(1, 3))))
        .hasMessageContaining("409");
    assertThat(hers.list()).isEmpty();
  }

  @Test
  void aRetryUndoesNothingHoweverManyChangesCameBetween() throws Exception {
    assertThat(retried("PUT", "set", 0).status()).isEqualTo(200);
    hers.add("case-17", ids(5, 1));
    assertThat(retried("PUT", "set", 0).status()).isEqualTo(200);
    assertThat(hers.entities("case-17")).isEqualTo(ids(5, 1));
    assertThat(retried("PUT", "other", 0).json().path("version").asLong()).isEqualTo(2);

    assertThat(retried("DELETE", "delete", 2).status()).isEqualTo(200);
    assertThat(retried("PUT", "set", 0).status()).isEqualTo(200);
    assertThat(hers.list()).isEmpty();
    for (int changes = 1; changes <= OwnedWatchlists.MAX_KEYS + 1; changes++) {
      hers.add("case-17", ids(changes, 1));
      var answer = retried("DELETE", "delete", 2);
      assertThat(answer.status()).isEqualTo(changes < OwnedWatchlists.MAX_KEYS ? 200 : 409);
      assertThat(answer.json().has("version")).isEqualTo(answer.status() == 200);
      assertThat(hers.entities("case-17")).hasSize(changes);
    }
  }

  private GatewayFixture.TestResponse retried(String method, String key, long version)
      throws Exception {
    if (token == null) {
      token = service.createToken("ana").path("token").asText();
    }
    return GatewayFixture.send(
        HttpRequest.newBuilder(URI.create(service.url() + LIST + "?version=" + version))
            .header("Authorization", "Bearer " + token)
            .header(ApiConstants.IDEMPOTENCY_KEY_HEADER, key)
            .method(
                method, BodyPublishers.ofString(method.equals("PUT") ? "{\"entities\":[]}" : "")));
  }

  @Test
  void theLongestListIsPagedWholeAndMoreIsRefused() throws Exception {
    List<String> most = ids(1, 100_000);
    hers.set("case-17", most);
    hers.set("second", most);

    assertThat(hers.entities("case-17")).isEqualTo(most);
    assertThat(changes(hers, "unknown").stream().map(JsonNode::asText).toList()).isEqualTo(most);
    assertThatThrownBy(() -> hers.add("case-17", ids(0, 1))).hasMessageContaining("the limit");
    assertThatThrownBy(() -> hers.add("third", ids(0, 1))).hasMessageContaining("in all");
    assertThatThrownBy(() -> hers.set("case-17", ids(0, 100_001))).hasMessageContaining("400");
    assertThat(hers.remove("case-17", ids(1, 10)).size()).isEqualTo(99_990);
  }

  @Test
  void aBusyListsReportTakesMorePagesAndCutsNoEntityShort() throws Exception {
    int companies = 300;
    int filings = 100;
    fileFor(companies, 0, 1);
    List<String> followed = new ArrayList<>();
    for (int company = 0; company < companies; company++) {
      followed.add(service.entityOf("c" + company + "-0"));
    }
    hers.set("case-17", followed);
    fileFor(companies, 1, filings);

    assertThat(changes(hers, "entities"))
        .allSatisfy(it -> assertThat(it.path("truncated").asBoolean()).isFalse())
        .allSatisfy(it -> assertThat(it.path("gained").size()).isEqualTo(filings))
        .extracting(it -> it.path("id").asText())
        .containsExactlyInAnyOrderElementsOf(followed);
  }

  private void fileFor(int companies, int firstFiling, int filings) throws Exception {
    String line =
        "{\"id\":\"c%d-%d\",\"type\":\"company\",\"name\":\"%s Ltd\",\"identifier\":\"R%d\"}\n";
    for (int company = 0; company < companies; company++) {
      Random random = new Random(company);
      String name = random.ints(12, 'a', 'z' + 1).mapToObj(Character::toString).collect(joining());
      int number = random.nextInt(10_000_000, 100_000_000);
      StringBuilder lines = new StringBuilder();
      for (int filing = firstFiling; filing < firstFiling + filings; filing++) {
        lines.append(line.formatted(company, filing, name, number));
      }
      service.client.ingest(lines.toString().getBytes(UTF_8));
    }
    service.settle();
  }

  @Test
  void wrongRequestsChangeNothing() throws Exception {
    hers.set("case-17", ids(1, 3));
    hers.set("other", ids(1, 3));
    String cursor = ana.get(LIST + "/changes?limit=1").path("next").asText();

    assertThatThrownBy(() -> hers.add("case-17", List.of("Ada"))).hasMessageContaining("400");
    assertThatThrownBy(() -> hers.add("a b", ids(1, 1))).hasMessageContaining("400");
    assertThatThrownBy(() -> hers.markSeen("case-17", 999)).hasMessageContaining("400");
    assertThatThrownBy(() -> ana.put(LIST, Map.of("add", ids(9, 1)))).hasMessageContaining("400");
    assertThatThrownBy(() -> ana.get("/v1/watchlists/other/changes?cursor=" + cursor))
        .hasMessageContaining("400");
    assertThat(hers.entities("case-17")).isEqualTo(ids(1, 3));
  }

  @Test
  void theTrailSaysWhoChangedAListAndWhomAReportShowedButNotItsName() throws Exception {
    service.client.putInOrder("/v1/audit/settings", Map.of("log_searches", true));
    String followed = service.entityOf("m1");
    hers.set("case-17", List.of(followed));
    service.client.erase("m1");
    service.settle();

    assertThat(changes(hers, "entities"))
        .singleElement()
        .satisfies(it -> assertThat(it.path("lost").toString()).isEqualTo("[\"m1\"]"));
    JsonNode trail = service.client.get("/v1/audit?user=ana");
    assertThat(trail.findValuesAsText("action")).contains("change_watchlist");
    assertThat(trail.toString()).doesNotContain("case-17");
    assertThat(service.client.get("/v1/audit?user=ana&about=" + followed).findValuesAsText("route"))
        .containsExactly("/v1/watchlists/{name}/changes");
  }

  @Test
  void aBackupBringsBackTheListsAndTheirReportsGoOn() throws Exception {
    Path target = folder.resolve("backup");
    List<String> followed = List.of(service.entityOf("m1"), service.entityOf("m2"));
    hers.set("case-17", followed);
    hers.set("closed", followed);
    String token = service.createToken("ana").path("token").asText();
    service.backUp(target);
    hers.delete("closed");
    service.client.erase("m2");
    service.settle();
    service.backUp(target);
    List<JsonNode> before = changes(hers, "entities");
    service.close();

    service = new BackupFixture(folder.resolve("new"), 5);
    service.restore(target, null);
    service.confirmTokens();

    WatchlistClient restored = new WatchlistClient(service.clientWith(token));
    assertThat(restored.list())
        .extracting(WatchlistClient.Summary::name)
        .containsExactly("case-17");
    assertThat(restored.entities("case-17")).isEqualTo(followed);
    assertThat(changes(restored, "entities")).isNotEmpty().isEqualTo(before);
  }
}
