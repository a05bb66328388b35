package coref.client.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.client.CorefClient;
import coref.store.backup.BackupTarget;
import coref.store.export.ExportFolder;
import coref.store.export.ExportVerifier;
import coref.store.restore.StagedChunk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Checks and uploads the slices of an export, and waits for their epoch. Every step is safe to
 * repeat, so after any failure the whole restore can be run again.
 */
public final class RestoreClient {
  private static final ObjectMapper JSON = new ObjectMapper();
  static final String PATH = "/v1/restore";

  /** A submission names each chunk, and has to fit in one request. */
  private static final long MAX_SUBMITTED_BYTES = 50_000L * StagedChunk.TARGET_BYTES;

  private final long maxSubmittedBytes;
  private final boolean keepSharedTokens;
  private final boolean renumber;
  private final CorefClient client;
  private final Consumer<String> progress;
  private final SliceUploader uploader;
  private final RestoreOutcome outcome;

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
    this.uploader =
        new SliceUploader(client, progress, maxSubmittedBytes, keepSharedTokens, renumber);
    this.outcome = new RestoreOutcome(client, progress, keepSharedTokens);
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
    String export = uploader.nameOf(first, above);
    boolean joins = isUnderWay(export, above);
    if (!joins) {
      if (folders.size() != first.header().parts()) {
        throw refusal(
            "Expected each of %d slices once, and got %d. Name all their folders, or use --some-slices."
                .formatted(first.header().parts(), folders.size()));
      }
      progress.accept("Checking the export.");
      verifier.verifyForRestore(folders, first.canBeScored());
      abort();
      for (Path folder : folders) {
        uploader.send(new ExportFolder(folder), above);
      }
    }
    JsonNode restored = outcome.await(first, export, above);
    outcome.checkAccess(folders, joins);
    outcome.checkRevisions(joins ? folders : List.of());
    return restored;
  }

  /** The same while other machines upload the other slices. Empty if some are still to come. */
  public Optional<JsonNode> restoreSome(List<Path> folders, ExportVerifier verifier, long above)
      throws IOException, InterruptedException {
    ExportFolder first = new ExportFolder(folders.get(0));
    String export = uploader.nameOf(first, above);
    for (Path folder : folders) {
      if (!uploader.nameOf(new ExportFolder(folder), above).equals(export)) {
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
      complete = uploader.send(new ExportFolder(inOrder.get(i)), above);
    }
    if (!complete) {
      return Optional.empty();
    }
    JsonNode restored = outcome.await(first, export, above);
    outcome.checkAccess(folders, !again.isEmpty());
    outcome.checkRevisions(again);
    return Optional.of(restored);
  }

  /**
   * Has the service restore a backup, and returns the newest snapshot.
   *
   * @param time null for all that the backup holds
   * @param ignoresBranch whether to take the target's own backup, also if it has a branch
   * @param otherErasures "apply" or "ignore" for those that only a trunk or a branch has, or null
   */
  public JsonNode restoreBackup(
      String target, String time, long above, boolean ignoresBranch, String otherErasures)
      throws IOException, InterruptedException {
    JsonNode before = client.get(PATH, "state");
    if (before.path("state").asText().equals("restored")) {
      throw refusal(
          "The service is not empty: it has restored %s as epoch %s."
              .formatted(before.path("export").asText(), before.path("epoch")));
    }
    ObjectNode request =
        JSON.createObjectNode()
            .put("from", target)
            .put("time", time)
            .put("above", above)
            .put("keep_shared_tokens", keepSharedTokens);
    // A service of an earlier release refuses these fields, even if they ask for nothing.
    if (ignoresBranch) {
      request.put("ignore_branch", true);
    }
    if (otherErasures != null) {
      request.put("other_erasures", otherErasures);
    }
    JsonNode state = client.post("/v1/backups/restore", request.toString());
    CorefClient.confirm(state, "state");
    String taken = state.path("target").asText(target);
    if (!taken.equals(BackupTarget.normalize(target))) {
      progress.accept(
          "The last backups went to the branch %s, which is restored. --ignore-branch would give what another copy of the service wrote before."
              .formatted(taken));
    }
    progress.accept("The service is copying the backup, and finishes also without this command.");
    JsonNode restored = outcome.await(state.path("export").asText(), above);
    new RestrictionsClient(client).enforceAfterBackup(keepSharedTokens, progress);
    progress.accept(
        "It has the mentions and decisions up to %s, and the erasures and revocations up to %s. Repeat later ones."
            .formatted(
                state.path("mentions_until").asText(), state.path("erasures_until").asText()));
    progress.accept(
        "Personal tokens are suspended. Remove the users, rights and tokens that were taken away after that, and then run `coref token confirm`.");
    progress.accept(
        "This service has no backup of its own yet. Run `coref backup` with a new target.");
    return restored;
  }

  private List<Path> alreadySent(List<Path> folders, JsonNode state) throws IOException {
    List<Path> sent = new ArrayList<>();
    for (Path folder : folders) {
      ExportFolder slice = new ExportFolder(folder);
      int first = slice.header().part() * uploader.submissionsOf(slice);
      if (state.path("slices").valueStream().anyMatch(part -> part.asInt() == first)) {
        sent.add(folder);
      }
    }
    return sent;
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
}
