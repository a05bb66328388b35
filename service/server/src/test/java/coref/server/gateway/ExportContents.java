package coref.server.gateway;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.client.CorefClient;
import coref.client.backup.ExportClient;
import coref.inference.schema.EntityIds;
import coref.store.export.ExportFile;
import coref.store.export.ExportFolder;
import coref.store.export.ExportVerifier;
import coref.store.export.FormerIdsLine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** An export, as the tests of restores and upgrades compare it. */
record ExportContents(Path folder) {
  /** Exports the newest snapshot into a new folder, and verifies it. */
  static ExportContents from(CorefClient client, Path parent)
      throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(parent, "export");
    new ExportClient(client, folder).write("latest", 0, 1);
    verifier(parent).verify(List.of(folder));
    return new ExportContents(folder);
  }

  static ExportVerifier verifier(Path temporary) {
    return new ExportVerifier(temporary, 2, 64 << 20);
  }

  long epoch() throws IOException {
    return new ExportFolder(folder).header().claim().epoch();
  }

  /** Decisions are without their tickets, which the first exports lack. */
  Set<String> lines(ExportFile kind) throws IOException {
    Set<String> lines = new TreeSet<>();
    for (Path file : new ExportFolder(folder).files(kind)) {
      for (String line : Files.readAllLines(file)) {
        lines.add(
            kind == ExportFile.DECISIONS
                ? ((ObjectNode) new ObjectMapper().readTree(line)).without("ticket").toString()
                : line);
      }
    }
    return lines;
  }

  /**
   * The lines that an upgrade has to keep as they are. Of the former ids, whose syntax has changed,
   * those are each mention with each id that was retired while it named the mention.
   */
  Set<String> lastingLines(ExportFile kind) throws IOException {
    if (kind != ExportFile.FORMER_IDS) {
      return lines(kind);
    }
    Set<String> named = new TreeSet<>();
    for (String line : lines(kind)) {
      FormerIdsLine former = FormerIdsLine.parse(line.getBytes(StandardCharsets.UTF_8));
      former.ids().periods().stream()
          .filter(period -> period.until() > 0)
          .forEach(period -> named.add(former.mention() + '\t' + EntityIds.format(period.id())));
    }
    return named;
  }
}
