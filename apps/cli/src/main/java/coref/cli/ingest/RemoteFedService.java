package coref.cli.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.Barrier;
import coref.client.CorefClient;
import coref.client.Receipts;
import coref.dataflow.codec.Hashes;
import coref.feeds.kafka.FedService;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Answers a topic's reader from the service's notes and barriers. For one thread. */
final class RemoteFedService implements FedService {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);
  private static final String UNKNOWN_ID = "unknown";

  private interface Request<T> {
    T send() throws IOException, InterruptedException;
  }

  private final CorefClient client;

  /** The one that the feed names, or null. */
  private final String source;

  /** Empty unless the service was restored. Notes from before a restore do not count. */
  private final String restoredHistory;

  private final Map<String, Boolean> lostByBarrier = new HashMap<>();
  private final boolean salvaged;
  private final String receipt;
  private String barrier;
  private long checked = System.nanoTime();

  RemoteFedService(CorefClient client, String source, Receipts receipts)
      throws IOException, InterruptedException {
    receipt = receipts == null ? null : receipts.begin(client);
    this.client = client;
    this.source = source;
    JsonNode now = Barrier.takeStamped(client);
    salvaged = now.path("salvaged").asBoolean();
    barrier = now.path("barrier").asText();
    restoredHistory = now.path("restored").asBoolean() ? now.at("/snapshot/history").asText() : "";
  }

  @Override
  public EarlierTopic compareTopic(String feed, String topicId)
      throws IOException, InterruptedException {
    String noted =
        note(feed, restoredHistory.isEmpty() ? topicId : UNKNOWN_ID, /* replaces= */ false);
    if (noted.equals(topicId)) {
      return EarlierTopic.SAME_OR_NONE;
    }
    return noted.equals(UNKNOWN_ID) ? EarlierTopic.UNKNOWN : EarlierTopic.OTHER;
  }

  @Override
  public void replaceTopic(String feed, String topicId) throws IOException, InterruptedException {
    var unused = note(feed, topicId, /* replaces= */ true);
  }

  private String note(String feed, String topicId, boolean replaces)
      throws IOException, InterruptedException {
    String key = Long.toHexString(Hashes.of(feed + restoredHistory));
    String path =
        "/v1/notes/topics?key=%s&value=%s&replace=%b".formatted(key, topicId, replaces)
            + (source == null ? "" : "&source=" + CorefClient.encode(source));
    return CorefClient.confirm(client.post(path, ""), "notes").path(key).asText();
  }

  @Override
  public String receipt() {
    return receipt;
  }

  @Override
  public String barrier() {
    return barrier;
  }

  @Override
  public void renewBarrier() throws IOException, InterruptedException {
    barrier = Barrier.renew(barrier, client);
    checked = System.nanoTime();
  }

  /** Lets an idle feed notice a loss. */
  void checkBarrierIfDue() throws IOException, InterruptedException {
    if (System.nanoTime() - checked > CHECK_INTERVAL.toNanos()) {
      Barrier.requireNotLost(barrier, client);
      checked = System.nanoTime();
    }
  }

  @Override
  public boolean wasRestoredOrSalvaged() {
    return salvaged || !restoredHistory.isEmpty();
  }

  @Override
  public boolean isLost(String earlier) {
    return lostByBarrier.computeIfAbsent(
        earlier, same -> unchecked(() -> Barrier.isLost(earlier, client)));
  }

  /** Kafka's callbacks take no checked exception. */
  private static <T> T unchecked(Request<T> request) {
    try {
      return request.send();
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
