package coref.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.CorefClient;
import coref.client.backup.BackupClient;
import coref.client.backup.RestoreClient;
import coref.distributor.backup.BackupScheduler;
import coref.distributor.backup.BackupSource;
import coref.distributor.disk.GarbageCollector;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.server.gateway.http.ListenAddress;
import coref.server.local.LocalService;
import coref.server.shards.BackupUploader;
import coref.store.FolderIdentity;
import coref.store.backup.BackupState;
import coref.store.local.LocalStorage;
import coref.store.log.LogEntry;
import coref.store.lsm.SegmentCache;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A service as {@code coref serve} runs it, with a secret of its own, and what the tests of backups
 * ask of it.
 */
final class BackupFixture implements AutoCloseable {
  final Path folder;
  final CorefClient client;
  private final LocalService service;

  BackupFixture(Path folder, int shards) throws IOException {
    LocalStorage.open(folder, shards).close();
    this.folder = folder;
    this.service =
        new LocalService(folder, ListenAddress.loopback(), secret(), LocalService.Settings.DEFAULT);
    this.client = clientWith(secret());
  }

  String secret() {
    return "secret of " + folder.getFileName();
  }

  URI url() {
    return service.url();
  }

  CorefClient clientWith(String token) {
    return new CorefClient(List.of(service.url()), token, Duration.ofMinutes(2));
  }

  /** Returns a time at which the mentions were published, and nothing later was. */
  String resolve(int first, int count) throws Exception {
    client.ingest(GatewayFixture.mentions(first, count).getBytes(UTF_8));
    return settle();
  }

  String settle() throws Exception {
    GatewayFixture.await(
        () ->
            client.get("/v1/backlog?all=true").path("waiting").asLong() == 0
                && client.latest().path("settled").asBoolean());
    long now = System.currentTimeMillis();
    GatewayFixture.await(() -> System.currentTimeMillis() > now);
    return Instant.ofEpochMilli(now).toString();
  }

  String decideSame(String one, String other) throws Exception {
    String body = "{\"kind\":\"same\",\"mentions\":[\"%s\",\"%s\"],\"note\":\"seen together\"}";
    return client.post("/v1/decisions", body.formatted(one, other)).path("id").asText();
  }

  void setRights(String user, String... rights) throws Exception {
    client.putInOrder("/v1/users/" + user, Map.of("rights", List.of(rights)));
  }

  JsonNode createToken(String user) throws Exception {
    return client.post("/v1/tokens", "{\"user\":\"%s\"}".formatted(user));
  }

  /** Returns the newest backup. */
  JsonNode backUp(Path target) throws Exception {
    return backUp(Map.of("to", target.toString()));
  }

  JsonNode backUp(Map<String, ?> request) throws Exception {
    return new BackupClient(client, line -> {}).backUp(request).path("newest");
  }

  JsonNode restore(Path target, String time) throws Exception {
    return new RestoreClient(client, line -> {})
        .restoreBackup(target.toString(), time, 0, false, null);
  }

  void restoreExport(Path export) throws Exception {
    new RestoreClient(client, line -> {})
        .restore(List.of(export), ExportContents.verifier(folder.getParent()), 0);
  }

  void confirmTokens() throws Exception {
    client.post("/v1/token-confirmations", "");
  }

  /** Stops the service. Its log has a mention that no epoch has taken, and so has the target. */
  void stopWithWaitingMentionBackedUp(Path target, String id) throws Exception {
    byte[] line = GatewayFixture.mention(id, "Ada King").getBytes(UTF_8);
    Mention waiting = MentionJson.parse(line, 0, line.length);
    stopWithChangeBackedUp(
        target,
        storage -> storage.log().appender().append(LogEntry.of(List.of(waiting)).get(0)).join());
  }

  interface Change {
    void applyTo(LocalStorage storage) throws IOException;
  }

  /** Stops the service, and backs it up after a change that no epoch has seen. */
  void stopWithChangeBackedUp(Path target, Change change) throws Exception {
    backUp(Map.of("to", target.toString(), "every_seconds", 1));
    close();
    try (LocalStorage storage = LocalStorage.open(folder, 3);
        SegmentCache segments = new SegmentCache(folder.resolve("cache"), storage.blobs());
        BackupUploader uploader = new BackupUploader(segments, storage.log());
        BackupScheduler withoutEpochs =
            new BackupScheduler(
                storage,
                new BackupSource(
                    folder.toRealPath().toString(),
                    new FolderIdentity.LocalFolder(folder),
                    "",
                    uploader,
                    Duration.ZERO),
                Duration.ZERO)) {
      change.applyTo(storage);
      long acknowledged = System.currentTimeMillis();
      withoutEpochs.start(new GarbageCollector(storage, Duration.ZERO, System::nanoTime));
      GatewayFixture.await(
          () ->
              BackupState.read(storage.pointer().requests()).targets().get(0).contents().takenAt()
                  > acknowledged);
    }
  }

  String entityOf(String mention) throws Exception {
    return client.get("/v1/mentions/" + mention).path("entity").asText();
  }

  JsonNode health() throws Exception {
    return client.get("/v1/status").path("backup");
  }

  ExportContents export() throws Exception {
    return ExportContents.from(client, folder.getParent());
  }

  /** All pages of the feed of changes after an epoch. */
  List<JsonNode> changesSince(long epoch) throws Exception {
    List<JsonNode> changes = new ArrayList<>();
    for (String query = "from=" + epoch; query != null; ) {
      JsonNode page = client.get("/v1/changes?limit=50&" + query);
      page.path("changes").forEach(changes::add);
      assertThat(page.path("changes").isEmpty() && page.hasNonNull("next"))
          .as("an empty page before the last")
          .isFalse();
      query = page.hasNonNull("next") ? "cursor=" + page.path("next").asText() : null;
    }
    return changes;
  }

  static List<Path> filesIn(Path folder) throws IOException {
    try (Stream<Path> tree = Files.walk(folder)) {
      return tree.filter(Files::isRegularFile).sorted().toList();
    }
  }

  static void copyTree(Path from, Path to) throws IOException {
    for (Path file : filesIn(from)) {
      Path copy = to.resolve(from.relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
  }

  @Override
  public void close() throws IOException {
    service.close();
  }
}
