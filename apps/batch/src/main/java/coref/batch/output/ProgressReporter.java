package coref.batch.output;

import java.io.PrintWriter;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Says every few seconds what long work is doing. Short work stays silent. */
public final class ProgressReporter implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 3000;

  private final Timer timer = new Timer("progress", true);
  private volatile Supplier<String> activity = () -> "starting";

  public ProgressReporter(PrintWriter err) {
    long start = System.nanoTime();
    TimerTask say =
        new TimerTask() {
          @Override
          public void run() {
            err.printf(
                "%4d s  %s%n",
                TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - start), activity.get());
            err.flush();
          }
        };
    timer.schedule(say, INTERVAL_MILLIS, INTERVAL_MILLIS);
  }

  public void setActivity(String activity) {
    setActivity(() -> activity);
  }

  public void setActivity(Supplier<String> activity) {
    this.activity = activity;
  }

  @Override
  public void close() {
    timer.cancel();
  }
}
