package coref.client.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.CorefClient;
import coref.client.EpochFailureMonitor;
import coref.client.ErrorResponseException;
import coref.store.export.ExportFile;
import coref.store.export.ExportFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Waits for a restore that the service has accepted, and checks that it restored what was asked
 * for.
 */
record RestoreOutcome(CorefClient client, Consumer<String> progress, boolean keepSharedTokens) {
  private static final long POLL_MILLIS = 500;
  private static final Duration FAILING_TIMEOUT = Duration.ofMinutes(10);

  /** A gateway may not see at once what another has stored. */
  private static final long LAG_SECONDS = 60;

  /** Returns the first snapshot that holds the export, or a later one. */
  JsonNode await(ExportFolder first, String export, long above)
      throws IOException, InterruptedException {
    progress.accept("The service has the whole export, and is building its tables.");
    if (!first.header().has(ExportFile.REDIRECTS)) {
      progress.accept("The version that wrote this export left out redirects and conflicts.");
    }
    return await(export, above);
  }

  JsonNode await(String export, long above) throws IOException, InterruptedException {
    EpochFailureMonitor failures = new EpochFailureMonitor(client, FAILING_TIMEOUT);
    String told = null;
    for (long seenAt = System.nanoTime(); ; Thread.sleep(POLL_MILLIS)) {
      JsonNode answer = client.get(RestoreClient.PATH, "state");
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

  /** Of these slices, an earlier upload from a reader's export may have been restored. */
  void checkRevisions(List<Path> folders) throws IOException, InterruptedException {
    for (Path folder : folders) {
      ExportFolder slice = new ExportFolder(folder);
      if (SliceUploader.sizeOf(slice, ExportFile.SUPERSEDED) == 0) {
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

  /** What was restored may be an earlier command's upload, with other options or another trail. */
  void checkAccess(List<Path> folders, boolean joined) throws IOException, InterruptedException {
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

  private static Optional<Path> sliceZeroOf(List<Path> folders) throws IOException {
    for (Path folder : folders) {
      if (new ExportFolder(folder).header().part() == 0) {
        return Optional.of(folder);
      }
    }
    return Optional.empty();
  }
}
