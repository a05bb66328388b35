package coref.client.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.client.CorefClient;
import coref.common.BadInputException;
import coref.store.export.DecisionJson;
import coref.store.export.ExportFile;
import coref.store.export.ExportFolder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Gives a salvage the erasures and revocations of a backup, which the service may have lost. */
public final class BackupOrdersClient {
  private static final int BATCH_CHARS = 256 << 10;

  private final CorefClient client;
  private final StringBuilder batch = new StringBuilder();

  public BackupOrdersClient(CorefClient client) {
    this.client = client;
  }

  /** Sends those of an export, or of all its slices, and returns how many there were. */
  public long upload(List<Path> folders) throws IOException, InterruptedException {
    List<ExportFolder> slices = folders.stream().map(ExportFolder::new).toList();
    check(slices);
    long orders = 0;
    for (ExportFolder slice : slices) {
      for (ExportFile kind : List.of(ExportFile.ERASURES, ExportFile.DECISIONS)) {
        for (Path file : slice.files(kind)) {
          orders += upload(file, kind);
        }
      }
    }
    flush();
    return orders;
  }

  /** An erasure is for good, so none may come from a damaged export, or from another service's. */
  private void check(List<ExportFolder> slices) throws IOException, InterruptedException {
    String history = client.latest().path("history").asText();
    String restored = client.get("/v1/restore", "state").path("export").asText();
    ExportFolder.Header first = slices.get(0).header();
    Set<Integer> parts = new HashSet<>();
    for (ExportFolder slice : slices) {
      ExportFolder.Header header = slice.header();
      if (!header.history().equals(history) && !restored.startsWith(header.claim().label())) {
        throw new BadInputException(
            slice.folder()
                + " is neither an export of this service nor the one that it was restored from. Nothing was changed.");
      }
      if (header.claim().equals(first.claim()) && header.parts() == first.parts()) {
        parts.add(header.part());
      }
      slice.requireDigests(header);
    }
    if (parts.size() != first.parts() || parts.size() != slices.size()) {
      throw new BadInputException(
          "Expected each of the %d slices of one export once. Nothing was changed."
              .formatted(first.parts()));
    }
  }

  private long upload(Path file, ExportFile kind) throws IOException, InterruptedException {
    long orders = 0;
    try (InputStream in = Files.newInputStream(file)) {
      for (var lines = ExportFolder.lines(in); lines.next(); ) {
        JsonNode line = DecisionJson.parse(lines.bytes());
        if (kind == ExportFile.ERASURES || line.hasNonNull("revoked")) {
          batch.append(((ObjectNode) line).without("also_made").toString()).append('\n');
          orders++;
        }
        if (batch.length() >= BATCH_CHARS) {
          flush();
        }
      }
    }
    return orders;
  }

  private void flush() throws IOException, InterruptedException {
    if (!batch.isEmpty()) {
      CorefClient.confirm(client.post("/v1/salvage/orders", batch.toString()), "stored");
      batch.setLength(0);
    }
  }
}
