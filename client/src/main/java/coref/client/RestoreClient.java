package coref.client;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.model.mentions.LineReader;
import coref.store.export.DecisionJson;
import coref.store.export.ExportFile;
import coref.store.export.ExportFolder;
import coref.store.export.ExportVerifier;
import coref.store.restore.RestoreSubmission;
import coref.store.restore.StagedChunk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Checks and uploads the slices of an export, and waits for their epoch. Every step is safe to
 * repeat, so after any failure the whole restore can be run again.
 */
public final class RestoreClient {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String PATH = "/v1/restore";
  private static final int MAX_CONCURRENT_UPLOADS = 4;
  private static final long POLL_MILLIS = 500;
  private static final Duration FAILING_TIMEOUT = Duration.ofMinutes(10);

  /** A gateway may not see at once what another has stored. */
  private static final long LAG_SECONDS = 60;

  /** A submission names each chunk, and has to fit in one request. */
  private static final long MAX_SUBMITTED_BYTES = 50_000L * StagedChunk.TARGET_BYTES;

  /** A guess. A request has room for mentions that take eight times as much. */
  private static final long BYTES_PER_MENTION = 2_000;

  /** What these hold depends on the exporter's rights. */
  private static final Predicate<StagedChunk> BY_RIGHTS =
      chunk ->
          chunk.kind().equals(ExportFile.CONFLICTS.label())
              || chunk.kind().equals(ExportFile.SUPERSEDED.label());

  private final long maxSubmittedBytes;
  private final boolean keepSharedTokens;
  private final boolean renumber;
  private final CorefClient client;
  private final Consumer<String> progress;

  /** Shared tokens that the export does not list as revoked stay valid. */
  public RestoreClient(CorefClient client, Consumer<String> progress) {
    this(client, progress, MAX_SUBMITTED_BYTES);
  }

  /** An export or a slice that is larger than this is submitted as several slices. */
  public RestoreClient(CorefClient client, Consumer<String> progress, long maxSubmittedBytes) {
    this(client, progress, maxSubmittedBytes, true, false);
  }

  private RestoreClient(
      CorefClient client,
      Consumer<String> progress,
      long maxSubmittedBytes,
      boolean keepSharedTokens,
      boolean renumber) {
    this.renumber = renumber;
    this.maxSubmittedBytes = maxSubmittedBytes;
    this.keepSharedTokens = keepSharedTokens;
    this.client = client;
    this.progress = progress;
  }

  /** If not, a restore revokes the shared tokens where they may be the old service's. */
  public RestoreClient keepingSharedTokens(boolean keep) {
    return new RestoreClient(client, progress, maxSubmittedBytes, keep, renumber);
  }

  /** If so, the epochs' numbers begin again, and do not go on from the export's. */
  public RestoreClient renumbering(boolean renumber) {
    return new RestoreClient(client, progress, maxSubmittedBytes, keepSharedTokens, renumber);
  }

  /**
   * Restores an export, or all the slices of one, and returns the newest snapshot.
   *
   * @param above an epoch to go on above, besides the export's
   */
  public JsonNode restore(List<Path> folders, ExportVerifier verifier, long above)
      throws IOException, InterruptedException {
    ExportFolder first = new ExportFolder(folders.get(0));
    String export = nameOf(first, above);
    boolean joins = isUnderWay(export, above);
    if (!joins) {
      if (folders.size() != first.header().parts()) {
        throw refusal(
            "Expected each of %d slices once, and got %d. Name all their folders, or use --some-slices."
                .formatted(first.header().parts(), folders.size()));
      }
      progress.accept("Checking the export.");
      verifier.verify(folders, first.canBeScored());
      abort();
      for (Path folder : folders) {
        send(new ExportFolder(folder), above);
      }
    }
    JsonNode restored = await(first, export, above);
    checkAccess(folders, joins);
    checkRevisions(joins ? folders : List.of());
    return restored;
  }

