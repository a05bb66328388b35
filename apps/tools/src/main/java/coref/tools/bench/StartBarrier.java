package coref.tools.bench;

import coref.client.CorefClient;
import coref.tools.corpus.CorpusPart;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Has the clients of one run begin together, by the notes that the service keeps for senders. The
 * time of a day is the service's only if no client is still starting, or finishing an earlier run.
 */
record StartBarrier(CorefClient client, CorpusPart part, Consumer<String> log) {
  private static final String KIND = "parts";
  private static final String KEY_PREFIX = "bench.";
  private static final long POLL_MILLIS_PER_PART = 10;
  private static final long MAX_POLL_MILLIS = 1000;

  /** All notes are in one document, which a thousand clients could not change at the same time. */
  private static final long TURN_MILLIS = 40;

  /** A client that was started again finds the others gone on. */
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** Returns once all clients are ready to add to a corpus of this size. */
  void await(long mentions) throws IOException, InterruptedException {
    if (part.count() == 1) {
      return;
    }
    String run = mentions + "." + part.count();
    Thread.sleep(TURN_MILLIS * part.index());
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    long ready =
        ready(client.note(KIND, KEY_PREFIX + part.index(), run, /* replaces= */ true), run);
    while (ready < part.count()) {
      if (System.nanoTime() - deadline > 0) {
        log.accept("only %d of %d clients are ready; going on".formatted(ready, part.count()));
        return;
      }
      Thread.sleep(Math.min(MAX_POLL_MILLIS, POLL_MILLIS_PER_PART * part.count()));
      ready = ready(client.notes(KIND), run);
    }
  }

  private static long ready(Map<String, String> notes, String run) {
    return notes.entrySet().stream()
        .filter(note -> note.getKey().startsWith(KEY_PREFIX) && note.getValue().equals(run))
        .count();
  }
}
