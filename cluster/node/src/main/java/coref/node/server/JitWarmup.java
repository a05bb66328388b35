package coref.node.server;

import static coref.client.CorefClient.encode;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.dataflow.Sharding;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends some queries to a new server while nobody else does. Until the JVM has compiled it, a query
 * costs ten times as much, and a full load would keep the first analysts waiting for seconds.
 *
 * <p>It pauses from the arrival of many mentions to the end of their epoch, whose stages all wait
 * for the busiest node, and it slows down under a feed. See journal/warm-workers.md.
 */
final class JitWarmup implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(JitWarmup.class);

  /**
   * In a larger cluster each server gets few queries, so none queue up. And all servers' warm-ups
   * together would overload the voters, and connect every node to every other.
   */
  static final int MAX_NODES = 128;

  /** A smaller corpus is a trial, and has no such load. */
  private static final long MIN_MENTIONS = 100_000;

  /** The epochs of a steady feed are smaller. They never end, so waiting for them is no use. */
  private static final long LARGE_EPOCH_MENTIONS = 10_000;

  private static final int QUERIES = 3_000;
  private static final int SAMPLE = QUERIES / 2;
  private static final long PAUSE_MILLIS = 20;

  /** At full pace the warm-ups take half of each core, and a feed's epochs four times as long. */
  private static final long FEED_PAUSE_MILLIS = 1_000;

  private static final long BUSY_PAUSE_MILLIS = 3_000;
  private static final int TIMEOUT_MILLIS = 30_000;

  /** About how many mentions are being resolved, or wait for that. */
  interface Backlog {
    long mentions() throws IOException;
  }

  /** Lets time pass. */
  interface Sleeper {
    void sleep(long millis) throws InterruptedException;
  }

  private final ObjectMapper json = new ObjectMapper();
  private final URI url;
  private final String token;
  private final LongSupplier mentions;
  private final LongSupplier queries;
  private final Backlog backlog;
  private final Sleeper sleeper;

  /**
   * @param mentions how many the newest snapshot has; 0 while there is to be no warm-up
   * @param queries how many the gateway has put to shards, whoever asked
   */
  JitWarmup(URI url, String token, LongSupplier mentions, LongSupplier queries, Backlog backlog) {
    this(url, token, mentions, queries, backlog, Thread::sleep);
  }

  JitWarmup(
      URI url,
      String token,
      LongSupplier mentions,
      LongSupplier queries,
      Backlog backlog,
      Sleeper sleeper) {
    this.sleeper = sleeper;
    this.backlog = backlog;
    this.url = url;
    this.token = token;
    this.mentions = mentions;
    this.queries = queries;
  }

  @Override
  public void run() {
    try {
      long corpus;
      while ((corpus = mentions.getAsLong()) < MIN_MENTIONS) {
        sleeper.sleep(1_000);
      }
      for (JsonNode mention : sample(corpus)) {
        if (awaitIdle()) {
          askAbout(mention);
        }
      }
    } catch (IOException e) {
      LOG.info("The warm-up ends early, which costs only speed: {}", e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns false once the server has had enough practice. */
  private boolean awaitIdle() throws IOException, InterruptedException {
    for (long before; (before = queries.getAsLong()) < QUERIES; ) {
      long waiting = backlog.mentions();
      if (waiting >= LARGE_EPOCH_MENTIONS) {
        sleeper.sleep(BUSY_PAUSE_MILLIS);
        continue;
      }
      sleeper.sleep(waiting == 0 ? PAUSE_MILLIS : FEED_PAUSE_MILLIS);
      if (queries.getAsLong() == before) {
        return true;
      }
    }
    return false;
  }

  private List<JsonNode> sample(long corpus) throws IOException {
    long parts = Math.min(corpus / SAMPLE, Sharding.BUCKETS);
    long part = ThreadLocalRandom.current().nextLong(parts);
    try (InputStream lines = open("snapshots/latest/mentions?part=" + part + "&parts=" + parts)) {
      MappingIterator<JsonNode> all = json.readerFor(JsonNode.class).readValues(lines);
      List<JsonNode> sample = new ArrayList<>();
      while (sample.size() < SAMPLE && all.hasNextValue()) {
        sample.add(all.nextValue());
      }
      return sample;
    }
  }

  private void askAbout(JsonNode mention) throws IOException {
    JsonNode found = get("mentions/" + encode(mention.path("id").asText()));
    get("entities/" + found.path("entity").asText() + "?limit=10");
    get("search?similar=true&name=" + encode(mention.path("name").asText()));
  }

  private JsonNode get(String path) throws IOException {
    try (InputStream body = open(path)) {
      return json.readTree(body);
    }
  }

  private InputStream open(String path) throws IOException {
    URLConnection connection = URI.create(url + "/v1/" + path).toURL().openConnection();
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    return connection.getInputStream();
  }
}