  /** The same while other machines upload the other slices. Empty if some are still to come. */
  public Optional<JsonNode> restoreSome(List<Path> folders, ExportVerifier verifier, long above)
      throws IOException, InterruptedException {
    ExportFolder first = new ExportFolder(folders.get(0));
    String export = nameOf(first, above);
    for (Path folder : folders) {
      if (!nameOf(new ExportFolder(folder), above).equals(export)) {
        throw refusal(folder + " and " + folders.get(0) + " are slices of different exports.");
      }
    }
    JsonNode state = client.get(PATH, "state");
    if (state.path("state").asText().equals("receiving")
        && !state.path("export").asText().equals(export)) {
      throw refusal(
          "The service has slices of another export (%s), and this is %s. All have to be exported with one --epoch; --abort drops the others."
              .formatted(state.path("export").asText(), export));
    }
    boolean joins = isUnderWay(export, above);
    boolean complete = joins;
    // These go first, or else another slice could complete their earlier upload.
    List<Path> again = joins ? folders : alreadySent(folders, state);
    List<Path> inOrder = Stream.concat(again.stream(), folders.stream()).distinct().toList();
    for (int i = 0; i < inOrder.size() && !complete; i++) {
      progress.accept("Checking " + inOrder.get(i));
      verifier.verifySlice(inOrder.get(i));
      complete = send(new ExportFolder(inOrder.get(i)), above);
    }
    if (!complete) {
      return Optional.empty();
    }
    JsonNode restored = await(first, export, above);
    checkAccess(folders, !again.isEmpty());
    checkRevisions(again);
    return Optional.of(restored);
  }

  /**
   * Has the service restore a backup, and returns the newest snapshot.
   *
   * @param time null for all that the backup holds
   */
  public JsonNode restoreBackup(String target, String time, long above)
      throws IOException, InterruptedException {
    JsonNode before = client.get(PATH, "state");
    if (before.path("state").asText().equals("restored")) {
      throw refusal(
          "The service is not empty: it has restored %s as epoch %s."
              .formatted(before.path("export").asText(), before.path("epoch")));
    }
    JsonNode request =
        JSON.createObjectNode()
            .put("from", target)
            .put("time", time)
            .put("above", above)
            .put("keep_shared_tokens", keepSharedTokens);
    JsonNode state = client.post("/v1/backups/restore", request.toString());
    CorefClient.confirm(state, "state");
    progress.accept("The service is copying the backup, and finishes also without this command.");
    JsonNode restored = await(state.path("export").asText(), above);
    new RestrictionsClient(client).enforceAfterBackup(keepSharedTokens, progress);
    progress.accept(
        "This service has no backup of its own yet. Run `coref backup` with a new target.");
    return restored;
  }

  private List<Path> alreadySent(List<Path> folders, JsonNode state) throws IOException {
    List<Path> sent = new ArrayList<>();
    for (Path folder : folders) {
      ExportFolder slice = new ExportFolder(folder);
      int first = slice.header().part() * submissionsOf(slice);
      if (state.path("slices").valueStream().anyMatch(part -> part.asInt() == first)) {
        sent.add(folder);
      }
    }
    return sent;
  }

  /** Of these slices, an earlier upload from a reader's export may have been restored. */
  private void checkRevisions(List<Path> folders) throws IOException, InterruptedException {
    for (Path folder : folders) {
      ExportFolder slice = new ExportFolder(folder);
      if (sizeOf(slice, ExportFile.SUPERSEDED) == 0) {
        continue;
      }
      String restored =
          "/v1/snapshots/latest/superseded?part=%d&parts=%d"
              .formatted(slice.header().part(), slice.header().parts());
      try {
        if (client.sizeOf(restored) == 0) {
          throw new IOException(
              "An earlier command restored this epoch, but without the replaced revisions of %s. Restore into a new service."
                  .formatted(folder));
        }
      } catch (ErrorResponseException e) {
        if (!e.is(403)) {
          throw e;
        }
        progress.accept(
            "Without the right \"read\", this cannot check that the earlier upload of %s had its replaced revisions."
                .formatted(folder));
      }
    }
  }

  private static Optional<Path> sliceZeroOf(List<Path> folders) throws IOException {
    for (Path folder : folders) {
      if (new ExportFolder(folder).header().part() == 0) {
        return Optional.of(folder);
      }
    }
    return Optional.empty();
  }

