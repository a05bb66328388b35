package coref.server.gateway;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.server.client.CorefClient;
import coref.server.client.Exporter;
import coref.store.export.Export;
import coref.store.export.ExportFile;
import coref.store.export.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** An export, as the tests of restores and upgrades compare it. */
record Exported(Path folder) {
  /** Exports the newest snapshot into a new folder, and verifies it. */
  static Exported from(CorefClient client, Path parent) throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(parent, "export");
    new Exporter(client, folder).write("latest", 0, 1);
    verifier(parent).verify(List.of(folder));
    return new Exported(folder);
  }

  static Verifier verifier(Path temporary) {
    return new Verifier(temporary, 2, 64 << 20);
  }

  long epoch() throws IOException {
    return new Export(folder).header().claim().epoch();
  }

  /** Decisions are without their tickets, which the first exports lack. */
  Set<String> lines(ExportFile kind) throws IOException {
    Set<String> lines = new TreeSet<>();
    for (Path file : new Export(folder).files(kind)) {
      for (String line : Files.readAllLines(file)) {
        lines.add(
            kind == ExportFile.DECISIONS
                ? ((ObjectNode) new ObjectMapper().readTree(line)).without("ticket").toString()
                : line);
      }
    }
    return lines;
  }
}
