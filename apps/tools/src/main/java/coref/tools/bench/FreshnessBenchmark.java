package coref.tools.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import coref.client.CorefClient;
import coref.client.ParallelTasks;
import coref.tools.corpus.CorpusPart;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Sends mentions at a steady rate, ten requests a second among all clients, and times each request
 * from its acknowledgement until a look-up finds its last mention.
 */
final class FreshnessBenchmark {
  private static final int REQUESTS_PER_SECOND = 10;
  private static final int MAX_IN_FLIGHT = 64;

  private record AcknowledgedRequest(String path, long at) {}

  private final CorefClient client;
  private final MentionSequence mentionSequence;
  private final Duration timeout;
  private final BlockingQueue<AcknowledgedRequest> waiting = new LinkedBlockingQueue<>();
  private final DoubleList millis = new DoubleArrayList();

  FreshnessBenchmark(CorefClient client, MentionSequence mentionSequence, Duration timeout) {
    this.client = client;
    this.mentionSequence = mentionSequence;
    this.timeout = timeout;
  }

  /**
   * Sends this client's part of {@code rate * seconds} mentions from {@code first} on. The clients
   * take turns, and each has at least one.
   *
   * @param late whether the others have begun long ago, so that this client sends all at once
   */
  Percentiles run(long first, int rate, int seconds, CorpusPart part, boolean late)
      throws IOException, InterruptedException {
    int turns = Math.max(1, Math.min(rate, REQUESTS_PER_SECOND) * seconds / part.count());
    int requests = turns * part.count();
    long mentions = (long) rate * seconds;
    long start = System.nanoTime() - (late ? SECONDS.toNanos(seconds) : 0);
    try (ParallelTasks tasks = new ParallelTasks(MAX_IN_FLIGHT)) {
      tasks.start(() -> watch(turns));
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

  /**
   * Looks for the requests that wait in each new epoch. It does not poll for one: on a small node
   * that would take the core from the epoch.
   */
  private void watch(int requests) throws IOException, InterruptedException {
    List<AcknowledgedRequest> missing = new ArrayList<>();
    long epoch = 0;
    while (millis.size() < requests) {
      if (missing.isEmpty()) {
        missing.add(waiting.take());
      } else {
        long before = epoch;
        epoch = client.latestAfter(epoch).required("epoch").asLong();
        if (epoch == before) {
          requireInTime(missing.get(0));
          continue;
        }
      }
      waiting.drainTo(missing);
      for (Iterator<AcknowledgedRequest> each = missing.iterator(); each.hasNext(); ) {
        AcknowledgedRequest request = each.next();
        if (client.find(request.path, "mention").isPresent()) {
          millis.add((double) (System.nanoTime() - request.at) / MILLISECONDS.toNanos(1));
          each.remove();
        } else {
          requireInTime(request);
        }
      }
    }
  }

  private void requireInTime(AcknowledgedRequest request) throws IOException {
    if (System.nanoTime() - request.at > timeout.toNanos()) {
      throw new IOException(
          "%s was acknowledged, but is in no snapshot after %d minutes"
              .formatted(request.path, timeout.toMinutes()));
    }
  }
}
