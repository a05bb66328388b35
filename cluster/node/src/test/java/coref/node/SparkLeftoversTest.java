package coref.node;

import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SparkLeftoversTest {
  private static final String SHUFFLE =
      "spark/local/spark-1/executor-2/blockmgr-3/0c/shuffle_0.data";

  @TempDir Path dir;
  private NodeConfig node;

  @BeforeEach
  void plan() throws IOException {
    LocalCluster cluster = new LocalCluster(dir);
    cluster.plan(new LocalCluster.Settings(3, Optional.empty(), 2, 1, 1024, 600, Map.of()));
    node = cluster.nodes().get(0);
  }

  @Test
  void sparksFilesGoAndNoOthers() throws IOException {
    List<Path> sparks =
        List.of(write(SHUFFLE), write("tmp/distributor/blockmgr-4/a"), write("logs/master.log"));
    List<Path> others = List.of(write("bookie/purged"), write("logs/executor.log"));

    SparkLeftovers.remove(node);

    assertThat(sparks).noneMatch(Files::exists);
    assertThat(node.path("spark")).doesNotExist();
    assertThat(others).allMatch(Files::exists);
  }

  @Test
  void aScratchDiskBehindALinkLosesOnlySparksFiles() throws IOException {
    Path disk = Files.createDirectory(dir.resolve("disk"));
    Files.createDirectories(Path.of(node.dir()));
    Files.createSymbolicLink(node.path("spark"), disk);
    Path shuffle = write(SHUFFLE);
    Path operators = write("spark/notes");

    SparkLeftovers.remove(node);

    assertThat(shuffle).doesNotExist();
    assertThat(operators).exists();
  }

  private Path write(String name) throws IOException {
    Files.createDirectories(node.path(name).getParent());
    return Files.writeString(node.path(name), "Maria Okafor").toRealPath();
  }
}
