package coref.replication.bookkeeper.bookie;

import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.config.NodeConfig;
import coref.replication.bookkeeper.naming.Bookies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnloadableFilesTest {
  @Test
  void everyJournalThatHasTakenEntriesIsKeptAndThoseOfFailedStartsDoNotPileUp(@TempDir Path dir)
      throws IOException {
    List<NodeAddress> seeds =
        Stream.of(1, 2, 3).map(host -> new NodeAddress("127.0.0." + host, 7700)).toList();
    NodeConfig node =
        new NodeConfig("a", dir.toString(), seeds.get(0), seeds, "", 4, 1, 4096, 60, Map.of());
    UnloadableFiles files = new UnloadableFiles(node);
    Path journal = Bookies.folder(node).resolve("journal");

    for (String name : List.of("first", "second")) {
      Files.createFile(Files.createDirectories(journal).resolve(name + ".txn"));
      files.setAside();
      Files.createFile(Files.createDirectories(journal).resolve("failed.txn"));
      files.setAside();
      files.afterStart();
    }

    try (Stream<Path> all = Files.walk(dir)) {
      assertThat(all.map(it -> it.getFileName().toString()).filter(it -> it.endsWith(".txn")))
          .containsExactlyInAnyOrder("first.txn", "second.txn");
    }
  }
}
