package coref.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import coref.inference.dataflow.Sharding;
import coref.model.mentions.BadInputException;
import coref.query.results.HandleRange;
import coref.store.export.ExportFile;
import coref.store.export.ExportFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Copies a snapshot, or a slice of one, into a folder. Files keep a name that says so until all of
 * them are there, and {@code snapshot.json} comes last, so a part never looks like the whole.
 */
public final class ExportClient {
  private static final String SNAPSHOT = "snapshot.json";
  private static final String PARTIAL = ".partial";
  private static final Pattern OURS =
      Pattern.compile(
          Arrays.stream(ExportFile.values())
              .map(kind -> kind.fileName(0).replace("00000.", "\\d{5}\\."))
              .collect(
                  joining(
                      "|",
                      "(snapshot\\.json|model|audit\\.ndjson|restrictions\\.json|",
                      ")(\\.partial)?")));

  /** A stream that breaks is fetched again, so none should be long. */
  private static final long MENTIONS_PER_FILE = 250_000;

  private static final int MAX_CONCURRENT_STREAMS = 4;

  private final CorefClient client;
  private final Path folder;
  private final boolean withAuditTrail;

  public ExportClient(CorefClient client, Path folder) {
    this(client, folder, true);
  }

  public ExportClient(CorefClient client, Path folder, boolean withAuditTrail) {
    this.client = client;
    this.folder = folder;
    this.withAuditTrail = withAuditTrail;
  }

  /**
   * Writes one of {@code parts} slices in place of any earlier export, and returns the figures.
   *
   * @param epoch a number, or "latest"
   */
  public JsonNode write(String epoch, int part, int parts)
      throws IOException, InterruptedException {
    HandleRange.of(part, parts);
    requireNothingElse();
    JsonNode snapshot = client.get("/v1/snapshots/" + CorefClient.encode(epoch));
    Files.createDirectories(folder);
    try {
      download(snapshot, part, parts);
      replaceEarlier();
      new ExportFolder(folder).complete(snapshot.toString().getBytes(UTF_8), part, parts);
    } finally {
      deleteAll(files(true));
    }
    return snapshot;
  }

  private void requireNothingElse() throws IOException {
    if (!Files.exists(folder)) {
      return;
    }
    if (!Files.isDirectory(folder) || !files(false).stream().allMatch(ExportClient::isOurs)) {
      throw new BadInputException(
          folder + " holds something other than an export; name a new folder.");
    }
    deleteAll(files(true));
  }

  private void download(JsonNode snapshot, int part, int parts)
      throws IOException, InterruptedException {
    String path = "/v1/snapshots/" + snapshot.path("epoch").asLong();
    long wanted = 1 + snapshot.path("mentions").asLong() / parts / MENTIONS_PER_FILE;
    int pieces = (int) Math.min(wanted, Sharding.BUCKETS / parts);
    try (ParallelTasks streams = new ParallelTasks(MAX_CONCURRENT_STREAMS)) {
      streams.start(() -> client.download(path + "/model", partial("model")));
      streams.start(() -> download(path, ExportFile.DECISIONS, part, parts));
      if (part == 0) {
        new RestrictionsClient(client).exportTo(partial(RestrictionsClient.EXPORT_FILE));
      }
      if (withAuditTrail && part == 0) {
        streams.start(() -> new AuditClient(client).exportTo(partial(AuditClient.EXPORT_FILE)));
      }
      for (int piece = part * pieces; piece < (part + 1) * pieces; piece++) {
        int number = piece;
        for (ExportFile kind : EnumSet.complementOf(EnumSet.of(ExportFile.DECISIONS))) {
          streams.start(() -> download(path, kind, number, parts * pieces));
        }
      }
      streams.awaitAll();
    }
  }

  /** Only an admin may read superseded revisions. Any other token gets an export without them. */
  private void download(String snapshot, ExportFile kind, int part, int parts)
      throws IOException, InterruptedException {
    String path = snapshot + "/" + kind.label() + "?part=" + part + "&parts=" + parts;
    try {
      client.download(path, partial(kind.fileName(part)));
    } catch (ErrorResponseException e) {
      if (kind != ExportFile.SUPERSEDED || e.status() != 403) {
        throw e;
      }
    }
  }

  private void replaceEarlier() throws IOException {
    Files.deleteIfExists(folder.resolve(SNAPSHOT));
    deleteAll(files(false));
    for (Path file : files(true)) {
      String name = file.getFileName().toString();
      Files.move(file, file.resolveSibling(name.replace(PARTIAL, "")), ATOMIC_MOVE);
    }
  }

  private Path partial(String name) {
    return folder.resolve(name + PARTIAL);
  }

  private List<Path> files(boolean partial) throws IOException {
    try (Stream<Path> all = Files.list(folder)) {
      return all.filter(f -> (isOurs(f) && f.toString().endsWith(PARTIAL)) == partial).toList();
    }
  }

  private static boolean isOurs(Path file) {
    return OURS.matcher(file.getFileName().toString()).matches();
  }

  private static void deleteAll(List<Path> files) throws IOException {
    for (Path file : files) {
      Files.deleteIfExists(file);
    }
  }
}
