package coref.coordination.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class WatchdogTest {

  /** A child that does nothing. */
  public static void main(String[] args) throws InterruptedException {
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

  @Test
  @Tag("slow")
  @Timeout(180)
  @EnabledOnOs(OS.LINUX)
  void aChildEndsWhenItsSupervisorHangsAndNotOtherwise() throws Exception {
    Process healthy = start();
    Process underHungSupervisor = start();
    try {
      beat(underHungSupervisor);
      while (underHungSupervisor.isAlive()) {
        beat(healthy);
        Thread.sleep(200);
      }
      assertThat(healthy.isAlive()).isTrue();
      assertThat(underHungSupervisor.errorReader().lines())
          .noneMatch(line -> line.contains("Exception"));
    } finally {
      for (Process child : new Process[] {healthy, underHungSupervisor}) {
        child.destroyForcibly().waitFor();
      }
    }
  }

  private static void beat(Process child) throws Exception {
    child.getOutputStream().write(0);
    child.getOutputStream().flush();
  }

  private static Process start() throws Exception {
    return new ProcessBuilder(
            JvmOptions.java(),
            "-Xmx32m",
            "-D" + Watchdog.TICK_MILLIS + "=250",
            "-cp",
            JvmOptions.classPath(),
            ChildMain.class.getName(),
            WatchdogTest.class.getName(),
            "unused-folder")
        .start();
  }
}
