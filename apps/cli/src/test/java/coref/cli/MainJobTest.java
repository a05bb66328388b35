package coref.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import coref.cli.LoopbackCapture.Payload;
import coref.client.CorefClient;
import coref.config.ClusterSecret;
import coref.config.NodeIdentity;
import coref.config.NodePort;
import coref.model.factors.ConstraintFactor;
import coref.model.mentions.Mention;
import coref.node.FreePorts;
import coref.node.LocalCluster;
import coref.node.LocalCluster.NodeEntry;
import coref.tools.corpus.CorpusFolder;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.evaluation.DayEvaluation;
import coref.tools.evaluation.EvaluationSlice;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The main job on five nodes with real processes. The tests tell one story, in order. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(600)
@Tag("slow")
class MainJobTest {
  private static final int BASE = 6_000;
  private static final int DAY = 600;
  private static final int QUESTIONS = 40;
  private static final String TLS_HANDSHAKE = "\u0016\u0003";
  private static final List<String> askedNames = new ArrayList<>();

  /** So many that every shard, and so every node, has some. */
  private static final List<String> ERASED =
      IntStream.range(0, 40).mapToObj(i -> PurgeTest.ID + "-" + i).toList();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path dir;

  private static RunningCluster cluster;
  private static SyntheticCorpus corpus;
  private static Random random;
  private static int firstPort;
  private static Optional<LoopbackCapture> capture;

  /** Two mentions that an analyst calls the same, whatever the evidence says. */
  private static List<String> decided;

  /** The node that is killed. */
  private static NodeEntry victim;

  @BeforeAll
  static void start() throws Exception {
    long seed = new Random().nextInt(Integer.MAX_VALUE);
    System.out.println("seed " + seed + ", in " + dir);
    random = new Random(seed);
    cluster = new RunningCluster(dir.resolve("cluster"));
    cluster.coref(
        "generate",
        "--mentions",
        BASE,
        "--days",
        5,
        "--day-mentions",
        DAY,
        "--seed",
        seed,
        "--out",
        dir.resolve("corpus"));
    corpus = CorpusFolder.read(dir.resolve("corpus"));
    firstPort = FreePorts.blocks(5, Optional.empty(), List.of()).get(0).basePort();
    capture =
        LoopbackCapture.start(port -> port >= firstPort && port < firstPort + 5 * NodePort.BLOCK);
    // The idle search would move mentions between two exports that are compared.
    cluster.up("--nodes", 5, "--shards", 10, "--port", firstPort, "--set", "idle-search=off");
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.down();
  }

  @Test
  @Order(1)
  void aBaseAndTwoDaysAreResolvedAndEveryNodeAnswers() throws Exception {
    ingest("base");
    CorefClient first = cluster.client(cluster.nodes().get(0));
    first.ingest(
        ERASED.stream()
            .map(id -> PurgeTest.BODIES.replace(PurgeTest.ID, id))
            .collect(joining())
            .getBytes(ISO_8859_1));
    ingest("day1");
    assertThat(
            cluster.nodes().stream()
                .map(MainJobTest::erasedWordOn)
                .flatMap(Set::stream)
                .anyMatch(hit -> hit.file().startsWith("bookie/journal")))
        .as("the search decodes journals")
        .isTrue();
    for (String id : ERASED) {
      first.erase(id);
    }
    decided =
        IntStream.range(0, BASE / 100)
            .mapToObj(i -> corpus.mention(0, 100L * i).mention())
            .filter(mention -> mention.type() == Mention.Type.PERSON)
            .map(Mention::id)
            .limit(2)
            .toList();
    String same =
        "{\"kind\":\"same\",\"mentions\":[\"%s\",\"%s\"]}"
            .formatted(decided.get(0), decided.get(1));
    cluster.client(cluster.nodes().get(1)).post("/v1/decisions", same);
    ingest("day2");
    assertResolvedThrough(2, cluster.nodes());
    assertThat(cluster.coref("search", SyntheticCorpus.DEMO_NAME)).contains("Okafor");
  }

