package coref.cli.ingest;

import coref.client.CorefClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells the runs of other parts that have finished or still run from those that were killed. Each
 * run renews a note until it has sent all that it undertook. Only changes of the notes are timed,
 * so the clients' clocks need not agree. See journal/notes-of-senders.md.
 */
final class PartHeartbeats implements AutoCloseable {
  private static final String KEY_PREFIX = "h";
  private static final String FINISHED = "finished";

  /** Begins the heartbeats of a run that has sent all that it has undertaken so far. */
  private static final String WAITING = "w";

  /** A run's name, and then its count of heartbeats or {@link #FINISHED}. */
  private static final Pattern VALUE = Pattern.compile("(.+)\\.([^.]+)");

  private static final int MISSED_BEFORE_DEAD = 6;

  private record Heartbeat(String value, long seenAt) {}

  private final CorefClient client;
  private final String kind;
  private final String key;
  private final String run;
  private final Duration interval;
  private final Thread renewer = new Thread(this::renew, "part-heartbeat");

  /** Keeps a heartbeat from overtaking a change of {@link #isWaiting}. */
  private final Object noting = new Object();

  /** If set, only the runs count that were seen to be alive during this one. Else null. */
  private Set<String> witnessed;

  private boolean isWaiting;
  private long beats;

  /** By run. */
  private Map<String, Heartbeat> latest = Map.of();

  /** Notes the first heartbeat of this run. {@code key} is the same for all runs of its part. */
  PartHeartbeats(CorefClient client, String kind, String key, String run, int parts)
      throws IOException, InterruptedException {
    this.client = client;
    this.kind = kind;
    this.key = KEY_PREFIX + key;
    this.run = run;
    // All parts write one document, which takes only so many writes a second.
    this.interval = Duration.ofMillis(3_000 + 100L * parts);
    beat();
    renewer.setDaemon(true);
    renewer.start();
  }

  private void renew() {
    try {
      while (true) {
        Thread.sleep(interval.toMillis());
        try {
          beat();
        } catch (IOException e) {
          // Another part may then send this share too, which only costs time.
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void beat() throws IOException, InterruptedException {
    synchronized (noting) {
      note((isWaiting ? WAITING : "") + beats++);
    }
  }

  /** Two runs that wait until each other's shares are sent would otherwise wait for ever. */
  void setWaiting(boolean waiting) throws IOException, InterruptedException {
    synchronized (noting) {
      boolean changes = isWaiting != waiting;
      isWaiting = waiting;
      if (changes) {
        beat();
      }
    }
  }

  private void note(String heartbeat) throws IOException, InterruptedException {
    observe(client.note(kind, key, run + "." + heartbeat, /* replaces= */ true));
  }

  /** Takes all notes of the kind, as they have just been read. */
  synchronized void observe(Map<String, String> notes) {
    Map<String, Heartbeat> seen = new HashMap<>();
    notes.forEach(
        (noted, value) -> {
          Matcher parts = VALUE.matcher(value);
          if (noted.startsWith(KEY_PREFIX) && parts.matches()) {
            Heartbeat last = latest.get(parts.group(1));
            if (witnessed != null && (last == null || !last.value.equals(parts.group(2)))) {
              witnessed.add(parts.group(1));
            }
            seen.put(
                parts.group(1),
                last != null && last.value.equals(parts.group(2))
                    ? last
                    : new Heartbeat(parts.group(2), System.nanoTime()));
          }
        });
    latest = seen;
  }

  /** For a replacement: another may have undone what an earlier run has sent or planned. */
  synchronized void distrustEarlierRuns() {
    witnessed = new HashSet<>();
  }

  synchronized boolean isTrusted(String otherRun) {
    return witnessed == null || witnessed.contains(otherRun);
  }

  synchronized boolean isDead(String otherRun) {
    Heartbeat last = latest.get(otherRun);
    if (last == null) {
      return true;
    }
    return last.value.equals(FINISHED)
        ? !isTrusted(otherRun)
        : System.nanoTime() - last.seenAt > MISSED_BEFORE_DEAD * interval.toNanos();
  }

  /** Whether all that the run has undertaken is acknowledged. */
  synchronized boolean hasSentAll(String otherRun) {
    Heartbeat last = latest.get(otherRun);
    return last != null
        && isTrusted(otherRun)
        && (last.value.equals(FINISHED) || last.value.startsWith(WAITING));
  }

  /** Notes that all that this run undertook is acknowledged. */
  void finish() throws IOException, InterruptedException {
    close();
    renewer.join();
    note(FINISHED);
  }

  @Override
  public void close() {
    renewer.interrupt();
  }
}
