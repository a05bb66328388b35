package coref.tools.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.client.CorefClient;
import coref.client.ParallelTasks;
import coref.tools.corpus.CorpusPart;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Sends mentions at a steady rate, ten requests a second among all clients, and times each request
 * from its acknowledgement until a look-up finds its last mention.
 */
final class FreshnessBenchmark {
  private static final int REQUESTS_PER_SECOND = 10;
  private static final int MAX_IN_FLIGHT = 64;
  private static final long POLL_MILLIS = 20;

  /** With more clients, more wait at the same time, so each looks less often. */
  private static final int CLIENTS_PER_POLL_STEP = 100;

  private record AcknowledgedRequest(String path, long at) {}

  private final CorefClient client;
  private final MentionSequence mentionSequence;
  private final Duration timeout;
  private final Queue<AcknowledgedRequest> waiting = new ConcurrentLinkedQueue<>();
  private final DoubleList millis = new DoubleArrayList();

  FreshnessBenchmark(CorefClient client, MentionSequence mentionSequence, Duration timeout) {
    this.client = client;
    this.mentionSequence = mentionSequence;
    this.timeout = timeout;
  }

  /**
   * Sends this client's part of {@code rate * seconds} mentions from {@code first} on. The clients
   * take turns, and each has at least one.
   */
  Percentiles run(long first, int rate, int seconds, CorpusPart part)
      throws IOException, InterruptedException {
    int turns = Math.max(1, Math.min(rate, REQUESTS_PER_SECOND) * seconds / part.count());
    int requests = turns * part.count();
    long mentions = (long) rate * seconds;
    long start = System.nanoTime();
    try (ParallelTasks tasks = new ParallelTasks(MAX_IN_FLIGHT)) {
      tasks.start(
          () -> watch(turns, POLL_MILLIS * Math.max(1, part.count() / CLIENTS_PER_POLL_STEP)));
      for (int i = part.index(); i < requests; i += part.count()) {
        long from = first + mentions * i / requests;
        long to = first + mentions * (i + 1) / requests;
        NANOSECONDS.sleep(start + (long) (1e9 * seconds * i / requests) - System.nanoTime());
        tasks.start(() -> send(from, to));
      }
      tasks.awaitAll();
    }
    return Percentiles.of(millis);
  }

  private void send(long from, long to) throws IOException, InterruptedException {
    String path = QueryMix.lookUp(mentionSequence.get(to - 1)).path();
    client.ingest(mentionSequence.ndjson(from, to));
    waiting.add(new AcknowledgedRequest(path, System.nanoTime()));
  }

  /** Looks for each request once when it is acknowledged, and again in each new epoch. */
  private void watch(int requests, long pollMillis) throws IOException, InterruptedException {
    List<AcknowledgedRequest> missing = new ArrayList<>();
    long epoch = -1;
    while (millis.size() < requests) {
      Thread.sleep(pollMillis);
      if (waiting.isEmpty() && missing.isEmpty()) {
        continue;
      }
      long latest = client.latest().required("epoch").asLong();
      if (latest != epoch) {
        epoch = latest;
        waiting.addAll(missing);
        missing.clear();
      }
      for (AcknowledgedRequest request; (request = waiting.poll()) != null; ) {
        if (client.find(request.path, "mention").isPresent()) {
          millis.add((double) (System.nanoTime() - request.at) / MILLISECONDS.toNanos(1));
        } else {
          missing.add(request);
        }
      }
      if (!missing.isEmpty() && System.nanoTime() - missing.get(0).at > timeout.toNanos()) {
        throw new IOException(
            missing.get(0).path
                + " was acknowledged, but is in no snapshot after "
                + timeout.toMinutes()
                + " minutes");
      }
    }
  }
}
