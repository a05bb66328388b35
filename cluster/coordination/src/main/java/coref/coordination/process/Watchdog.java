package coref.coordination.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import coref.common.Periodic;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.LoggerFactory;

/**
 * Acts when something that should happen every second or two has stopped happening. It counts its
 * own ticks and reads no clock, so a process that was paused or starved blames nobody else.
 */
public final class Watchdog {
  /** Far longer than a loaded disk or core makes anyone wait. */
  static final int TIMEOUT_TICKS = 30;

  /** The system property with which tests shorten the ticks. */
  static final String TICK_MILLIS = "coref.watchdog.tickMillis";

  private static final Duration TICK = Duration.ofMillis(Long.getLong(TICK_MILLIS, 1_000));

  private final AtomicInteger ticks = new AtomicInteger();
  private final Runnable onTimeout;

  Watchdog(Runnable onTimeout) {
    this.onTimeout = onTimeout;
  }

  /** The action runs on the watchdog's thread, once for each silence. */
  public static Watchdog start(String name, Runnable onTimeout) {
    Watchdog watchdog = new Watchdog(onTimeout);
    Periodic.start(name, TICK, watchdog::tick);
    return watchdog;
  }

  /** It has happened. */
  public void reset() {
    ticks.set(0);
  }

  void tick() {
    if (ticks.incrementAndGet() == TIMEOUT_TICKS) {
      onTimeout.run();
    }
  }

  /** Ends this process, even if the reason cannot be logged because the disk hangs. */
  public static void halt(String reason) {
    halt(reason, null);
  }

  public static void halt(String reason, Throwable where) {
    Thread logging =
        new Thread(() -> LoggerFactory.getLogger(Watchdog.class).error(reason, where), "last-line");
    logging.start();
    Uninterruptibles.joinUninterruptibly(logging, 1, SECONDS);
    Runtime.getRuntime().halt(1);
  }
}
