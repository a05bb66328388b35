package coref.client.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.client.CorefClient;
import coref.common.BadInputException;
import coref.store.export.ExportFolder;
import coref.store.restore.StagedChunk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Carries from one service to another which shared tokens are revoked, and whether searches are
 * logged. Unlike the users, these only take something away, so an old copy of them can do no harm.
 */
record RestrictionsClient(CorefClient client) {
  static final String EXPORT_FILE = "restrictions.json";

  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String PATH = "/v1/restrictions";
  private static final Set<String> SHARED_TOKENS = Set.of("read", "write");

  private record Restrictions(Set<String> revoked, boolean logSearches) {
    static Restrictions of(JsonNode json) {
      Set<String> revoked = new TreeSet<>();
      json.path("revoked_shared_tokens").forEach(role -> revoked.add(role.asText()));
      if (!SHARED_TOKENS.containsAll(revoked) || !json.path("log_searches").isBoolean()) {
        throw new BadInputException(EXPORT_FILE + " is damaged. Nothing was restored.");
      }
      return new Restrictions(revoked, json.path("log_searches").booleanValue());
    }
  }

  void exportTo(Path file) throws IOException, InterruptedException {
    Files.writeString(file, client.get(PATH, "log_searches") + "\n");
  }

  /**
   * They will hold from the restored epoch on. No export knows of a revocation or a secret that
   * came after it, so both shared tokens are revoked, unless they are to be kept.
   */
  void upload(
      Path export,
      boolean keepSharedTokens,
      SliceUploader.Uploader uploader,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    Restrictions wanted = inExport(export);
    boolean endsAll = !keepSharedTokens;
    Set<String> revoked = endsAll ? SHARED_TOKENS : wanted.revoked;
    uploader.upload(
        StagedChunk.RESTRICTIONS,
        JSON.writeValueAsBytes(
            Map.of("revoked_shared_tokens", revoked, "log_searches", wanted.logSearches)));
    if (endsAll && !wanted.revoked.containsAll(SHARED_TOKENS)) {
      progress.accept(
          "The shared read and write tokens are revoked with the restore, since they may have been after the export. `coref token create` gives personal ones.");
    }
  }

  /** Makes those that {@link #upload} would have made, and that the restored service lacks. */
  void enforce(Path export, boolean keepSharedTokens, Consumer<String> progress)
      throws IOException, InterruptedException {
    enforce(inExport(export), keepSharedTokens, progress);
  }

  private void enforce(Restrictions wanted, boolean keepSharedTokens, Consumer<String> progress)
      throws IOException, InterruptedException {
    Restrictions present = Restrictions.of(client.get(PATH, "log_searches"));
    for (String role : keepSharedTokens ? wanted.revoked : SHARED_TOKENS) {
      if (!present.revoked.contains(role)) {
        CorefClient.confirm(client.delete("/v1/tokens/" + role), "status", "revoked");
        progress.accept(
            "An earlier command had kept the shared " + role + " token. It is now revoked.");
      }
    }
    if (wanted.logSearches && !present.logSearches) {
      client.putInOrder("/v1/audit/settings", Map.of("log_searches", true));
    }
  }

  /** The same after the restore of a backup, whose own restrictions the service has applied. */
  void enforceAfterBackup(boolean keepSharedTokens, Consumer<String> progress)
      throws IOException, InterruptedException {
    enforce(new Restrictions(Set.of(), false), keepSharedTokens, progress);
    if (!keepSharedTokens) {
      progress.accept("The shared read and write tokens are revoked with the restore.");
    }
  }

  private static Restrictions inExport(Path export) throws IOException {
    Path file = export.resolve(EXPORT_FILE);
    return Files.exists(file)
        ? Restrictions.of(JSON.readTree(file.toFile()))
        : inTrail(export.resolve(ExportFolder.AUDIT_TRAIL));
  }

  /** An older export tells them only in its audit trail, if it has one. */
  private static Restrictions inTrail(Path trail) throws IOException {
    Set<String> revoked = new TreeSet<>();
    boolean logSearches = false;
    if (Files.exists(trail)) {
      try (MappingIterator<JsonNode> entries =
          JSON.readerFor(JsonNode.class).readValues(trail.toFile())) {
        while (entries.hasNextValue()) {
          JsonNode entry = entries.nextValue();
          String action = entry.path("action").asText();
          if (action.equals("revoke_token")) {
            revoked.add(entry.at("/details/token").asText());
          } else if (action.equals("log_searches")) {
            logSearches = entry.at("/details/on").asBoolean();
          }
        }
      }
    }
    revoked.retainAll(SHARED_TOKENS);
    return new Restrictions(revoked, logSearches);
  }
}
