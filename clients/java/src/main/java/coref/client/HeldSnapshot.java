package coref.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.dataflow.Sharding;
import coref.store.export.ExportFile;
import coref.store.snapshot.EpochLeases;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * Keeps a snapshot from being retired until it is closed. A stream does that only while the gateway
 * has more to send. This covers the time between streams, and that of the work after the last,
 * which another slice may follow.
 */
public final class HeldSnapshot implements AutoCloseable {
  /** A stream that breaks is fetched again, so none should be long. */
  private static final long MENTIONS_PER_STREAM = 250_000;

  /** The same for a stream that is read into memory. */
  private static final long MENTIONS_PER_SHORT_STREAM = 25_000;

  private static final int MAX_CONCURRENT_STREAMS = 4;
  private static final String HOLD = "?hold=true";

  private final CorefClient client;
  private final JsonNode figures;
  private final Thread holder;

  /** The epoch is a number, or "latest". */
  public HeldSnapshot(CorefClient client, String epoch) throws IOException, InterruptedException {
    this.client = client;
    figures = client.get("/v1/snapshots/" + CorefClient.encode(epoch) + HOLD, "epoch");
    holder = new Thread(this::hold, "export-lease");
    holder.setDaemon(true);
    holder.start();
  }

  /** A snapshot that holds all that was acknowledged before the call. */
  public static HeldSnapshot ofAllAcknowledged(CorefClient client, EpochFailureMonitor failures)
      throws IOException, InterruptedException {
    Barrier.awaitHeld(client, failures);
    return new HeldSnapshot(client, "latest");
  }

  public JsonNode figures() {
    return figures;
  }

  public long epoch() {
    return figures.path("epoch").asLong();
  }

  /** In how many streams to fetch each of so many slices. */
  public int streamsPerSlice(int parts) {
    long wanted = 1 + figures.path("mentions").asLong() / parts / MENTIONS_PER_STREAM;
    return (int) Math.min(wanted, Sharding.BUCKETS / parts);
  }

  /** Gives each line of one of the snapshot's streams, from several threads and in no order. */
  public void forEachLine(ExportFile kind, Consumer<String> consumer)
      throws IOException, InterruptedException {
    forEachLine(kind.label() + "?", consumer);
  }

  /**
   * @param stream its name and own parameters, up to where a further one can follow
   */
  public void forEachLine(String stream, Consumer<String> consumer)
      throws IOException, InterruptedException {
    long wanted = 1 + figures.path("mentions").asLong() / MENTIONS_PER_SHORT_STREAM;
    long parts = Math.min(wanted, Sharding.BUCKETS);
    try (ParallelTasks streams = new ParallelTasks(MAX_CONCURRENT_STREAMS)) {
      for (int part = 0; part < parts; part++) {
        String path =
            "/v1/snapshots/" + epoch() + "/" + stream + "part=" + part + "&parts=" + parts;
        streams.start(() -> client.lines(path).filter(line -> !line.isEmpty()).forEach(consumer));
      }
      streams.awaitAll();
    }
  }

  private void hold() {
    try {
      while (true) {
        Thread.sleep(EpochLeases.RENEWAL_INTERVAL.toMillis());
        try {
          client.get("/v1/snapshots/" + epoch() + HOLD);
        } catch (IOException e) {
          // The downloads meet the same failure, and report it if it matters.
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    holder.interrupt();
  }
}
