package coref.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** With {@code node-tls=off}, only the logins guard the ports. */
@Timeout(600)
@Tag("slow")
@EnabledOnOs(OS.LINUX)
class WithoutNodeTlsTest {
  @Test
  void everyPortStillRefusesAStranger(@TempDir Path dir) throws Throwable {
    RunningCluster cluster = new RunningCluster(dir.resolve("cluster"));
    try {
      cluster.up("--nodes", 3, "--shards", 3, "--set", "node-tls=off");
      // After an epoch, the workers are sure to listen.
      cluster.coref(
          "ingest", Files.writeString(dir.resolve("in.ndjson"), PurgeTest.REVISIONS), "--wait");

      cluster.attackEveryPort(UnauthenticatedClient::speakItsProtocol);
    } finally {
      cluster.down();
    }
  }
}
