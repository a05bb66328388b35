package coref.client.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.CorefClient;
import coref.client.ErrorResponseException;
import coref.client.HeldSnapshot;
import coref.client.ParallelTasks;
import coref.common.BadInputException;
import coref.query.results.HandleRange;
import coref.store.export.ExportFile;
import coref.store.export.ExportFolder;
import coref.store.export.ExportReplacement;
import coref.store.export.InvalidExportException;
import coref.store.export.SnapshotClaim;
import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Optional;
import java.util.stream.Stream;

/** Copies a snapshot, or a slice of one, into a folder, in place of any earlier export. */
public final class ExportClient {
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
    try (HeldSnapshot held = new HeldSnapshot(client, epoch);
        ExportReplacement replacement = ExportReplacement.begin(folder)) {
      JsonNode snapshot = held.figures();
      if (snapshot.path("export_format").asInt() < ExportFolder.FORMAT) {
        throw new BadInputException(
            "The service is older than this command, and could not restore its export. Use the service's version of coref. Nothing was changed.");
      }
      Optional<ExportFolder.Header> earlier = earlier();
      if (earlier.isPresent()) {
        requireOutsideGaps(earlier.get(), epoch.equals("latest") ? snapshot : client.latest());
        requireNoLessThan(earlier.get().claim(), snapshot);
        requireNoOtherSlice(earlier.get(), snapshot.path("epoch").asLong(), part, parts);
      }
      download(held, part, parts, replacement.staging());
      ExportFolder staged = new ExportFolder(replacement.staging());
      if (earlier.filter(it -> it.has(ExportFile.SUPERSEDED)).isPresent()
          && staged.files(ExportFile.SUPERSEDED).isEmpty()) {
        throw refusal("an administrator's export, with more than this token may read");
      }
      requireNoLesserTrail(staged.folder().resolve(ExportFolder.AUDIT_TRAIL));
      staged.complete(snapshot.toString().getBytes(UTF_8), part, parts);
      replacement.commit();
      return snapshot;
    }
  }

  private Optional<ExportFolder.Header> earlier() throws IOException {
    try {
      return Optional.of(new ExportFolder(folder).header());
    } catch (InvalidExportException none) {
      return Optional.empty();
    }
  }

  /** A timer may run this while a new service waits to be restored from that very folder. */
  private void requireNoLessThan(SnapshotClaim earlier, JsonNode snapshot) {
    long epoch = snapshot.path("epoch").asLong();
    long mentions = snapshot.path("mentions").asLong();
    if (epoch < earlier.epoch() && mentions < earlier.mentions()) {
      throw refusal(
          "epoch %d with %d mentions, and this export is only at epoch %d with %d"
              .formatted(earlier.epoch(), earlier.mentions(), epoch, mentions));
    }
  }

  private void requireOutsideGaps(ExportFolder.Header header, JsonNode snapshot) {
    SnapshotClaim earlier = header.claim();
    boolean isOwn = header.history().equals(snapshot.path("history").asText());
    for (JsonNode gap : snapshot.path("gaps")) {
      if (earlier.mentions() > 0
          && !(isOwn && gap.path("before").asLong() == Provenance.Gap.ENDLESS)
          && gap.path("after").asLong() < earlier.epoch()
          && earlier.epoch() < gap.path("before").asLong()) {
        throw refusal(
            "epoch %d, which may have what this service lacks since its restore or salvage"
                .formatted(earlier.epoch()));
      }
    }
  }

  /** A slice is no backup without the others of its epoch, and those may never be written. */
  private void requireNoOtherSlice(ExportFolder.Header earlier, long epoch, int part, int parts) {
    long before = earlier.claim().epoch();
    if (parts > 1 && (before != epoch || earlier.part() != part || earlier.parts() != parts)) {
      String held = earlier.parts() == 1 ? "the whole" : "slice " + earlier.part();
      throw refusal("%s of epoch %d, and a slice replaces only itself".formatted(held, before));
    }
  }

  /** The folder may have the only copy of the trail, or of what the service has lost of it. */
  private void requireNoLesserTrail(Path staged) throws IOException {
    Path earlier = folder.resolve(ExportFolder.AUDIT_TRAIL);
    if (Files.notExists(earlier)) {
      return;
    }
    if (Files.notExists(staged)) {
      throw refusal("an audit trail, and this export has none");
    }
    if (losses(staged) > losses(earlier)) {
      throw refusal("an audit trail from before the service lost entries of it");
    }
  }

  private static long losses(Path trail) throws IOException {
    try (Stream<String> entries = Files.lines(trail, ISO_8859_1)) { // Damage is no error here.
      return entries.filter(entry -> entry.contains("\"action\":\"entries_lost\"")).count();
    }
  }

  private BadInputException refusal(String held) {
    return new BadInputException(
        "%s holds %s. Name a new folder. Nothing was changed.".formatted(folder, held));
  }

  private void download(HeldSnapshot snapshot, int part, int parts, Path into)
      throws IOException, InterruptedException {
    String path = "/v1/snapshots/" + snapshot.epoch();
    int pieces = snapshot.streamsPerSlice(parts);
    try (ParallelTasks streams = new ParallelTasks(MAX_CONCURRENT_STREAMS)) {
      streams.start(() -> download(path, ExportFile.DECISIONS, part, parts, into));
      if (part == 0) {
        new RestrictionsClient(client).exportTo(into.resolve(RestrictionsClient.EXPORT_FILE));
      }
      if (part == 0) {
        streams.start(() -> new AuditClient(client).exportTo(into, withAuditTrail));
      }
      for (int piece = part * pieces; piece < (part + 1) * pieces; piece++) {
        int number = piece;
        // Three disks hold the model, so the slices ask for it at different times.
        if (piece % pieces == part % pieces) {
          streams.start(() -> client.download(path + "/model", into.resolve("model")));
        }
        for (ExportFile kind : EnumSet.complementOf(EnumSet.of(ExportFile.DECISIONS))) {
          streams.start(() -> download(path, kind, number, parts * pieces, into));
        }
      }
      streams.awaitAll();
    }
    int readable = new ExportFolder(into).files(ExportFile.SUPERSEDED).size();
    if (readable != 0 && readable != pieces) {
      throw new IOException("The right \"admin\" changed during the export. Nothing was changed.");
    }
  }

  /** Only an admin may read superseded revisions. Any other token gets an export without them. */
  private void download(String snapshot, ExportFile kind, int part, int parts, Path into)
      throws IOException, InterruptedException {
    String format = kind == ExportFile.BINDINGS ? "&export_format=" + ExportFolder.FORMAT : "";
    String path = snapshot + "/" + kind.label() + "?part=" + part + "&parts=" + parts + format;
    Path file = into.resolve(kind.fileName(part));
    try {
      client.download(path, file);
    } catch (ErrorResponseException e) {
      // If the right has ended meanwhile, the file is cut short.
      if (kind != ExportFile.SUPERSEDED || !e.is(403) || Files.exists(file)) {
        throw e;
      }
    }
  }
}
