package coref.distributor.backup;

import static org.assertj.core.api.Assertions.assertThat;

import coref.store.backup.BackupTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ProgressTargetTest {
  @Test
  void aLongListingOrDeletionShowsProgressWhileItRuns(@TempDir Path folder) throws IOException {
    for (int i = 0; i < 2500; i++) {
      Files.createFile(folder.resolve("f" + i));
    }
    List<String> names = new ArrayList<>();
    List<Integer> seen = new ArrayList<>();
    BackupTarget plain = BackupTarget.at(folder.toString());

    new ProgressTarget(plain, files -> seen.add(names.size()))
        .list("", (name, bytes) -> names.add(name));
    assertThat(seen).hasSize(2500).doesNotHaveDuplicates();

    seen.clear();
    new ProgressTarget(plain, files -> seen.add(folder.toFile().list().length)).delete(names);
    assertThat(seen).containsExactly(1500, 500, 0);
  }
}
