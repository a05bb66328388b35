package coref.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;

/** Asks now and then whether epochs are failing or stalled, for a client that waits for one. */
public final class EpochFailureMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** A single stage of a large epoch can report a stall for minutes. */
  private static final Duration STALL_TIMEOUT = Duration.ofHours(1);

  /** So many failures end a wait, even if each comes after longer than the timeout. */
  private static final int MAX_LATE_FAILURES = 3;

  private final CorefClient client;
  private final Duration timeout;
  private long askedAt = System.nanoTime();
  private long movedAt = System.nanoTime();
  private long stalledEpoch = -1;
  private long failingSince;
  private long failingEpoch = -1;
  private long failures;
  private long failedAt;
  private int lateFailures;
  private volatile String failure;

  /**
   * The timeout is for how long one epoch may keep failing. An attempt that is running is waited
   * for, however long it takes.
   */
  public EpochFailureMonitor(CorefClient client, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
  }

  /** What is failing and why, or null. Any thread may ask. */
  public String failure() {
    return failure;
  }

  /** The {@code epochs} of a status in words, or null if they are not failing. */
  public static String describe(JsonNode epochs) {
    if (!epochs.path("failing").asBoolean()) {
      return null;
    }
    return describe(epochs, epochs.path("running").asBoolean() ? "being built again" : "failing");
  }

  private static String describe(JsonNode epochs, String state) {
    return "Epoch %s is %s (failed attempts since %s: %s): %s"
        .formatted(
            epochs.path("next"),
            state,
            epochs.path("since").asText(),
            epochs.path("failures"),
            epochs.path("error").asText());
  }

  /** Throws once the timeout has passed. */
  public void check() throws IOException, InterruptedException {
    long now = System.nanoTime();
    if (now - askedAt < POLL_INTERVAL.toNanos()) {
      return;
    }
    askedAt = now;
    check(client.get("/v1/status/epochs", "epochs").path("epochs"), now);
  }

  void check(JsonNode epochs, long now) throws IOException {
    checkFailing(epochs, now);
    checkStalled(epochs, now);
  }

  private void checkFailing(JsonNode epochs, long now) throws IOException {
    failure = describe(epochs);
    long epoch = failure == null ? -1 : epochs.path("next").asLong();
    long count = epochs.path("failures").asLong();
    if (epoch != failingEpoch) {
      failingEpoch = epoch;
      failingSince = now;
      failedAt = now;
      failures = count;
      lateFailures = 0;
    }
    boolean hasFailedAgain = count > failures;
    if (hasFailedAgain) {
      if (now - failedAt >= timeout.toNanos() && ++lateFailures < MAX_LATE_FAILURES) {
        failingSince = now;
      }
      failures = count;
      failedAt = now;
    }
    if (failure != null
        && now - failingSince >= timeout.toNanos()
        && (hasFailedAgain || !epochs.path("running").asBoolean())) {
      throw new IOException(
          describe(epochs, "failing")
              + ". The mentions are stored, and will be resolved once epochs succeed.");
    }
  }

  private void checkStalled(JsonNode epochs, long now) throws IOException {
    long epoch = epochs.path("stalled").asBoolean() ? epochs.path("next").asLong() : -1;
    movedAt = epoch >= 0 && epoch == stalledEpoch ? movedAt : now;
    stalledEpoch = epoch;
    Duration limit = timeout.compareTo(STALL_TIMEOUT) > 0 ? timeout : STALL_TIMEOUT;
    if (now - movedAt >= limit.toNanos()) {
      throw new IOException(
          "Epoch %d has made no progress for %d minutes; see `coref status`. What was acknowledged is stored, and will be resolved once epochs go on."
              .formatted(epoch, limit.toMinutes()));
    }
  }
}
