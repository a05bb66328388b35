package coref.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GrownSizeTest {
  @TempDir Path dir;

  @Test
  void aNodeStartsWithTheTimeoutsOfTheLargestSizeThatItHasSeen() throws IOException {
    List<NodeAddress> seeds = Stream.of("a", "b", "c").map(NodeAddress::parse).toList();
    NodeConfig node =
        new NodeConfig(
            "a", dir.toString(), seeds.get(0), seeds, "secret", 20, 1, 4096, 30, Map.of());
    GrownSize.note(node, 320);
    assertThat(GrownSize.applyTo(node)).isEqualTo(node);

    GrownSize.note(node, 1280);
    GrownSize.note(node, 640);
    assertThat(GrownSize.applyTo(node).timeoutFactor()).isEqualTo(4);
    assertThat(GrownSize.exceeds(GrownSize.applyTo(node), 2560)).isFalse();

    Files.writeString(node.path("shards"), "damaged");
    assertThat(GrownSize.applyTo(node)).isEqualTo(node);
  }
}