  @Test
  @Order(2)
  void everyConnectionBetweenNodesIsTlsAndNoMentionCrossesOneInTheClear() throws Exception {
    assumeTrue(capture.isPresent(), "Capturing packets needs Linux, and root");
    Map<NodePort, List<Payload>> traffic =
        capture.get().stop().stream().collect(groupingBy(it -> kindOf(it.port())));
    // Those that were asked for, and so were read from other nodes, and some that were only stored.
    List<String> texts = new ArrayList<>(askedNames);
    IntStream.range(0, 20).forEach(i -> texts.add(corpus.mention(1, i).mention().name()));
    texts.removeIf(text -> text.length() < 8);
    Predicate<Payload> readable = payload -> texts.stream().anyMatch(payload.bytes()::contains);

    assertThat(traffic.remove(NodePort.HTTP)).as("clients speak plain HTTP").anyMatch(readable);
    assertThat(traffic)
        .containsKeys(
            NodePort.SHARD_SERVER,
            NodePort.VOTER_CLIENT,
            NodePort.VOTER_QUORUM,
            NodePort.VOTER_ELECTION,
            NodePort.BOOKIE,
            NodePort.WORKER,
            NodePort.SUPERVISOR);
    traffic.forEach(
        (port, payloads) -> {
          assertThat(payloads.stream().filter(readable).count()).as("%s", port).isZero();
          // A bookie's client first asks for TLS, in a few bytes.
          Predicate<String> tls =
              port == NodePort.BOOKIE ? it -> it.length() < 24 : it -> it.startsWith(TLS_HANDSHAKE);
          assertThat(payloads.stream().filter(Payload::opening).map(Payload::bytes))
              .as("%s", port)
              .isNotEmpty()
              .allMatch(tls);
        });
  }

  private static NodePort kindOf(int port) {
    return Stream.of(NodePort.values())
        .filter(kind -> kind.offset() == (port - firstPort) % NodePort.BLOCK)
        .findAny()
        .orElseThrow();
  }

  @Test
  @Order(3)
  @EnabledOnOs(OS.LINUX)
  void everyPortIsOnLoopbackAndRefusesAStranger() throws Throwable {
    cluster.attackEveryPort(UnauthenticatedClient::attack);
  }

  @Test
  @Order(3)
  void aNewTokenWorksAtEveryNodeAndOnceRevokedAtNoneNotEvenOneThatWasPaused() throws Exception {
    List<NodeEntry> nodes = cluster.nodes();
    CorefClient admin = cluster.client(nodes.get(0));
    admin.put("/v1/users/ana", Map.of("rights", List.of("read")));
    JsonNode token = admin.post("/v1/tokens", "{\"user\":\"ana\"}");
    List<CorefClient> asAna =
        nodes.stream().map(node -> cluster.client(node, token.path("token").asText())).toList();
    for (CorefClient ana : asAna) {
      assertThat(ana.get("/v1/me").path("user").asText()).isEqualTo("ana");
    }

    NodeEntry paused = nodes.get(nodes.size() - 1);
    cluster.signalServer("STOP", paused);
    try {
      admin.delete("/v1/tokens/" + token.path("id").asText());
    } finally {
      cluster.signalServer("CONT", paused);
    }
    for (CorefClient ana : Lists.reverse(asAna)) {
      assertThatThrownBy(() -> ana.get("/v1/me")).hasMessageContaining("of ana was revoked");
    }
  }

  @Test
  @Order(4)
  void aDayIsCaughtUpAlthoughTheDistributorsNodeDiesInTheMiddleOfIt() throws Exception {
    CorefClient client = cluster.client(cluster.nodes().get(0));
    FutureTask<String> ingest = new FutureTask<>(() -> ingest("day3"));
    new Thread(ingest).start();
    JsonNode distributor;
    do {
      Thread.sleep(20);
      distributor = client.get("/v1/status").findPath("distributor");
    } while (!distributor.hasNonNull("stage") && !ingest.isDone());
    String leader = distributor.path("leader").asText();
    List<NodeEntry> survivors = new ArrayList<>(cluster.nodes());
    victim = survivors.stream().filter(node -> node.id().equals(leader)).findAny().orElseThrow();
    survivors.remove(victim);
    cluster.kill(victim);

    ingest.get();
    ingest("day4");
    assertResolvedThrough(4, survivors);
  }

