package coref.coordination.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class WatchdogTest {
  @TempDir Path dir;

  /** A child that does nothing but, if it is given a folder, watch that folder's disk. */
  public static void main(String[] args) throws InterruptedException {
    if (!args[0].isEmpty()) {
      DiskProbe.haltIfDiskHangs(Path.of(args[0]));
    }
    Thread.currentThread().join();
  }

  @Test
  void itActsOnceForEachSilence() {
    AtomicInteger timeouts = new AtomicInteger();
    Watchdog watchdog = new Watchdog(timeouts::incrementAndGet);
    for (int tick = 1; tick < 5 * Watchdog.TIMEOUT_TICKS; tick++) {
      watchdog.tick();
      if (tick % (Watchdog.TIMEOUT_TICKS - 1) == 0) {
        watchdog.reset();
      }
    }
    assertThat(timeouts).hasValue(0);
    for (int tick = 0; tick < 5 * Watchdog.TIMEOUT_TICKS; tick++) {
      watchdog.tick();
    }
    assertThat(timeouts).hasValue(1);
  }

  /** To open a named pipe that nobody reads hangs, as a write to a frozen disk does. */
  @Test
  @Tag("slow")
  @Timeout(180)
  @EnabledOnOs(OS.LINUX)
  void aChildEndsWhenItsSupervisorOrItsDiskHangsAndNotOtherwise() throws Exception {
    new ProcessBuilder("mkfifo", dir.resolve("probe").toString()).start().waitFor();
    Process healthy = start("");
    Process onHungDisk = start(dir.toString());
    Process underHungSupervisor = start("");
    try {
      beat(underHungSupervisor);
      while (onHungDisk.isAlive() || underHungSupervisor.isAlive()) {
        beat(healthy);
        Thread.sleep(200);
      }
      assertThat(healthy.isAlive()).isTrue();
      assertThat(onHungDisk.errorReader().lines()).noneMatch(line -> line.contains("Exception"));
    } finally {
      for (Process child : new Process[] {healthy, onHungDisk, underHungSupervisor}) {
        child.destroyForcibly().waitFor();
      }
    }
  }

  private static void beat(Process child) throws Exception {
    child.getOutputStream().write(0);
    child.getOutputStream().flush();
  }

  private static Process start(String folder) throws Exception {
    return new ProcessBuilder(
            JvmOptions.java(),
            "-Xmx32m",
            "-D" + Watchdog.TICK_MILLIS + "=250",
            "-cp",
            JvmOptions.classPath(),
            ChildMain.class.getName(),
            WatchdogTest.class.getName(),
            folder)
        .start();
  }
}