  /** What was restored may be an earlier command's upload, with other options or another trail. */
  private void checkAccess(List<Path> folders, boolean joined)
      throws IOException, InterruptedException {
    Optional<Path> zero = sliceZeroOf(folders);
    if (zero.isEmpty()) {
      return;
    }
    new RestrictionsClient(client).enforce(zero.get(), keepSharedTokens, progress);
    if (joined && !new AuditClient(client).hasEndOf(zero.get().resolve(ExportFolder.AUDIT_TRAIL))) {
      throw new IOException(
          "An earlier command restored this epoch, but not with all of this export's audit trail. Restore into a new service.");
    }
  }

  private String nameOf(ExportFolder slice, long above) throws IOException {
    ExportFolder.Header header = slice.header();
    return new RestoreSubmission(
            header.claim(),
            0,
            header.parts() * submissionsOf(slice),
            above,
            List.of(),
            renumber,
            !header.settled(),
            header.lastFit(),
            header.publishedAt())
        .export();
  }

  /** All slices have to be divided alike, and a machine may see only one: so by what each says. */
  private int submissionsOf(ExportFolder slice) throws IOException {
    ExportFolder.Header header = slice.header();
    long bytes =
        header.parts() == 1
            ? sizeOf(slice, ExportFile.values())
            : header.claim().mentions() / header.parts() * BYTES_PER_MENTION;
    return Math.toIntExact(1 + bytes / maxSubmittedBytes);
  }

  private static long sizeOf(ExportFolder slice, ExportFile... kinds) throws IOException {
    long bytes = 0;
    for (ExportFile kind : kinds) {
      for (Path file : slice.files(kind)) {
        bytes += Files.size(file);
      }
    }
    return bytes;
  }

  /**
   * Fails unless the service can take this export.
   *
   * @return whether it has all of it already, and is restoring it
   */
  private boolean isUnderWay(String export, long above) throws IOException, InterruptedException {
    JsonNode state = client.get(PATH, "state");
    String other = state.path("export").asText();
    switch (state.path("state").asText()) {
      case "not_empty" -> throw refusal("The service is not empty; restore into a new one.");
      case "restored" ->
          throw refusal(
              "The service is not empty: %s was restored into it, as epoch %s."
                  .formatted(
                      other.equals(export) ? "this export" : "another export",
                      state.path("epoch")));
      case "restoring" -> {
        if (!other.equals(export)) {
          throw refusal("Another export is being restored (" + other + "); --abort gives it up.");
        }
        if (state.path("above").asLong(above) < above) {
          throw refusal(
              "This export is being restored already, above epoch %s and not %d. Give that up with --abort, and run this again."
                  .formatted(state.path("above"), above));
        }
        return true;
      }
      default -> {
        return false;
      }
    }
  }

  private static IOException refusal(String reason) {
    return new IOException(reason + " Nothing was changed.");
  }

  /** Drops whatever has been uploaded. It fails if the restore is published first. */
  public void abort() throws IOException, InterruptedException {
    CorefClient.confirm(
        client.delete(PATH), "state", "empty", "not_empty", "receiving", "restoring", "refused");
  }

  /** Returns whether the service now has every slice. */
  private boolean send(ExportFolder slice, long above) throws IOException, InterruptedException {
    ExportFolder.Header header = slice.header();
    // In the order of the files, so that every run divides them alike.
    List<StagedChunk> chunks = Collections.synchronizedList(new ArrayList<>());
    try (ParallelTasks uploads = new ParallelTasks(MAX_CONCURRENT_UPLOADS)) {
      Uploader uploader =
          (kind, body) -> {
            int place = chunks.size();
            chunks.add(null);
            uploads.start(() -> chunks.set(place, upload(kind, body)));
          };
      if (header.part() == 0 && header.claim().model() != null) {
        uploader.upload(StagedChunk.MODEL, Files.readAllBytes(slice.folder().resolve("model")));
      }
      for (ExportFile kind : ExportFile.values()) {
        for (Path file : slice.files(kind)) {
          divide(file, kind, uploader);
        }
      }
      uploads.awaitAll();
    }
    // These can differ from run to run, so they take no part in the division.
    List<StagedChunk> undivided = new ArrayList<>(chunks.stream().filter(BY_RIGHTS).toList());
    chunks.removeIf(BY_RIGHTS);
    Uploader inTurn = (kind, body) -> undivided.add(upload(kind, body));
    new AuditClient(client).upload(slice.folder().resolve(ExportFolder.AUDIT_TRAIL), inTurn);
    if (header.part() == 0) {
      new RestrictionsClient(client).upload(slice.folder(), keepSharedTokens, inTurn, progress);
    }
    progress.accept("Uploaded " + slice.folder());
    int count = submissionsOf(slice);
    boolean complete = false;
    for (int i = 0; i < count && !complete; i++) {
      List<StagedChunk> some =
          new ArrayList<>(
              chunks.subList(
                  (int) ((long) chunks.size() * i / count),
                  (int) ((long) chunks.size() * (i + 1) / count)));
      if (i == 0) {
        some.addAll(undivided);
      }
      complete =
          submit(
              new RestoreSubmission(
                  header.claim(),
                  header.part() * count + i,
                  header.parts() * count,
                  above,
                  some,
                  renumber,
                  !header.settled(),
                  header.lastFit(),
                  header.publishedAt()));
    }
    return complete;
  }

