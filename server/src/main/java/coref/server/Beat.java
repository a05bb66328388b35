package coref.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Makes a busy event loop work in beats, and sleep in between, while others want its core. Waking
 * for a message costs more than answering it, and what one beat has for a peer leaves in one
 * packet. Each step of a query then takes about a beat. Used on the event loop only.
 */
final class Beat {
  private static final long NANOS = MILLISECONDS.toNanos(3);

  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(500);

  /** With fewer, a beat would seldom find two messages. */
  private static final int MESSAGES_IN_A_BUSY_WINDOW = 250;

  private static final double SHARE_OF_OTHERS = 0.2;

  private final Executor afterThisTurn;
  private final BooleanSupplier coresAreWanted;
  private long windowBegan = System.nanoTime();
  private int messages;
  private boolean beating;
  private boolean restIsDue;

  /** The executor runs a task on the loop, once that has nothing left to do but wait. */
  Beat(Executor afterThisTurn, BooleanSupplier coresAreWanted) {
    this.afterThisTurn = afterThisTurn;
    this.coresAreWanted = coresAreWanted;
  }

  /** Whether other processes have kept this machine busy since the last call. */
  static boolean othersAreBusy() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    return system.getCpuLoad() - system.getProcessCpuLoad() > SHARE_OF_OTHERS;
  }

  void heard(long now) {
    messages++;
    if (now - windowBegan >= WINDOW_NANOS) {
      boolean busy = messages >= MESSAGES_IN_A_BUSY_WINDOW * ((now - windowBegan) / WINDOW_NANOS);
      beating = busy && coresAreWanted.getAsBoolean();
      windowBegan = now;
      messages = 0;
    }
    if (beating && !restIsDue) {
      restIsDue = true;
      afterThisTurn.execute(() -> restUntil(now + NANOS));
    }
  }

  private void restUntil(long nanos) {
    restIsDue = false;
    LockSupport.parkNanos(nanos - System.nanoTime());
  }
}
