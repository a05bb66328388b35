package coref.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.dataflow.Sharding;
import coref.store.snapshot.EpochLeases;
import java.io.IOException;

/**
 * Keeps a snapshot from being retired until it is closed. A stream does that only while the gateway
 * has more to send. This covers the time between streams, and that of the work after the last,
 * which another slice may follow.
 */
public final class HeldSnapshot implements AutoCloseable {
  /** A stream that breaks is fetched again, so none should be long. */
  private static final long MENTIONS_PER_STREAM = 250_000;

  private static final String HOLD = "?hold=true";

  private final JsonNode figures;
  private final Thread holder;

  /** The epoch is a number, or "latest". */
  public HeldSnapshot(CorefClient client, String epoch) throws IOException, InterruptedException {
    figures = client.get("/v1/snapshots/" + CorefClient.encode(epoch) + HOLD, "epoch");
    holder = new Thread(() -> hold(client), "export-lease");
    holder.setDaemon(true);
    holder.start();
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

  private void hold(CorefClient client) {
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