  @Test
  @Order(5)
  void theMetricsTellOfTheLostNodeAndHaveAllThatTheAlertRulesRead() throws Exception {
    String metrics = "";
    for (int i = 0; !metrics.contains("coref_cluster_voters 4.0\n"); i++) {
      Thread.sleep(100);
      URI url = URI.create(cluster.nodes().get(i % cluster.nodes().size()).url() + "/metrics");
      try (InputStream in = url.toURL().openStream()) {
        metrics = new String(in.readAllBytes(), ISO_8859_1);
      } catch (ConnectException theLostNode) {
        metrics = "";
      }
    }
    assertThat(metrics).contains("coref_cluster_writable_bookies 4.0\n");
    String rules = Files.readString(Path.of("../../deploy/prometheus-alerts.yml"));
    assertThat(metrics)
        .contains(
            Pattern.compile("coref_\\w+")
                .matcher(rules)
                .results()
                .map(it -> "\n" + it.group())
                .toList());
  }

  @Test
  @Order(5)
  void noSecretIsOnACommandLineOrInALog() throws Exception {
    Path file = dir.resolve("cluster/secret");
    ClusterSecret secret = ClusterSecret.read(file);
    String[] secrets = {
      Files.readString(file).strip(),
      cluster.token(),
      secret.derive(
          "sasl-7/"
              + NodeIdentity.clusterOf(new LocalCluster(dir.resolve("cluster")).nodes().get(0)))
    };
    for (ProcessHandle process : cluster.processes()) {
      assertThat(process.info().commandLine().orElse("")).doesNotContain(secrets);
    }
    for (NodeEntry node : cluster.nodes()) {
      for (Path log : filesIn(Path.of(node.data(), "logs"), "")) {
        assertThat(Files.readString(log, ISO_8859_1)).as("%s", log).doesNotContain(secrets);
      }
    }
  }

  @Test
  @Order(5)
  void aPurgeCleansTheRunningNodesAndIsPendingWhileOneIsAway() throws Exception {
    List<NodeEntry> running =
        cluster.nodes().stream().filter(node -> !node.equals(victim)).toList();
    CorefClient client = cluster.client(running.get(0));
    Map<String, String> entityOf = exportAndVerify("before-purge");
    cluster.coref(
        "ingest", Files.writeString(dir.resolve("late.ndjson"), PurgeTest.REVISIONS), "--wait");

    cluster.coref("erase", PurgeTest.ID);
    cluster.coref("purge");
    PurgeTest.await(
        () ->
            client
                .get("/v1/status")
                .path("purge_waiting_for")
                .toString()
                .equals("[\"" + victim.id() + "\"]"));

    assertThat(client.get("/v1/status").path("erasures_pending").asInt())
        .isEqualTo(ERASED.size() + 1);
    assertThat(cluster.coref("status"))
        .contains(ERASED.size() + 1 + " may still have bytes", "waits for " + victim.id());
    assertThat(running).flatMap(MainJobTest::erasedWordOn).isEmpty();
    assertThat(erasedWordOn(victim)).anyMatch(hit -> hit.form().equals("mentions"));
    assertThat(exportAndVerify("after-purge")).containsOnlyKeys(entityOf.keySet());
  }

  @Test
  @Order(6)
  void downLeavesNoProcessAndUpBringsEverythingBackUnderTheOperatorsCertificates()
      throws Exception {
    Map<String, String> before = exportAndVerify("before");
    String trail = Files.readString(dir.resolve("export-before/audit.ndjson"));
    assertThat(trail).containsSubsequence("decide", "set_rights", "create_token", "revoke_token");
    List<ProcessHandle> processes = cluster.processes();
    cluster.down();
    // One that has ended, and that nobody has reaped yet, has no command.
    assertThat(processes).isNotEmpty().noneMatch(process -> process.info().command().isPresent());

    TestAuthority authority = new TestAuthority(dir.resolve("authority"));
    ObjectMapper json = new ObjectMapper();
    for (NodeEntry node : cluster.nodes()) {
      File file = dir.resolve("cluster/" + node.id() + ".json").toFile();
      JsonNode config = json.readTree(file);
      authority
          .issue(node.id(), Duration.ofDays(1))
          .forEach(config.withObjectProperty("settings")::put);
      json.writeValue(file, config);
    }
    cluster.up();
    assertThat(exportAndVerify("after")).isEqualTo(before);
    assertThat(dir.resolve("export-after/audit.ndjson")).hasContent(trail);
    assertAnswersAgree(before, 4, cluster.nodes());
    ingest("day5");
    assertThat(
            cluster
                .client(cluster.nodes().get(0))
                .get("/v1/status")
                .findPath("warnings")
                .toString())
        .contains("certificate for other nodes expires at");
  }

