package coref.server.gateway;

import static coref.server.gateway.GatewayFixture.TOKENS;
import static coref.server.gateway.QueryEndpointsTest.problem;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import coref.client.CorefClient;
import coref.client.backup.AuditClient;
import coref.rpc.EventLoop;
import coref.server.gateway.GatewayFixture.TestResponse;
import coref.server.gateway.access.Authenticator;
import coref.server.gateway.access.UserTable;
import coref.server.gateway.http.AccessTokens;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.ListenAddress;
import coref.server.gateway.http.Right;
import coref.server.gateway.http.Route;
import coref.server.gateway.http.TokenRole;
import coref.server.local.LocalService;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Named users, their rights and tokens, and the audit trail. */
@Tag("slow")
class UsersTest {
  private static final String ADMIN = TOKENS.of(TokenRole.ADMIN);
  private static final String SAME = "{\"kind\":\"same\",\"mentions\":[\"m0\",\"m1\"]";

  @TempDir Path folder;
  private GatewayFixture fixture;
  private CompletableFuture<Void> roundEnds;

  @BeforeEach
  void start() throws IOException {
    fixture = new GatewayFixture(folder, GatewayLimits.DEFAULT);
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void eachRightOpensItsOwnRoutesAndNoOthers() throws Exception {
    for (Right right : EnumSet.range(Right.READ, Right.ADMIN)) {
      String token = tokenOfNewUser("only-" + right.label(), right.label());
      for (Route route : fixture.gateway.routes()) {
        TestResponse answer =
            send(token, route.method(), route.path().replaceAll("\\{.*}", "0"), "");
        boolean copiesMentions =
            route.path().endsWith("/superseded")
                || (route.method() + route.path()).equals("POST/v1/backups");
        if (right == Right.ADMIN && copiesMentions) {
          assertThat(detail(answer, 403)).contains("needs the right \"read", "has only: admin");
        } else if (right == Right.ERASE && route.path().endsWith("{epoch}/unserved")) {
          assertThat(detail(answer, 403)).contains("needs the right \"read", "has only: erase");
        } else if (right == Right.EXPORT && route.right() == right) {
          assertThat(detail(answer, 403)).contains("needs the right \"read", "has only: export");
        } else if (route.right() == null || route.right().isMetBy(Set.of(right))) {
          assertThat(answer.status()).as(route.path()).isNotIn(401, 403).isLessThan(500);
        } else {
          assertThat(detail(answer, 403))
              .contains("needs the right \"" + route.right().label(), "has only: " + right.label());
        }
      }
    }
  }

  @Test
  void theRoundThatChecksAReadersTokenAlsoConfirmsTheEpoch() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 4));
    String token = tokenOfNewUser("ana", "read");
    String entity = "/v1/entities/" + fixture.get("/v1/mentions/m0").json().path("entity").asText();
    fixture.clustered = true;

    for (String path :
        List.of(
            "/v1/mentions/m0",
            "/v1/mentions/m0/explanation",
            "/v1/mentions/m0/history",
            "/v1/search?name=Ann+Lee",
            entity,
            entity + "/profile",
            entity + "/links",
            "/v1/suggestions",
            "/v1/changes?from=0",
            "/v1/snapshots/latest",
            "/v1/snapshots/1",
            "/v1/status")) {
      fixture.epochConfirmations.set(0);
      assertThat(send(token, "GET", path, "").status()).as(path).isEqualTo(200);
      assertThat(fixture.epochConfirmations).as(path).hasValue(0);
    }
  }

  @Test
  void shardsAreReadWhileTheTokenIsCheckedAndNothingOutdatedIsSent() throws Exception {
    fixture.clustered = true;
    fixture.restartGateway();
    fixture.resolve(GatewayFixture.mentions(0, 4));
    String token = tokenOfNewUser("ana", "read");
    assertThat(send(token, "GET", "/v1/mentions/m0", "").status()).isEqualTo(200);

    // An epoch is published after the shards were asked, and before the round ends.
    FutureTask<TestResponse> overtaken = readDuringRound(token, "/v1/mentions/m7");
    long epoch = fixture.resolve(GatewayFixture.mentions(4, 8));
    roundEnds.complete(null);
    assertThat(overtaken.get().status()).isEqualTo(200);
    assertThat(overtaken.get().json().path("epoch").asLong()).isGreaterThanOrEqualTo(epoch);

    // Another gateway has removed the user, which this one does not know yet.
    byte[] nobody =
        new UserTable(Map.of(), Map.of(), Set.of(), false, Map.of(), Set.of(), null).toBytes();
    fixture.access().replaceUsers(fixture.access().readUsers(), nobody, "{}".getBytes(UTF_8));
    FutureTask<TestResponse> revoked = readDuringRound(token, "/v1/mentions/m1");
    roundEnds.complete(null);
    problem(revoked.get(), 401);
  }

  /** Returns once the request has asked a shard. Its token is checked when the round ends. */
  private FutureTask<TestResponse> readDuringRound(String token, String path) throws Exception {
    roundEnds = new CompletableFuture<>();
    fixture.afterReadingUsers = roundEnds::join;
    fixture.shardsWaitFor = new CompletableFuture<>();
    FutureTask<TestResponse> request = new FutureTask<>(() -> send(token, "GET", path, ""));
    new Thread(request).start();
    GatewayFixture.await(() -> fixture.unansweredReads.get() > 0);
    fixture.shardsWaitFor.complete(null);
    return request;
  }

  @Test
  void aRemovedUserMakesRoomForAnother() throws Exception {
    Map<String, Set<Right>> many = new TreeMap<>();
    for (int i = 0; i < 10_000; i++) {
      many.put("user" + i, Set.of(Right.READ));
    }
    byte[] full =
        new UserTable(many, Map.of(), Set.of(), false, Map.of(), Set.of(), null).toBytes();
    fixture.access().replaceUsers(fixture.access().readUsers(), full, "{}".getBytes(UTF_8));
    String rights = "{\"rights\":[\"read\"]}";
    problem(send(ADMIN, "PUT", "/v1/users/ana", rights), 409);

    fixture.client().delete("/v1/users/user7");

    assertThat(send(ADMIN, "PUT", "/v1/users/ana", rights).status()).isEqualTo(200);
    problem(send(ADMIN, "PUT", "/v1/users/bob", rights), 409);
  }

  @Test
  void aRefusedRequestChangesNothing() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 2));
    String analyst = tokenOfNewUser("ana", "read", "decide");
    String leaver = tokenOfNewUser("bob", "read", "decide", "ingest", "admin");
    fixture.client().delete("/v1/users/bob");
    List<JsonNode> trail = trail(Map.of());
    JsonNode users = fixture.client().get("/v1/users");

    problem(send(analyst, "POST", "/v1/mentions", GatewayFixture.mention("m0", "Vandal")), 403);
    problem(send(analyst, "PUT", "/v1/users/ana", "{\"rights\":[\"admin\"]}"), 403);
    assertThat(detail(send(analyst, "POST", "/v1/decisions", SAME + ",\"author\":\"bob\"}"), 403))
        .contains("signed in as ana");
    problem(send(analyst, "POST", "/v1/decisions?reference=Ada+King", SAME + "}"), 400);
    problem(send(analyst, "POST", "/v1/decisions", SAME.replace("m1", "nobody") + "}"), 404);
    assertThat(detail(send(leaver, "POST", "/v1/decisions", SAME + "}"), 401))
        .contains(Authenticator.idOf(leaver) + " of bob was revoked");
    String guessed = analyst.substring(0, analyst.length() - 64) + "0".repeat(64);
    assertThat(detail(send(guessed, "GET", "/v1/me", ""), 401)).doesNotContain("ana");
    problem(send(ADMIN, "DELETE", "/v1/tokens/unknown", ""), 404);
    problem(send(ADMIN, "DELETE", "/v1/tokens/admin", ""), 400);
    problem(send(ADMIN, "DELETE", "/v1/users/unknown", ""), 404);
    problem(send(ADMIN, "POST", "/v1/tokens", "{\"user\":\"unknown\"}"), 404);
    problem(send(ADMIN, "PUT", "/v1/users/ana", "{\"rights\":[\"any\"]}"), 400);
    problem(send(ADMIN, "POST", "/v1/audit", "{\"action\":\"decide\"}"), 400);
    problem(send(ADMIN, "DELETE", "/v1/audit", ""), 405);

    assertThat(fixture.stored()).isEqualTo(2);
    assertThat(fixture.client().get("/v1/users")).isEqualTo(users);
    assertThat(trail(Map.of())).isEqualTo(trail);
  }

  @Test
  void theTrailKeepsEveryAuthorOfADecisionAndNoNoteOrTokenThroughARestart() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 2));
    String ana = tokenOfNewUser("ana", "decide");
    String bob = tokenOfNewUser("bob", "decide");
    JsonNode made =
        send(ana, "POST", "/v1/decisions?reference=order/17", SAME + ",\"note\":\"née Byron\"}")
            .json();
    assertThat(made.path("author").asText()).isEqualTo("ana");
    fixture.client().delete("/v1/tokens/" + Authenticator.idOf(ana));
    fixture.close();
    start();
    send(bob, "DELETE", "/v1/decisions/" + made.path("id").asText(), "");
    String shared = TOKENS.of(TokenRole.WRITE);
    String again = SAME + ",\"author\":\"ana\"}";
    JsonNode refusal = send(shared, "POST", "/v1/decisions", again).json();
    send(shared, "POST", "/v1/decisions?ticket=" + refusal.required("ticket"), again);

    problem(send(ana, "GET", "/v1/me", ""), 401);
    assertThat(trail(Map.of("about", "m1")))
        .map(it -> it.path("action").asText() + " by " + it.path("user").asText())
        .containsExactly("decide by ana", "revoke_decision by bob", "decide by null");
    assertThat(trail(Map.of("reference", "order/17"))).isEqualTo(trail(Map.of("user", "ana")));
    assertThat(fixture.client().get("/v1/audit?limit=2&cursor=1").path("entries"))
        .containsExactlyElementsOf(trail(Map.of()).subList(1, 3));
    assertThat(accessFiles()).contains("order/17").doesNotContain("Byron", secretOf(bob));
  }

  @Test
  void aDecisionThatCannotBeAuditedIsNotStored() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 2));
    fixture.accessCutOff.set(true);
    problem(send(ADMIN, "POST", "/v1/decisions", SAME + "}"), 503);
    assertThat(fixture.stored()).isEqualTo(2);
  }

  @Test
  void aLoggedSearchNamesWhatWasFoundAndNotWhatWasTyped() throws Exception {
    fixture.resolve(GatewayFixture.mention("m0", "Ada King"));
    String ana = tokenOfNewUser("ana", "read");
    send(ana, "GET", "/v1/search?name=Unlogged", "");
    fixture.client().put("/v1/audit/settings", Map.of("log_searches", true));
    String entity =
        send(ana, "GET", "/v1/search?name=Ada+King", "").json().at("/entities/0/id").asText();
    send(ana, "GET", "/v1/status", "");
    problem(send(ana, "GET", "/v1/entities/King", ""), 404);
    String batch = CorefClient.encode("{\"q0\":{\"query\":\"Ada King\"}}");
    send(ana, "GET", "/v1/reconcile?queries=" + batch, "");
    send(ana, "GET", "/v1/entities/" + entity, "");

    GatewayFixture.await(() -> trail(Map.of("user", "ana")).size() >= 3);
    assertThat(trail(Map.of("user", "ana")))
        .isEqualTo(trail(Map.of("about", entity)))
        .map(it -> it.at("/details/route").asText())
        .containsExactly("/v1/search", "/v1/reconcile", "/v1/entities/{id}");
    assertThat(accessFiles()).doesNotContain("King");
  }

  @Test
  void theTrailOfAnEntityHasItsSuggestionsAndTheDownloads() throws Exception {
    long epoch = fixture.resolve(GatewayFixture.mention("m0", "Ada King"));
    String entity = fixture.client().get("/v1/mentions/m0").path("entity").asText();
    String ana = tokenOfNewUser("ana", "read", "export");
    fixture.client().put("/v1/audit/settings", Map.of("log_searches", true));

    for (String path :
        List.of(
            "suggestions?entity=" + entity,
            "snapshots/latest/assignments",
            "changes/mentions?from=" + epoch,
            "snapshots/latest/model",
            "snapshots/latest")) {
      assertThat(send(ana, "GET", "/v1/" + path, "").status()).as(path).isEqualTo(200);
    }

    List<JsonNode> entries = trail(Map.of("about", entity));
    assertThat(entries)
        .map(it -> it.at("/details/route").asText())
        .containsExactly(
            "/v1/suggestions", "/v1/snapshots/{epoch}/assignments", "/v1/changes/mentions");
    assertThat(entries.get(1).at("/details/epoch").asLong()).isEqualTo(epoch);
    assertThat(trail(Map.of("about", "nobody"))).isEmpty();
  }

  @Test
  void aDownloadOfSupersededRevisionsIsLoggedAsARead() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 2));
    String ana = tokenOfNewUser("ana", "read", "admin");
    fixture.client().put("/v1/audit/settings", Map.of("log_searches", true));

    assertThat(send(ana, "GET", "/v1/snapshots/latest/superseded", "").status()).isEqualTo(200);

    GatewayFixture.await(() -> !trail(Map.of("user", "ana")).isEmpty());
    assertThat(trail(Map.of("user", "ana")))
        .map(it -> it.at("/details/route").asText())
        .containsExactly("/v1/snapshots/{epoch}/superseded");
  }

  @Test
  void onlyAProxySaysWhoSignedInAndOnlyAScriptOfThePagesChangesAnythingThroughIt()
      throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 2));
    String proxy = tokenOfNewUser("sso", "proxy");
    String ana = tokenOfNewUser("ana", "read", "decide");
    HttpRequest.Builder decide = forwarded(proxy, "ana", "POST", "/v1/decisions", SAME + "}");

    assertThat(detail(GatewayFixture.send(decide), 403)).contains("X-Requested-With");
    assertThat(
            GatewayFixture.send(decide.header("X-Requested-With", "x"))
                .json()
                .path("author")
                .asText())
        .isEqualTo("ana");
    assertThat(trail(Map.of("user", "ana")))
        .map(it -> it.path("proxy").asText())
        .containsOnly("sso");
    problem(GatewayFixture.send(decide.header("X-Forwarded-User", "bob")), 400);
    problem(send(proxy, "GET", "/v1/me", ""), 401);
    assertThat(detail(GatewayFixture.send(forwarded(proxy, "eve", "GET", "/v1/status", "")), 403))
        .contains("eve has no rights");
    for (String other : List.of(ana, ADMIN)) {
      assertThat(detail(GatewayFixture.send(forwarded(other, "ana", "GET", "/v1/me", "")), 403))
          .contains("lacks the right \"proxy\"");
    }
  }

  @Test
  void waitingForEntitiesNeedsTheRightToRead() throws Exception {
    String feed = tokenOfNewUser("feed", "ingest");
    String line = GatewayFixture.mention("new", "Ann Lee");
    long before = fixture.stored();
    assertThat(send(feed, "POST", "/v1/mentions?wait=true", line).status()).isEqualTo(403);
    assertThat(send(ADMIN, "POST", "/v1/mentions?wait=true&wiat=1", line).status()).isEqualTo(400);
    assertThat(fixture.stored()).isEqualTo(before);
    assertThat(send(feed, "POST", "/v1/mentions?wait=false", line).status()).isEqualTo(200);
  }

  @Test
  void onlyAReadOnlyTokenMayStandInAUrlAndASharedOneCanBeRevoked() throws Exception {
    String full = tokenOfNewUser("ana", "read", "ingest");
    String readOnly =
        fixture
            .client()
            .post("/v1/tokens", "{\"user\":\"ana\",\"read_only\":true}")
            .path("token")
            .asText();
    assertThat(send(null, "GET", "/v1/reconcile?token=" + readOnly, "").status()).isEqualTo(200);
    problem(send(null, "GET", "/v1/reconcile?token=" + full, ""), 403);
    assertThat(send(full, "GET", "/v1/reconcile?token=", "").status()).isEqualTo(200);
    problem(send(readOnly, "POST", "/v1/mentions", GatewayFixture.mentions(0, 1)), 403);

    fixture.client().delete("/v1/tokens/write");
    assertThat(detail(fixture.post(GatewayFixture.mentions(0, 1)), 401))
        .contains("write token was revoked");
    assertThat(fixture.get("/v1/me").status()).isEqualTo(200);
  }

  @Test
  void amongSeveralGatewaysAGrantHoldsAtOnceAndARevocationWhenItIsAnswered() throws Exception {
    fixture.clustered = true;
    fixture.restartGateway();
    AtomicBoolean cutOff = fixture.accessCutOff;
    fixture.accessCutOff = new AtomicBoolean();
    try (EventLoop loop = new EventLoop();
        Gateway other = new Gateway(fixture, GatewayLimits.DEFAULT)) {
      URI url = other.listen(loop, ListenAddress.loopback(), TOKENS);
      CorefClient admin = new CorefClient(List.of(url), ADMIN, Duration.ZERO);
      assertThat(fixture.get("/v1/me").status()).isEqualTo(200);
      admin.put("/v1/users/feed", Map.of("rights", List.of("ingest")));
      JsonNode created = admin.post("/v1/tokens", "{\"user\":\"feed\"}");
      String token = created.path("token").asText();

      // This gateway has to read the table first, while the body arrives.
      TestResponse first = send(token, "POST", "/v1/mentions", GatewayFixture.mentions(0, 5000));
      assertThat(first.json().path("acknowledged").asInt()).isEqualTo(5000);
      assertThat(send(token, "GET", "/v1/me", "").status()).isEqualTo(200);

      assertThat(send(token, "POST", "/v1/mentions", "").status()).isEqualTo(200);

      cutOff.set(true);
      // No time has passed, which is what the gateway's clocks say after a hidden pause.
      problem(send(token, "GET", "/v1/me", ""), 503);
      admin.delete("/v1/tokens/" + created.path("id").asText());
      assertThat(detail(send(token, "GET", "/v1/me", ""), 503)).contains("still valid");
      assertThat(send(ADMIN, "GET", "/v1/me", "").status()).isEqualTo(200);
      cutOff.set(false);
      problem(send(token, "POST", "/v1/mentions", GatewayFixture.mentions(0, 5000)), 401);
    }
  }

  @Test
  void aRequestWhoseBodyIsHeldBackDoesNotOutliveItsSendersRights() throws Exception {
    String eve = tokenOfNewUser("eve", "admin", "ingest");
    String rights = "{\"rights\":[\"admin\"]}";
    String mention = GatewayFixture.mentions(0, 1);
    try (Socket grant = awaitingBody(eve, "PUT /v1/users/eve", rights);
        Socket ingest = awaitingBody(eve, "POST /v1/mentions", mention)) {
      fixture.client().delete("/v1/users/eve");
      assertThat(finish(grant, rights)).isEqualTo("HTTP/1.1 401");
      assertThat(finish(ingest, mention)).isEqualTo("HTTP/1.1 401");
    }
    assertThat(fixture.client().get("/v1/users").at("/users/0/rights")).isEmpty();
    assertThat(fixture.stored()).isZero();
  }

  @Test
  void aLateRemovalUndoesNoGrantAndNobodyHoldsOneOff() throws Exception {
    String ana = tokenOfNewUser("ana", "admin");
    String eve = tokenOfNewUser("eve", "admin");
    String admin = "{\"rights\":[\"admin\"]}";
    String removal = "/v1/users/eve?ticket=" + ticket("users");
    send(ana, "POST", "/v1/tokens", "{\"user\":\"eve\"}");
    problem(send(ana, "DELETE", removal, ""), 409);

    removal = "/v1/users/eve?ticket=" + ticket("users");
    String posing =
        send(eve, "POST", "/v1/tokens", "{\"user\":\"ana\"}").json().path("token").asText();
    assertThat(send(posing, "PUT", "/v1/users/eve", admin).status()).isEqualTo(200);
    problem(send(ana, "DELETE", removal, ""), 409);
    problem(send(posing, "DELETE", removal + "&pause_grants=true", ""), 409);
    problem(send(ana, "DELETE", removal + "&pause_grants=true", ""), 409);
    assertThat(send(eve, "GET", "/v1/me", "").status()).isEqualTo(200);

    String nextTry = "/v1/users/eve?ticket=" + ticket("users");
    problem(send(posing, "PUT", "/v1/users/eve", admin), 503);
    problem(send(posing, "POST", "/v1/tokens", "{\"user\":\"eve\"}"), 503);
    assertThat(send(ana, "DELETE", nextTry, "").status()).isEqualTo(200);
    assertThat(send(ana, "DELETE", removal, "").status()).as("a repeat").isEqualTo(200);
    problem(send(eve, "GET", "/v1/me", ""), 401);
    String grant = "/v1/users/eve?ticket=" + ticket("users");
    assertThat(send(ana, "PUT", grant, admin).status()).as("the pause is over").isEqualTo(200);
  }

  @Test
  void aLatePlainRemovalUndoesNoGrantOfItsSenderAndNobodyElseHoldsOneOff() throws Exception {
    String ana = tokenOfNewUser("ana", "admin");
    String eve = tokenOfNewUser("eve", "admin");
    String posing =
        send(eve, "POST", "/v1/tokens", "{\"user\":\"ana\"}").json().path("token").asText();
    for (List<String> removerAndGranter :
        List.of(List.of(ana, posing), List.of(posing, ana), List.of(posing, posing))) {
      removeAndGrantEve(removerAndGranter.get(0), removerAndGranter.get(1));
      assertThat(send(ana, "DELETE", "/v1/users/eve", "").status()).isEqualTo(200);
    }

    removeAndGrantEve(ana, ana);
    String again =
        send(ana, "POST", "/v1/tokens", "{\"user\":\"eve\"}").json().path("token").asText();
    problem(send(ana, "DELETE", "/v1/users/eve", ""), 409);
    assertThat(send(again, "GET", "/v1/users", "").status()).isEqualTo(200);

    String nextTry = "/v1/users/eve?ticket=" + ticket("users");
    problem(send(posing, "POST", "/v1/tokens", "{\"user\":\"eve\"}"), 503);
    assertThat(send(ana, "DELETE", nextTry, "").status()).isEqualTo(200);
    problem(send(again, "GET", "/v1/me", ""), 401);
    assertThat(send(ana, "DELETE", "/v1/users/eve", "").status()).as("a repeat").isEqualTo(200);
  }

  private void removeAndGrantEve(String remover, String granter) throws Exception {
    assertThat(send(remover, "DELETE", "/v1/users/eve", "").status()).isEqualTo(200);
    String grant = "/v1/users/eve?ticket=" + ticket("users");
    assertThat(send(granter, "PUT", grant, "{\"rights\":[\"admin\"]}").status()).isEqualTo(200);
  }

  @Test
  void theTableDoesNotGrowWithTheCredentialsThatHaveMadeGrants() throws Exception {
    tokenOfNewUser("ana", "admin");
    tokenOfNewUser("bob", "read");
    for (int i = 0; i < 5; i++) {
      String ana = fixture.client().post("/v1/tokens", "{\"user\":\"ana\"}").path("token").asText();
      send(ana, "PUT", "/v1/users/bob", "{\"rights\":[\"read\"]}");
    }
    byte[] stored = fixture.files.access().readUsers().bytes();
    assertThat(new ObjectMapper().readTree(stored).path("changedAt")).hasSize(4);

    String earlier = "{\"changedAt\":{\"bob\":3,\"bob t1 ana\":9,\"bob t2 ana\":7}}";
    UserTable opened = UserTable.fromBytes(earlier.getBytes(UTF_8));
    assertThat(opened.changedAt()).hasSize(2);
    assertThat(opened.lastGrantTo("bob")).isEqualTo(9);
  }

  @Test
  void aDownloadNeedsTheRightsToReadAndToExport() throws Exception {
    long epoch = fixture.resolve(GatewayFixture.mentions(0, 2));
    String reader = tokenOfNewUser("ana", "read");
    String exporter = tokenOfNewUser("bob", "export");
    String both = tokenOfNewUser("cy", "read", "export");
    fixture.restartGateway();

    for (String path :
        List.of(
            "/v1/snapshots/latest/mentions",
            "/v1/snapshots/latest/assignments",
            "/v1/changes/mentions?from=" + epoch)) {
      assertThat(detail(send(reader, "GET", path, ""), 403)).contains("right \"export\"");
      assertThat(detail(send(exporter, "GET", path, ""), 403)).contains("right \"read\"");
      assertThat(send(both, "GET", path, "").status()).isEqualTo(200);
    }
    assertThat(send(reader, "GET", "/v1/mentions/m0", "").status()).isEqualTo(200);
  }

  @Test
  void aTokenEndsAtItsTime() throws Exception {
    tokenOfNewUser("ana", "read");
    String request = "{\"user\":\"ana\",\"expires_in\":%s}";
    JsonNode brief = fixture.client().post("/v1/tokens", request.formatted(1));
    JsonNode lasting = fixture.client().post("/v1/tokens", request.formatted(86_400));
    fixture.restartGateway();

    Instant end = Instant.parse(brief.path("expires").asText());
    GatewayFixture.await(() -> Instant.now().isAfter(end));

    assertThat(detail(send(brief.path("token").asText(), "GET", "/v1/me", ""), 401))
        .contains("expired at " + end);
    assertThat(send(lasting.path("token").asText(), "GET", "/v1/me", "").status()).isEqualTo(200);
    assertThat(fixture.client().get("/v1/users").findValuesAsText("revoked"))
        .containsExactly("false", "true", "false");
    for (String bad : List.of("0", "-1", "1.5", "\"90d\"", "true", "1e30")) {
      problem(send(ADMIN, "POST", "/v1/tokens", request.formatted(bad)), 400);
    }
  }

  @Test
  void aDownloadEndsWithItsToken() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 30));
    String ana = tokenOfNewUser("ana", "read", "export");
    fixture.shardsWaitFor = new CompletableFuture<>();
    FutureTask<TestResponse> download =
        new FutureTask<>(() -> send(ana, "GET", "/v1/snapshots/latest/mentions", ""));
    new Thread(download).start();
    GatewayFixture.await(() -> fixture.unansweredReads.get() > 0);
    fixture.client().delete("/v1/users/ana");
    fixture.shardsWaitFor.complete(null);
    assertThatThrownBy(download::get).hasCauseInstanceOf(IOException.class);
  }

  @Test
  void aChangeOnTwoDisksIsInForceButIsNotShown() throws Exception {
    fixture.clustered = true;
    fixture.restartGateway();
    String ana = tokenOfNewUser("ana", "admin");
    String eve = tokenOfNewUser("eve", "read");
    fixture.usersOnTwoDisks = true;
    send(ana, "DELETE", "/v1/users/eve", "");

    assertThat(send(eve, "GET", "/v1/status", "").status()).isEqualTo(401);
    assertThat(send(ana, "GET", "/v1/users", "").status()).isEqualTo(503);
    assertThat(send(ana, "GET", "/v1/restrictions", "").status()).isEqualTo(503);
    fixture.thirdDiskIsBack = true;
    GatewayFixture.await(() -> !fixture.usersOnTwoDisks);
    assertThat(send(ana, "GET", "/v1/users", "").json().path("users").toString()).contains("ana");
  }

  @Test
  void aDownloadOutlastsAnElection() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 30));
    fixture.clustered = true;
    fixture.restartGateway();
    String ana = tokenOfNewUser("ana", "read", "export");
    fixture.shardsWaitFor = new CompletableFuture<>();
    FutureTask<TestResponse> download =
        new FutureTask<>(() -> send(ana, "GET", "/v1/snapshots/latest/mentions", ""));
    new Thread(download).start();
    GatewayFixture.await(() -> fixture.unansweredReads.get() > 0);
    fixture.accessCutOff.set(true);
    fixture.shardsWaitFor.complete(null);
    GatewayFixture.await(() -> download.isDone() || fixture.refusedAccesses.get() > 2);
    fixture.accessCutOff.set(false);
    assertThat(download.get().response().body().lines()).hasSize(30);
  }

  @Test
  void namesThatHaveLostTheirPlaceDoNotPileUpAndNoLateTryBringsOneBack() throws Exception {
    long late = ticket("users");
    long removedAt = ticket("users");
    Map<String, Set<Right>> users = new TreeMap<>(Map.of("user0", Set.of()));
    Map<String, Long> changedAt = new TreeMap<>(Map.of("eve", removedAt));
    long laterStill = ticket("users");
    for (int i = 1; i < 10_000; i++) {
      users.put("user" + i, Set.of(Right.READ));
      changedAt.put("former" + i, laterStill);
    }
    changedAt.put("user0", laterStill);
    byte[] full =
        new UserTable(users, Map.of(), Set.of(), false, changedAt, changedAt.keySet(), null)
            .toBytes();
    fixture.access().replaceUsers(fixture.access().readUsers(), full, "{}".getBytes(UTF_8));
    String rights = "{\"rights\":[\"read\"]}";

    fixture.client().putInOrder("/v1/users/ana", Map.of("rights", List.of("read")));

    UserTable stored = UserTable.fromBytes(fixture.access().readUsers().bytes());
    assertThat(stored.changedAt().containsKey("eve")).isFalse();
    assertThat(stored.everRestricted().contains("eve")).isFalse();
    fixture.client().delete("/v1/users/user1");
    assertThat(detail(send(ADMIN, "PUT", "/v1/users/eve", rights), 409)).contains("ticket");
    assertThat(detail(send(ADMIN, "PUT", "/v1/users/eve?ticket=" + late, rights), 409))
        .contains("after the request had begun");
    fixture.client().putInOrder("/v1/users/eve", Map.of("rights", List.of("read")));
  }

  @Test
  void aLateTryWithATicketUndoesNothing() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 2));
    String grant = "/v1/users/eve?ticket=" + ticket("users");
    String decide = "/v1/decisions?ticket=" + ticket("decisions");
    String admin = "{\"rights\":[\"admin\"]}";
    assertThat(send(ADMIN, "PUT", grant, admin).status()).isEqualTo(200);
    assertThat(send(ADMIN, "PUT", grant, admin).status()).isEqualTo(200);
    String decision =
        "/v1/decisions/" + send(ADMIN, "POST", decide, SAME + "}").json().path("id").asText();
    fixture
        .client()
        .put("/v1/users/eve?ticket=" + ticket("users"), Map.of("rights", List.of("read")));
    fixture.client().delete(decision);

    problem(send(ADMIN, "PUT", grant, admin), 409);
    send(ADMIN, "POST", decide, SAME + "}");
    List<JsonNode> decided = trail(Map.of("action", "decide"));
    problem(send(ADMIN, "POST", "/v1/decisions?ticket=1000000", SAME + "}"), 400);
    assertThat(trail(Map.of("action", "decide"))).isEqualTo(decided);

    fixture.resolve(GatewayFixture.mentions(2, 1));
    assertThat(fixture.client().get(decision).path("status").asText()).isEqualTo("revoked");
    assertThat(fixture.client().get("/v1/users").at("/users/0/rights/0").asText())
        .isEqualTo("read");
  }

  @Test
  void aGrantWithoutATicketUndoesNeitherTheLossOfARightNorARemoval() throws Exception {
    String admin = "{\"rights\":[\"read\",\"admin\"]}";
    String read = "{\"rights\":[\"read\"]}";
    for (String rights : List.of(read, admin, read, read)) {
      assertThat(send(ADMIN, "PUT", "/v1/users/eve", rights).status()).isEqualTo(200);
    }
    assertThat(send(ADMIN, "PUT", "/v1/users/bob", "{\"rights\":[]}").status()).isEqualTo(200);
    fixture.client().delete("/v1/users/bob");
    fixture.close();
    start();

    for (String user : List.of("/v1/users/eve", "/v1/users/bob")) {
      problem(send(ADMIN, "PUT", user, admin), 409);
      String anew = user + "?ticket=" + ticket("users");
      assertThat(send(ADMIN, "PUT", anew, admin).status()).isEqualTo(200);
    }
  }

  @Test
  void aGrantStaysTakenBackThoughItHadNeverArrived() throws Exception {
    String read = "{\"rights\":[\"read\"]}";
    for (String path : List.of("eve", "eve", "bob?ticket=" + ticket("users"))) {
      assertThat(send(ADMIN, "PUT", "/v1/users/" + path, read).status()).isEqualTo(200);
    }
    for (String user : List.of("/v1/users/eve", "/v1/users/bob")) {
      String admin = "{\"rights\":[\"read\",\"admin\"]}";
      problem(send(ADMIN, "PUT", user, admin), 409);

      String withTicket = user + "?ticket=" + ticket("users");
      assertThat(send(ADMIN, "PUT", user, read).status()).isEqualTo(200);
      problem(send(ADMIN, "PUT", withTicket, admin), 409);
    }
  }

  @Test
  void aLateTryWithoutATicketDoesNotEndTheLoggingOfSearches() throws Exception {
    String path = "/v1/audit/settings";
    String off = "{\"log_searches\":false}";
    String on = "{\"log_searches\":true}";
    for (String body : List.of(on, off, off, on)) {
      assertThat(send(ADMIN, "PUT", path, body).status()).isEqualTo(200);
    }

    problem(send(ADMIN, "PUT", path, off), 409);

    assertThat(fixture.client().get("/v1/users").path("log_searches").asBoolean()).isTrue();
    assertThat(send(ADMIN, "PUT", path + "?ticket=" + ticket("users"), off).status())
        .isEqualTo(200);
  }

  /** A late try cannot be told from a second grant, which has to work. */
  @Test
  void aFurtherGrantNeedsNoTicketIfNoneHadOne() throws Exception {
    assertThat(send(ADMIN, "PUT", "/v1/users/eve", "{\"rights\":[\"read\"]}").status())
        .isEqualTo(200);
    var further = send(ADMIN, "PUT", "/v1/users/eve", "{\"rights\":[\"read\",\"admin\"]}");
    assertThat(further.status()).isEqualTo(200);
  }

  @Test
  void aDecisionWhoseClientHasHungUpIsNotStored() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 2));
    fixture.shardsWaitFor = new CompletableFuture<>();
    try (Socket socket = awaitingBody(ADMIN, "POST /v1/decisions", SAME + "}")) {
      socket.getOutputStream().write((SAME + "}").getBytes(ISO_8859_1));
      GatewayFixture.await(() -> fixture.unansweredReads.get() > 0);
      socket.shutdownOutput();
      assertThat(socket.getInputStream().read()).isNegative();
    }
    fixture.shardsWaitFor.complete(null);
    String answered = "coref_request_seconds_count{route=\"/v1/decisions\"";
    GatewayFixture.await(() -> fixture.get("/metrics").response().body().contains(answered));
    assertThat(fixture.stored()).isEqualTo(2);
  }

  /** Stops the service, and leaves its table of users as format 4 had it. */
  private void stopAsOlderVersion() throws Exception {
    fixture.close();
    Path table = folder.resolve("access/users.json");
    ObjectNode json = (ObjectNode) new ObjectMapper().readTree(table.toFile());
    json.remove(List.of("changedAt", "everRestricted"));
    json.path("tokens").forEach(token -> ((ObjectNode) token).remove("issuer"));
    Files.writeString(table, json.toString());
    Files.delete(folder.resolve("access/users.json.checked"));
  }

  @Test
  void theOlderVersionsTokensAreSuspendedUntilAnAdministratorConfirmsThem() throws Exception {
    String old = tokenOfNewUser("ana", "read", "admin");
    String leavers = tokenOfNewUser("bob", "read");
    stopAsOlderVersion();
    start();
    assertThat(send(old, "GET", "/v1/me", "").json().path("detail").asText()).contains("suspended");
    assertThat(send(old, "POST", "/v1/token-confirmations", "").status()).isEqualTo(401);
    assertThat(send(tokenOfNewUser("cy", "read"), "GET", "/v1/me", "").status()).isEqualTo(200);
    assertThat(send(ADMIN, "DELETE", "/v1/users/bob", "").status()).isEqualTo(200);

    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(send(ADMIN, "POST", "/v1/token-confirmations", "").status()).isEqualTo(200);
    }

    assertThat(send(old, "GET", "/v1/me", "").status()).isEqualTo(200);
    assertThat(send(leavers, "GET", "/v1/me", "").status()).isEqualTo(401);
    assertThat(trail(Map.of("action", "confirm_tokens"))).hasSize(1);
  }

  @Test
  void aNewSecretEndsPersonalTokensAlsoThoseOfAnOlderVersion() throws Exception {
    String old = tokenOfNewUser("ana", "read");
    stopAsOlderVersion();
    start();
    assertThat(send(ADMIN, "POST", "/v1/token-confirmations", "").status()).isEqualTo(200);
    String newer = tokenOfNewUser("bob", "read");

    try (EventLoop loop = new EventLoop();
        Gateway other = new Gateway(fixture, GatewayLimits.DEFAULT)) {
      URI url = other.listen(loop, ListenAddress.loopback(), new AccessTokens("another"));
      for (String token : List.of(old, newer)) {
        assertThatThrownBy(() -> new CorefClient(List.of(url), token, Duration.ZERO).get("/v1/me"))
            .hasMessageContaining("secret was changed");
      }
    }
  }

  @Test
  void aTokenThatWasListedAsRevokedStaysSoWhenItsSecretReturns() throws Exception {
    String old = tokenOfNewUser("ana", "read");
    fixture.close();
    var another = new AccessTokens("another");
    try (var service =
        new LocalService(
            folder,
            ListenAddress.loopback(),
            another.of(TokenRole.ADMIN),
            LocalService.Settings.DEFAULT)) {
      new CorefClient(List.of(service.url()), another.of(TokenRole.ADMIN), Duration.ZERO)
          .get("/v1/users");
    }
    start();

    problem(send(old, "GET", "/v1/me", ""), 401);
  }

  @Test
  void aLoggedReadIsNotAnsweredWithoutItsEntry() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 1));
    fixture.client().put("/v1/audit/settings", Map.of("log_searches", true));
    fixture.accessCutOff.set(true);
    problem(fixture.get("/v1/mentions/m0"), 503);
    fixture.accessCutOff.set(false);
    assertThat(fixture.get("/v1/mentions/m0").status()).isEqualTo(200);
    assertThat(trail(Map.of("about", "m0"))).hasSize(1);
  }

  @Test
  void aLoggedReadNamesTheEntityHoweverItWasAskedFor() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 1));
    fixture.client().put("/v1/audit/settings", Map.of("log_searches", true));
    String entity = fixture.get("/v1/mentions/m0").json().path("entity").asText();
    fixture.get("/v1/mentions/m0/explanation");
    fixture.get("/v1/entities/" + entity + "0000000");
    assertThat(trail(Map.of("about", entity))).hasSize(3);
  }

  @Test
  void noFieldOfAMentionGetsIntoTheTrail() throws Exception {
    fixture.resolve(
        """
        {"id":"m0","type":"person","name":"Ada King","result":[{"id":"passport"}]}
        """);
    fixture.client().put("/v1/audit/settings", Map.of("log_searches", true));
    assertThat(fixture.get("/v1/mentions/m0").json().toString()).contains("passport");
    assertThat(accessFiles()).contains("m0").doesNotContain("passport");
  }

  @Test
  void suchFieldsThatAnOlderVersionLoggedAreNotShownAndStopNoImport() throws Exception {
    String entry =
        """
        {"id":"%s","time":"t","user":"ana","token":"t1","action":"read",\
        "details":{"entities":["e1"%s],"id":"m0","route":"/v1/mentions/{id}"}}
        """;
    String text = ",\"passport\"".repeat(10_000);
    fixture.access().appendAudit(entry.formatted("a", text).getBytes(UTF_8));
    assertThat(send(ADMIN, "POST", "/v1/audit", entry.formatted("b", text)).status())
        .isEqualTo(200);

    assertThat(trail(Map.of("user", "ana")))
        .map(it -> it.at("/details/entities").toString())
        .containsExactly("[\"e1\"]", "[\"e1\"]");
  }

  @Test
  void noImportMakesTheTrailUnreadable() throws Exception {
    String entry =
        "{\"id\":\"x\",\"time\":\"t\",\"user\":null,\"token\":\"admin\",\"action\":\"purge\",\"details\":%s}";
    String deep = entry.formatted("{\"a\":" + "[".repeat(997) + "]".repeat(997) + "}");
    byte[] sameKeys = entry.formatted("{\"\\ud800\":1,\"\\ud801\":2}").getBytes(UTF_16BE);
    problem(send(ADMIN, "POST", "/v1/audit", deep), 400);
    problem(
        GatewayFixture.send(
            fixture.request("/v1/audit", ADMIN).POST(BodyPublishers.ofByteArray(sameKeys))),
        400);

    // As an older version has stored them.
    String stored = deep + "\n{\"?\":1,\"?\":2}\n" + entry.formatted("{}") + "\n";
    fixture.access().appendAudit(stored.getBytes(ISO_8859_1));
    assertThat(trail(Map.of()))
        .map(it -> it.path("action").asText())
        .containsExactly("unreadable", "unreadable", "purge");
  }

  @Test
  void anImportThatIsTriedAgainIsShownOnce() throws Exception {
    tokenOfNewUser("ana", "admin");
    ObjectNode entry = (ObjectNode) trail(Map.of()).get(0);
    for (String idAndQuery : List.of("a ?end=2", "b ", "a ?end=2", "b ")) {
      String[] parts = idAndQuery.split(" ", -1);
      send(ADMIN, "POST", "/v1/audit" + parts[1], entry.put("id", parts[0]).toString());
    }

    List<JsonNode> paged = new ArrayList<>();
    for (String cursor = "0"; cursor != null; ) {
      JsonNode page = fixture.client().get("/v1/audit?limit=1&cursor=" + cursor);
      page.path("entries").forEach(paged::add);
      cursor = page.path("next").textValue();
    }
    assertThat(paged)
        .isEqualTo(trail(Map.of()))
        .filteredOn(it -> it.has("imported"))
        .extracting(it -> it.path("id").asText())
        .containsExactly("a", "b");
  }

  @Test
  void anEntryKeepsEverybodyWhoImportedIt() throws Exception {
    List<String> importers = List.of("ana", "bob", "cy");
    List<String> tokens = new ArrayList<>();
    for (String name : importers) {
      tokens.add(tokenOfNewUser(name, "admin"));
    }
    JsonNode entry = trail(Map.of()).get(0);
    for (String token : tokens) {
      send(token, "POST", "/v1/audit", entry.toString());
      entry = Iterables.getLast(trail(Map.of()));
    }
    assertThat(entry.at("/imported/user").asText()).isEqualTo("cy");
    assertThat(entry.at("/imported/before").findValuesAsText("user")).containsExactly("ana", "bob");
  }

  @Test
  void aRefitARetryAndARepeatedErasureLeaveEntries() throws Exception {
    fixture.resolve(GatewayFixture.mentions(0, 2));
    fixture.client().erase("m0");
    GatewayFixture.await(() -> fixture.client().isErased("m0"));
    fixture.client().erase("m0", "order/2");
    fixture.client().post("/v1/quarantine/retry", "");
    fixture.client().requestRefit();
    assertThat(trail(Map.of()))
        .map(it -> it.path("action").asText() + it.path("reference").asText())
        .containsExactly("erase", "eraseorder/2", "retry_quarantine", "refit");
  }

  @Test
  void aConflictOfAReplacedRevisionIsForAdministratorsOnly() throws Exception {
    String revised = GatewayFixture.mention("m", "Redacted").replace("}", ",\"revision\":1}");
    fixture.resolve(
        GatewayFixture.mention("m", "Secret One")
            + GatewayFixture.mention("m", "Secret Two")
            + GatewayFixture.mention("n", "Open One")
            + GatewayFixture.mention("n", "Open Two")
            + revised);
    for (String path : List.of("/v1/conflicts", "/v1/snapshots/latest/conflicts")) {
      assertThat(send(ADMIN, "GET", path, "").response().body()).contains("Secret", "Open");
      assertThat(fixture.get(path).response().body()).contains("Open").doesNotContain("Secret");
    }
  }

  private long ticket(String kind) throws Exception {
    return fixture.client().post("/v1/tickets/" + kind, "").path("ticket").asLong();
  }

  /** Returns once the head has been accepted. */
  private Socket awaitingBody(String token, String line, String body) throws IOException {
    Socket socket =
        fixture.connect(
            "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n"
                .formatted(line, token, body.length()));
    socket.getInputStream().skipNBytes("HTTP/1.1 100 Continue\r\n\r\n".length());
    return socket;
  }

  private static String finish(Socket socket, String body) throws IOException {
    socket.getOutputStream().write(body.getBytes(ISO_8859_1));
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), ISO_8859_1);
  }

  private String tokenOfNewUser(String name, String... rights) throws Exception {
    fixture.client().put("/v1/users/" + name, Map.of("rights", List.of(rights)));
    return fixture
        .client()
        .post("/v1/tokens", "{\"user\":\"" + name + "\"}")
        .path("token")
        .asText();
  }

  private static String secretOf(String token) {
    return token.substring(token.lastIndexOf('_') + 1);
  }

  private TestResponse send(String token, String method, String path, String body)
      throws Exception {
    return GatewayFixture.send(
        fixture.request(path, token).method(method, BodyPublishers.ofString(body)));
  }

  private HttpRequest.Builder forwarded(
      String token, String user, String method, String path, String body) {
    return fixture
        .request(path, token)
        .header("X-Forwarded-User", user)
        .method(method, BodyPublishers.ofString(body));
  }

  private static String detail(TestResponse answer, int status) throws IOException {
    return problem(answer, status).json().path("detail").asText();
  }

  private List<JsonNode> trail(Map<String, String> filters) throws Exception {
    List<JsonNode> entries = new ArrayList<>();
    new AuditClient(fixture.client()).read(filters, "0", entries::add);
    return entries;
  }

  /** They are not compressed. */
  private String accessFiles() throws IOException {
    StringBuilder all = new StringBuilder();
    try (Stream<Path> files = Files.list(folder.resolve("access"))) {
      for (Path file : files.toList()) {
        all.append(Files.readString(file, ISO_8859_1));
      }
    }
    return all.toString();
  }
}
