package coref.cli;

import static coref.client.CorefClient.encode;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.cli.options.NodeOptions;
import coref.client.CorefClient;
import coref.client.IngestClient;
import coref.config.NodeConfig;
import coref.coordination.process.JvmOptions;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionFiles;
import coref.model.mentions.MentionJson;
import coref.node.LocalCluster;
import coref.node.server.ClientListener;
import coref.store.local.LocalStorage;
import coref.tools.corpus.CorpusFolder;
import coref.tools.corpus.CorpusPart;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import coref.tools.evaluation.FileEvaluation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The main job on {@code coref serve}, with the service and each command in a process of its own.
 */
@Timeout(value = 5, unit = MINUTES)
@Tag("slow")
class ServeTest {
  private static final int DAYS = 3;

  private record CommandResult(int exit, String out, String err) {}

  @TempDir Path folder;
  private Process service;
  private String url;
  private String token;
  private CorefClient client;

  @AfterEach
  void kill() throws InterruptedException {
    if (service != null) {
      service.destroyForcibly().waitFor();
    }
  }

  @Test
  void aBaseAndItsDaysAreResolvedAnsweredAndVerifiedThoughTheServiceIsKilled() throws Exception {
    Path files = folder.resolve("corpus");
    SyntheticCorpus corpus =
        new SyntheticCorpus(CorpusSpec.of(CorpusProfile.ORDINARY, 7, 6000).withDays(DAYS, 500));
    new CorpusFolder(corpus, CorpusPart.WHOLE, 1).write(files, written -> {});
    serve();
    assertThat(Files.readString(folder.resolve("serve.err"))).contains("one fsynced copy");
    assertThat(coref("ingest", CorpusFolder.file(files, 0), "--wait").out)
        .contains("6000 mentions acknowledged", "6000 mentions in", "settled");
    JsonNode base = client.latest();

    new IngestClient(client, 2).send(List.of(CorpusFolder.file(files, 1)));
    kill();
    deleteLocalSegments();
    serve();
    assertThat(client.get("/v1/snapshots/" + base.path("epoch"))).isEqualTo(base);
    CommandResult days =
        coref("ingest", CorpusFolder.file(files, 2), CorpusFolder.file(files, 3), "--wait");
    assertThat(days.out).contains("7500 mentions in");

    Path export = folder.resolve("export");
    assertThat(coref("export", "--out", export).exit).isZero();
    Path assignments = export.resolve("assignments-00000.tsv");
    assertThat(FileEvaluation.score(files.resolve("truth.tsv"), assignments, false).bCubed().f1())
        .isGreaterThan(0.9);
    assertAnswersAgree(files, assignments);
    assertThat(coref("search", "okafor", "MARIA").out).contains("Okafor", " mentions", "  f-");

    assertThat(inProcess("verify", export).exit).isZero();
    assertFails(coref("restore", export), 1, "The service is not empty");
    List<String> lines = Files.readAllLines(assignments);
    Files.write(assignments, lines.subList(1, lines.size()));
    assertThat(inProcess("verify", export).exit).isEqualTo(1);
  }

  /** They are only a cache of what is durable. */
  private void deleteLocalSegments() throws IOException {
    try (Stream<Path> segments = Files.list(folder.resolve("data/segments"))) {
      for (Path segment : segments.toList()) {
        Files.delete(segment);
      }
    }
  }

  /** Every 50th mention is as it was sent, and its entity lists what the export says. */
  private void assertAnswersAgree(Path files, Path assignments) throws Exception {
    Map<String, String> entityOf =
        Files.readAllLines(assignments).stream()
            .map(line -> line.split("\t", 2))
            .collect(toMap(fields -> fields[0], fields -> fields[1]));
    Map<String, List<String>> members =
        entityOf.keySet().stream().collect(groupingBy(entityOf::get));
    List<Mention> sent = new ArrayList<>();
    for (int day = 0; day <= DAYS; day++) {
      MentionFiles.read(CorpusFolder.file(files, day), sent::add);
    }
    for (int i = 0; i < sent.size(); i += 50) {
      Mention mention = sent.get(i);
      JsonNode answer = client.get("/v1/mentions/" + encode(mention.id()));
      assertThat(answer.path("mention"))
          .isEqualTo(new ObjectMapper().readTree(MentionJson.toBytes(mention)));
      String entity = answer.path("entity").asText();
      assertThat(entity).isEqualTo(entityOf.get(mention.id()));
      assertThat(listing(entity)).containsExactlyInAnyOrderElementsOf(members.get(entity));
    }
  }