  @Test
  @Order(7)
  void theNodeThatWasAwayCleansItsDiskWhenItIsBack() throws Exception {
    cluster.coref("purge", "--wait");

    assertThat(cluster.nodes()).flatMap(MainJobTest::erasedWordOn).isEmpty();
    assertThat(cluster.client(victim).isErased(ERASED.get(0))).isTrue();
    assertThat(cluster.client(victim).isErased(PurgeTest.ID)).isTrue();
    assertThat(exportAndVerify("cleaned")).hasSize(BASE + 5 * DAY);
  }

  private static Set<DecodedFiles.Hit> erasedWordOn(NodeEntry node) {
    try {
      return DecodedFiles.search(Path.of(node.data()), PurgeTest.WORD);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String ingest(String file) throws Exception {
    return cluster.coref("ingest", dir.resolve("corpus/" + file + ".ndjson"), "--wait");
  }

  private static void assertResolvedThrough(int day, List<NodeEntry> nodes) throws Exception {
    Map<String, String> entityOf = exportAndVerify("day" + day);
    assertThat(entityOf).hasSize(BASE + day * DAY);
    DayEvaluation evaluation = new DayEvaluation(corpus, day, day);
    entityOf.forEach(evaluation::add);
    assertThat(evaluation.scores().get(EvaluationSlice.OVERALL).bCubed().f1()).isGreaterThan(0.85);
    assertAnswersAgree(entityOf, day, nodes);
  }

  private static void assertAnswersAgree(
      Map<String, String> entityOf, int day, List<NodeEntry> nodes) throws Exception {
    for (NodeEntry node : nodes) {
      CorefClient client = cluster.client(node);
      JsonNode why =
          client.get("/v1/mentions/" + CorefClient.encode(decided.get(0)) + "/explanation");
      assertThat(why.path("entity").asText()).isEqualTo(entityOf.get(decided.get(1)));
      assertThat(why.path("terms"))
          .anyMatch(term -> term.path("score").asLong() == ConstraintFactor.WEIGHT);
      for (int i = 0; i < QUESTIONS; i++) {
        Mention asked = corpus.mention(random.nextInt(day + 1), random.nextInt(DAY)).mention();
        askedNames.add(asked.name());
        String entity = entityOf.get(asked.id());
        JsonNode mention = client.get("/v1/mentions/" + CorefClient.encode(asked.id()));
        assertThat(mention.at("/mention/name").asText()).isEqualTo(asked.name());
        assertThat(mention.path("entity").asText()).isEqualTo(entity);
        assertThat(client.get("/v1/entities/" + entity).path("size").asLong())
            .isEqualTo(entityOf.values().stream().filter(entity::equals).count());
      }
    }
  }

  /** Each mention's entity in the newest snapshot. */
  private static Map<String, String> exportAndVerify(String name) throws Exception {
    Path export = dir.resolve("export-" + name);
    cluster.coref("export", "--out", export);
    cluster.coref("verify", export);
    Map<String, String> entityOf = new HashMap<>();
    for (Path file : filesIn(export, "assignments")) {
      for (String line : Files.readAllLines(file)) {
        int tab = line.indexOf('\t');
        entityOf.put(line.substring(0, tab), line.substring(tab + 1));
      }
    }
    return entityOf;
  }

  private static List<Path> filesIn(Path folder, String prefix) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.getFileName().toString().startsWith(prefix)).toList();
    }
  }
}
