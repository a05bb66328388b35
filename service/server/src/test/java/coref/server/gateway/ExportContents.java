package coref.server.gateway;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.client.CorefClient;
import coref.client.backup.ExportClient;
import coref.store.export.ExportFile;
import coref.store.export.ExportFolder;
import coref.store.export.ExportVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** An export, as the tests of restores and upgrades compare it. */
record ExportContents(Path folder) {
  private static final Pattern SIDES = Pattern.compile("([\t,]\\w+@\\w+)+$");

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

  /** The same without the sides of merges, if the older export has none: an upgrade adds those. */
  Set<String> linesAsIn(ExportContents older, ExportFile kind) throws IOException {
    if (kind != ExportFile.FORMER_IDS || older.lines(kind).stream().anyMatch(SIDES.asPredicate())) {
      return lines(kind);
    }
    return lines(kind).stream()
        .map(line -> SIDES.matcher(line).replaceAll(""))
        .filter(line -> line.contains("\t"))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
