package coref.node.logs;

import static org.assertj.core.api.Assertions.assertThat;

import coref.node.NodeSupervisor;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.apache.logging.log4j.Logger;
import org.apache.logging.log4j.core.LoggerContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** With the configuration that a node's processes have. */
class BoundedWaitAppenderTest {
  @TempDir Path folder;
  private LoggerContext context;

  private Logger start() throws Exception {
    System.setProperty("coref.log", folder.resolve("node").toString());
    context =
        new LoggerContext(
            "node", null, NodeSupervisor.class.getResource("log4j2.properties").toURI());
    context.start();
    return context.getLogger("coref.test");
  }

  @AfterEach
  void stop() {
    System.clearProperty("coref.log");
    context.stop();
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aFileThatHangsStopsNoThreadAndGetsItsLinesLater() throws Exception {
    Path pipe = folder.resolve("node.log");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    try (RandomAccessFile unread = new RandomAccessFile(pipe.toFile(), "rw")) {
      Logger log = start();

      for (int i = 0; i < 200; i++) {
        log.info("{} {}", "x".repeat(1000), i);
      }

      for (int i = 0; i < 200; i++) {
        assertThat(unread.readLine()).endsWith("x " + i);
      }
    }
  }
}