  private List<String> listing(String entity) throws Exception {
    List<String> ids = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page = client.get("/v1/entities/" + entity + "?limit=7&cursor=" + cursor);
      page.path("mentions").forEach(mention -> ids.add(mention.path("id").asText()));
      cursor = page.path("next").textValue();
    }
    return ids;
  }

  @Test
  void aMistakeGetsOneLineThatSaysWhatToDo() throws Exception {
    serve();
    String good = "{\"id\":\"a\",\"type\":\"person\",\"name\":\"Ada\"}\n";
    Path file =
        Files.writeString(folder.resolve("day.ndjson"), good + good.replace("person", "vessel"));
    assertFails(coref("ingest", file), 2, "day.ndjson:2: \"type\" is \"vessel\"");
    assertThat(client.get("/v1/backlog").path("waiting").asLong()).isZero();
    assertThat(client.latest().path("epoch").asLong()).isZero();

    token = run("token", "read").out.strip();
    assertThat(coref("status").out).contains("Epoch 0: 0 mentions");
    CommandResult refused = coref("ingest", Files.writeString(file, good));
    assertThat(refused.exit).isEqualTo(1);
    List<String> besideTheProfile =
        refused
            .err
            .lines()
            .filter(line -> !line.startsWith(file + ": ") && !line.startsWith("  "))
            .toList();
    assertThat(besideTheProfile).singleElement().asString().contains("the right \"ingest\"");
    token = "guess";
    assertFails(coref("status"), 1, "refused the token");
    kill();
    assertFails(coref("status", "--retry-for", 0), 1, "cannot be reached");
  }

  @Test
  void anExistingFolderRefusesAnotherNumberOfShards() throws IOException {
    Path data = folder.resolve("data");
    LocalStorage.open(data, 8).close();
    assertFails(inProcess("serve", "--dir", data, "--shards", 24), 2, data + " has 8");

    Path cluster = folder.resolve("cluster");
    new LocalCluster(cluster).plan(new NodeOptions().plan(3, Optional.empty()));
    assertFails(
        inProcess("cluster", "up", "--dir", cluster, "--shards", 24), 2, cluster + " has 12");
  }

  /** The address is one that is reserved for documentation, so nothing could listen on it. */
  @Test
  void plainHttpBeyondLoopbackNeedsTheOperatorsWord() throws IOException {
    Path data = folder.resolve("data");
    assertFails(inProcess("serve", "--dir", data, "--host", "192.0.2.1"), 2, "give --plain-http");
    assertThat(data).doesNotExist();
    assertFails(
        inProcess("serve", "--dir", data, "--host", "192.0.2.1", "--plain-http", "--threads", 0),
        2,
        "--threads is 0");

    Path cluster = folder.resolve("cluster");
    new LocalCluster(cluster).plan(new NodeOptions().plan(3, Optional.empty()));
    Path config = cluster.resolve("node0.json");
    Files.writeString(config, Files.readString(config).replace("127.0.0.1", "192.0.2.1"));
    assertFails(inProcess("node", "--config", config), 2, "--set plain-http=on");
    assertFails(inProcess("cluster", "up", "--dir", cluster), 2, "--set plain-http=on");
    assertFails(
        inProcess("cluster", "up", "--dir", cluster, "--set", "plain-http=no"), 2, "on or off");

    for (Map<String, String> word :
        List.of(Map.of("tls-cert", "a.pem"), Map.of("plain-http", "on"))) {
      NodeOptions options = new NodeOptions();
      options.settings = new HashMap<>(Map.of("plain-http", "off"));
      options.settings.putAll(word);
      NodeConfig node = options.applyTo(NodeConfig.read(config));
      assertThatCode(() -> ClientListener.requireProtected(node)).doesNotThrowAnyException();
    }
  }

  @Test
  void aNodeRefusesAFolderThatANewerVersionHasUsed() throws Exception {
    Path cluster = folder.resolve("cluster");
    new LocalCluster(cluster).plan(new NodeOptions().plan(3, Optional.empty()));
    Path node = Files.createDirectories(cluster.resolve("node0"));
    Files.writeString(
        node.resolve("format"), "{\"record\":99,\"tables\":1,\"model\":1,\"more\":0}");
    token = "";

    assertFails(
        run("node", "--config", cluster.resolve("node0.json")), 1, "newer version of coref");
    assertThat(node.resolve("bookie")).doesNotExist();
  }

  @Test
  void theDemoTellsItsStory() {
    CommandResult demo = inProcess("demo", "--mentions", 3000);
    assertThat(demo.exit).as(demo.err).isZero();
    assertThat(demo.out).contains("3,090 mentions name", "Okafor", "exactly one entity");
  }

  private static void assertFails(CommandResult outcome, int exit, String message) {
    assertThat(outcome.err).contains(message).hasLineCount(1);
    assertThat(outcome.exit).isEqualTo(exit);
  }

  private void serve() throws IOException {
    ProcessBuilder builder =
        process("serve", "--dir", folder.resolve("data"), "--port", 0, "--threads", 2);
    builder.environment().remove("COREF_TOKEN");
    service = builder.redirectError(folder.resolve("serve.err").toFile()).start();
    String greeting = service.inputReader().readLine();
    assertThat(greeting)
        .as(Files.readString(folder.resolve("serve.err")))
        .startsWith("Serving at ");
    url = greeting.substring("Serving at ".length());
    token = token == null ? Files.readString(folder.resolve("data/token")).strip() : token;
    client = new CorefClient(List.of(URI.create(url)), token, Duration.ofMinutes(1));
  }

  private CommandResult coref(Object... arguments) throws Exception {
    return run(Stream.concat(Stream.of(arguments), Stream.of("--url", url)).toArray());
  }

  private CommandResult run(Object... arguments) throws Exception {
    Path out = folder.resolve("out");
    Path err = folder.resolve("err");
    ProcessBuilder builder =
        process(arguments).redirectOutput(out.toFile()).redirectError(err.toFile());
    builder.environment().put("COREF_TOKEN", token);
    Process command = builder.start();
    try {
      return new CommandResult(command.waitFor(), Files.readString(out), Files.readString(err));
    } finally {
      command.destroyForcibly();
    }
  }

  private static ProcessBuilder process(Object... arguments) {
    List<String> command =
        new ArrayList<>(List.of(JvmOptions.java(), JvmOptions.QUICK_COMPILER_ONLY, "-Xmx512m"));
    command.addAll(List.of("-cp", JvmOptions.classPath(), Main.class.getName()));
    Stream.of(arguments).map(String::valueOf).forEach(command::add);
    ProcessBuilder builder = new ProcessBuilder(command);
    // The JVM would announce these on standard error.
    builder.environment().keySet().removeIf(name -> name.matches(".*JAVA.*_OPTIONS"));
    return builder;
  }

  private static CommandResult inProcess(Object... arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exit =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    return new CommandResult(exit, out.toString(), err.toString());
  }
}
