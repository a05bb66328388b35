package coref.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.common.BadInputException;
import coref.config.NodeConfig;
import coref.replication.patches.BlobFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderFormatTest {
  private static final String OLD = "{\"record\":5,\"tables\":5,\"model\":31,\"words\":1}";

  @Test
  void aNodeWithoutRoomForAnUpgradeIsLeftToTheOlderVersion(@TempDir Path dir) throws IOException {
    LocalCluster cluster = new LocalCluster(dir);
    cluster.plan(new LocalCluster.Settings(3, Optional.empty(), 2, 1, 1024, 600, Map.of()));
    NodeConfig node = cluster.nodes().get(0);
    Files.write(Files.createDirectories(BlobFiles.folder(node)).resolve("1"), new byte[1000]);
    Path format = Files.writeString(node.path("format"), OLD);

    assertThatThrownBy(() -> FolderFormat.claim(node, 200))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("more of free disk");
    assertThat(format).hasContent(OLD);

    FolderFormat.claim(node, 1000);
    String claimed = Files.readString(format);
    assertThat(claimed).isNotEqualTo(OLD);
    assertThat(new ObjectMapper().readTree(claimed).path("record").asInt())
        .as("what the last build with segments in ledgers compares with its 6")
        .isGreaterThan(6);

    // From now on a full disk must not keep the node down.
    FolderFormat.claim(node, 0);
    assertThat(format).hasContent(claimed);
  }
}
