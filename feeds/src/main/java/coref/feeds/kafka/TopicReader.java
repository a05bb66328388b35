package coref.feeds.kafka;

import coref.model.mentions.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * One member of a consumer group. Every record is given at least once: whatever was polled but not
 * committed comes again, here or at another member. For one thread.
 */
public final class TopicReader implements AutoCloseable {
  private static final Pattern ADDRESS = Pattern.compile("kafka://([^/@]+)/([\\w.-]+)/?");
  private static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  public interface RecordConsumer {
    /**
     * @param partition as messages name it: kafka://BROKER/TOPIC/NUMBER
     * @param value null for a tombstone
     */
    void accept(String partition, long offset, byte[] value)
        throws IOException, InterruptedException;
  }

  private final String address;
  private final Consumer<byte[], byte[]> consumer;

  /** Where the partitions ended when this began. Empty ones are left out. */
  private final Map<TopicPartition, Long> ends = new HashMap<>();

  private TopicReader(String address, Properties settings) {
    this.address = address;
    try {
      consumer =
          new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    } catch (KafkaException e) {
      StringBuilder message = new StringBuilder(address);
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        message.append(": ").append(cause.getMessage());
      }
      throw new BadInputException(message.toString());
    }
  }

  /**
   * @param address such as kafka://one:9092,two:9092/filings
   * @param own the user's settings of the client, with the group's id
   * @param timeout how long a commit is tried while the brokers do not answer
   */
  public static TopicReader open(String address, Properties own, Duration timeout)
      throws IOException {
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches()) {
      throw new BadInputException(
          "Name a topic as kafka://HOST:PORT/TOPIC, with commas between several brokers.");
    }
    Properties settings = defaults(timeout);
    settings.putAll(own);
    settings.put("bootstrap.servers", parts.group(1));
    // Either of these could pass over records that were never stored.
    settings.put("enable.auto.commit", "false");
    settings.put("auto.offset.reset", "none");
    TopicReader reader = new TopicReader(address.substring(0, parts.end(2)), settings);
    try {
      reader.subscribe(parts.group(2));
      return reader;
    } catch (IOException | RuntimeException e) {
      reader.close();
      throw e;
    }
  }

  private static Properties defaults(Duration timeout) {
    Properties settings = new Properties();
    settings.put("isolation.level", "read_committed");
    settings.put("allow.auto.create.topics", "false");
    settings.put("max.poll.records", "4000");
    settings.put("receive.buffer.bytes", "-1");
    // A killed member's partitions wait this long for another.
    settings.put("session.timeout.ms", "10000");
    // A service that is behind may refuse a request for many minutes.
    settings.put("max.poll.interval.ms", "3600000");
    long millis = Math.max(timeout.toMillis(), FIRST_CONTACT_TIMEOUT.toMillis());
    settings.put("default.api.timeout.ms", (int) Math.min(millis, Integer.MAX_VALUE));
    return settings;
  }

  private void subscribe(String topic) throws IOException {
    List<TopicPartition> partitions;
    try {
      partitions =
          consumer.partitionsFor(topic, FIRST_CONTACT_TIMEOUT).stream()
              .map(partition -> new TopicPartition(topic, partition.partition()))
              .toList();
    } catch (TimeoutException e) {
      throw new IOException(
          address
              + " does not answer; check the address, and give settings for TLS or SASL with --kafka-properties.",
          e);
    }
    if (partitions.isEmpty()) {
      throw new BadInputException(address + ": no such topic; check its name");
    }
    ends.putAll(consumer.endOffsets(partitions));
    consumer.beginningOffsets(partitions).forEach(ends::remove);
    consumer.subscribe(List.of(topic));
  }

  /** Gives the next records, and returns whether there were any. */
  public boolean poll(RecordConsumer records) throws IOException, InterruptedException {
    ConsumerRecords<byte[], byte[]> polled;
    try {
      polled = consumer.poll(POLL_TIMEOUT);
    } catch (NoOffsetForPartitionException newToTheGroup) {
      consumer.seekToBeginning(newToTheGroup.partitions());
      return false;
    } catch (OffsetOutOfRangeException e) {
      throw new IOException(
          "%s no longer has the records at which the group stands, %s. Send them from another source, and move the group on with kafka-consumer-groups --reset-offsets."
              .formatted(address, e.offsetOutOfRangePartitions()),
          e);
    }
    for (TopicPartition partition : polled.partitions()) {
      String name = address + "/" + partition.partition();
      for (ConsumerRecord<byte[], byte[]> one : polled.records(partition)) {
        records.accept(name, one.offset(), one.value());
      }
    }
    return !polled.isEmpty();
  }

  /** Marks all that was polled as done. Call it only once all of that is durable elsewhere. */
  public void commit() {
    try {
      consumer.commitSync();
    } catch (CommitFailedException | RebalanceInProgressException reassigned) {
      // The next commit covers the partitions that stay. The others' new owners read them again.
    }
  }

  /** Whether the group has committed all that the topic held when this reader was opened. */
  public boolean isGroupAtEnd() {
    Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(ends.keySet());
    return ends.entrySet().stream()
        .allMatch(
            end ->
                committed.get(end.getKey()) != null
                    && committed.get(end.getKey()).offset() >= end.getValue());
  }

  /** About how many records wait in this member's partitions. */
  public long lag() {
    return consumer.assignment().stream()
        .mapToLong(partition -> consumer.currentLag(partition).orElse(0))
        .sum();
  }

  @Override
  public void close() {
    consumer.close();
  }
}