  private boolean submit(RestoreSubmission submission) throws IOException, InterruptedException {
    try {
      String state = client.post(PATH, JSON.writeValueAsString(submission)).path("state").asText();
      return !state.equals("receiving");
    } catch (ErrorResponseException e) {
      // An earlier try, whose answer was lost, may have been restored since.
      if (e.status() == 409
          && client.get(PATH, "state").path("export").asText().equals(submission.export())) {
        return true;
      }
      throw e;
    }
  }

  interface Uploader {
    void upload(String kind, byte[] body) throws IOException, InterruptedException;
  }

  private static void divide(Path file, ExportFile kind, Uploader uploader)
      throws IOException, InterruptedException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (InputStream in = Files.newInputStream(file)) {
      for (LineReader lines = ExportFolder.lines(in); lines.next(); ) {
        List<byte[]> parts =
            kind == ExportFile.DECISIONS
                ? DecisionJson.divide(lines.bytes(), StagedChunk.TARGET_BYTES)
                : List.of(lines.bytes());
        for (byte[] line : parts) {
          body.writeBytes(line);
          body.write('\n');
          if (body.size() >= StagedChunk.TARGET_BYTES) {
            uploader.upload(kind.label(), body.toByteArray());
            body.reset();
          }
        }
      }
    }
    if (body.size() > 0) {
      uploader.upload(kind.label(), body.toByteArray());
    }
  }

  private StagedChunk upload(String kind, byte[] body) throws IOException, InterruptedException {
    return JSON.treeToValue(client.post(PATH + "/" + kind, body), StagedChunk.class);
  }

  /** Returns the first snapshot that holds the export, or a later one. */
  private JsonNode await(ExportFolder first, String export, long above)
      throws IOException, InterruptedException {
    progress.accept("The service has the whole export, and is building its tables.");
    if (!first.header().has(ExportFile.REDIRECTS)) {
      progress.accept("The version that wrote this export left out redirects and conflicts.");
    }
    return await(export, above);
  }

  private JsonNode await(String export, long above) throws IOException, InterruptedException {
    EpochFailureMonitor failures = new EpochFailureMonitor(client, FAILING_TIMEOUT);
    String told = null;
    for (long seenAt = System.nanoTime(); ; Thread.sleep(POLL_MILLIS)) {
      JsonNode answer = client.get(PATH, "state");
      String state = answer.path("state").asText();
      boolean ours = answer.path("export").asText().equals(export);
      if (state.equals("restored") && ours) {
        if (answer.path("epoch").asLong() <= above) {
          throw new IOException(
              "An earlier command restored this export as epoch %s, which is not above %d. Restore into a new service."
                  .formatted(answer.path("epoch"), above));
        }
        return client.latest();
      }
      if (state.equals("restored") || state.equals("not_empty")) {
        throw new IOException(
            "Other mentions were published first, so nothing was restored. Hold the feeds, and restore into a new service.");
      }
      if (state.equals("refused")) {
        throw new IOException(answer.path("detail").asText());
      }
      if (state.equals("restoring") && ours) {
        seenAt = System.nanoTime();
        failures.check();
        if (failures.failure() != null && !failures.failure().equals(told)) {
          told = failures.failure();
          progress.accept(told);
        }
      } else if (System.nanoTime() - seenAt > SECONDS.toNanos(LAG_SECONDS)) {
        throw new IOException("The restore was aborted, or an upload was lost. Run it again.");
      }
    }
  }
}
