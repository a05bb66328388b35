package coref.client.backup;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.client.CorefClient;
import coref.client.ErrorResponseException;
import coref.client.ParallelTasks;
import coref.model.mentions.LineReader;
import coref.store.export.ConfirmedOrders;
import coref.store.export.DecisionJson;
import coref.store.export.ExportFile;
import coref.store.export.ExportFolder;
import coref.store.restore.RestoreSubmission;
import coref.store.restore.StagedChunk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Uploads the files of one slice of an export in chunks, and then submits the list of those chunks.
 *
 * @param maxSubmittedBytes a slice that is larger is submitted as several
 */
record SliceUploader(
    CorefClient client,
    Consumer<String> progress,
    long maxSubmittedBytes,
    boolean keepSharedTokens,
    boolean renumber) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int MAX_CONCURRENT_UPLOADS = 4;

  /** A guess. A request has room for mentions that take eight times as much. */
  private static final long BYTES_PER_MENTION = 2_000;

  /** What these hold depends on the exporter's rights. */
  private static final Predicate<StagedChunk> BY_RIGHTS =
      chunk ->
          chunk.kind().equals(ExportFile.CONFLICTS.label())
              || chunk.kind().equals(ExportFile.ERASURES.label())
              || chunk.kind().equals(ExportFile.WITHDRAWALS.label())
              || chunk.kind().equals(ExportFile.SUPERSEDED.label());

  interface Uploader {
    void upload(String kind, byte[] body) throws IOException, InterruptedException;
  }

  String nameOf(ExportFolder slice, long above) throws IOException {
    return submission(slice.header(), 0, submissionsOf(slice), above, List.of()).export();
  }

  /** All slices have to be divided alike, and a machine may see only one: so by what each says. */
  int submissionsOf(ExportFolder slice) throws IOException {
    ExportFolder.Header header = slice.header();
    long bytes =
        header.parts() == 1
            ? sizeOf(slice, ExportFile.values())
            : header.claim().mentions() / header.parts() * BYTES_PER_MENTION;
    return Math.toIntExact(1 + bytes / maxSubmittedBytes);
  }

  static long sizeOf(ExportFolder slice, ExportFile... kinds) throws IOException {
    long bytes = 0;
    for (ExportFile kind : kinds) {
      for (Path file : slice.files(kind)) {
        bytes += Files.size(file);
      }
    }
    return bytes;
  }

  /** Returns whether the service now has every slice. */
  boolean send(ExportFolder slice, long above) throws IOException, InterruptedException {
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
          divide(file, kind.label(), uploader);
        }
      }
      uploads.awaitAll();
    }
    // These can differ from run to run, so they take no part in the division.
    List<StagedChunk> undivided = new ArrayList<>(chunks.stream().filter(BY_RIGHTS).toList());
    chunks.removeIf(BY_RIGHTS);
    Uploader inTurn = (kind, body) -> undivided.add(upload(kind, body));
    new AuditClient(client).upload(slice.folder().resolve(ExportFolder.AUDIT_TRAIL), inTurn);
    Path orders = slice.folder().resolve(ConfirmedOrders.FILE);
    if (Files.exists(orders)) {
      divide(orders, StagedChunk.ORDERS, inTurn);
    }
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
      complete = submit(submission(header, i, count, above, some));
    }
    return complete;
  }

  private RestoreSubmission submission(
      ExportFolder.Header header, int index, int count, long above, List<StagedChunk> chunks) {
    return new RestoreSubmission(
        header.claim(),
        header.part() * count + index,
        header.parts() * count,
        above,
        chunks,
        renumber,
        !header.settled(),
        header.lastFit(),
        header.publishedAt(),
        header.gaps());
  }

  private boolean submit(RestoreSubmission submission) throws IOException, InterruptedException {
    try {
      String state =
          client
              .post(RestoreClient.PATH, JSON.writeValueAsString(submission))
              .path("state")
              .asText();
      return !state.equals("receiving");
    } catch (ErrorResponseException e) {
      // An earlier try, whose answer was lost, may have been restored since.
      if (e.status() == 409
          && client
              .get(RestoreClient.PATH, "state")
              .path("export")
              .asText()
              .equals(submission.export())) {
        return true;
      }
      throw e;
    }
  }

  private static void divide(Path file, String kind, Uploader uploader)
      throws IOException, InterruptedException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (InputStream in = Files.newInputStream(file)) {
      for (LineReader lines = ExportFolder.lines(in); lines.next(); ) {
        List<byte[]> parts =
            kind.equals(ExportFile.DECISIONS.label())
                ? DecisionJson.divide(lines.bytes(), StagedChunk.TARGET_BYTES)
                : List.of(lines.bytes());
        for (byte[] line : parts) {
          body.writeBytes(line);
          body.write('\n');
          if (body.size() >= StagedChunk.TARGET_BYTES) {
            uploader.upload(kind, body.toByteArray());
            body.reset();
          }
        }
      }
    }
    if (body.size() > 0) {
      uploader.upload(kind, body.toByteArray());
    }
  }

  private StagedChunk upload(String kind, byte[] body) throws IOException, InterruptedException {
    return JSON.treeToValue(client.post(RestoreClient.PATH + "/" + kind, body), StagedChunk.class);
  }
}
