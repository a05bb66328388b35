package coref.cluster.spark;

import static org.assertj.core.api.Assertions.assertThat;

import coref.cluster.config.NodeAddress;
import coref.cluster.config.NodeConfig;
import coref.cluster.process.JvmOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparkWorkerMainTest {
  /** A file in the folder's place refuses even root, on a disk that has room. */
  @Test
  void noExecutorCanStartWhereNoFolderCanBeMade(@TempDir Path dir) throws IOException {
    List<NodeAddress> seeds = Stream.of("a", "b", "c").map(NodeAddress::parse).toList();
    NodeConfig node =
        new NodeConfig("a", dir.toString(), seeds.get(0), seeds, "", 4, 1, 4096, 60, Map.of());
    Path work = Files.createDirectories(JvmOptions.executorsFolder(node));
    assertThat(SparkWorkerMain.canStartExecutor(node)).isTrue();

    Files.delete(work);
    Files.createFile(work);
    assertThat(SparkWorkerMain.canStartExecutor(node)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"UNKNOWN, false", "ALIVE, true"})
  void theEntryOfAnEarlierWorkerDoesNotEndTheTimeToStart(String state, boolean lost) {
    SparkWorkerMain.Registration registration = new SparkWorkerMain.Registration(() -> false);
    registration.observe(Optional.of(state), Duration.ofSeconds(3));
    registration.observe(Optional.empty(), Duration.ofSeconds(6));
    registration.observe(Optional.empty(), Duration.ofSeconds(9));

    assertThat(registration.isLost()).isEqualTo(lost);
  }

  @ParameterizedTest
  @CsvSource({"3, 66", "60, 93", "900, 306"})
  void aWorkerThatStartsSlowlyHasTimeToRegister(int listensAt, int lostAt) {
    AtomicInteger seconds = new AtomicInteger();
    var registration = new SparkWorkerMain.Registration(() -> seconds.get() >= listensAt);
    while (!registration.isLost()) {
      registration.observe(Optional.empty(), Duration.ofSeconds(seconds.addAndGet(3)));
    }

    assertThat(seconds).hasValue(lostAt);
  }

  @Test
  void aWorkerThatMayHaveTakenTheCallForAnEarlierOneIsLostWithThatEntry() {
    SparkWorkerMain.Registration registration = new SparkWorkerMain.Registration(() -> true);
    registration.observe(Optional.empty(), Duration.ofSeconds(3));
    registration.observe(Optional.empty(), Duration.ofSeconds(6));
    registration.observe(Optional.of("UNKNOWN"), Duration.ofSeconds(9));
    registration.observe(Optional.empty(), Duration.ofSeconds(12));
    assertThat(registration.isLost()).isFalse();

    registration.observe(Optional.empty(), Duration.ofSeconds(15));
    assertThat(registration.isLost()).isTrue();
  }
}
