package coref.feeds.kafka;

import static java.util.stream.Collectors.toMap;

import coref.model.mentions.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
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

  /**
   * @param timeout how long a commit is tried while the brokers do not answer, and an open
   *     transaction is waited for
   * @param fromOldest whether a group without offsets may start although records have been deleted
   * @param receipt the service's, from before this run sends anything, or null. With one, committed
   *     records come again in each run, until one calls {@link #confirm}
   */
  public record Options(Duration timeout, boolean fromOldest, String receipt) {
    boolean confirms() {
      return receipt != null;
    }
  }

  /**
   * Which topic each feed has read. Kafka cannot keep that, since it deletes the offsets with a
   * topic.
   */
  public interface TopicIds {
    /**
     * Returns the id that the feed has afterwards. One that it had stays, unless this replaces it.
     */
    String put(String feed, String topicId, boolean replaces)
        throws IOException, InterruptedException;
  }

  /**
   * How far this member has come in one of its partitions.
   *
   * @param receipt from before any run sent the record {@code first}
   */
  private record Progress(
      long first, String receipt, long committedBefore, OffsetAndMetadata next) {}

  public interface RecordConsumer {
    /**
     * @param partition as messages name it: kafka://BROKER/TOPIC/NUMBER
     * @param value null for a tombstone
     * @param isRepeat whether the record was committed before
     */
    void accept(String partition, long offset, byte[] value, boolean isRepeat)
        throws IOException, InterruptedException;
  }

  private final String address;
  private final Consumer<byte[], byte[]> consumer;

  private final TopicMetadata metadata;
  private final Options options;
  private final long opened = System.nanoTime();

  /** Where the partitions ended when this began. Those that never had a record are left out. */
  private final Map<TopicPartition, Long> ends = new HashMap<>();

  private final Map<TopicPartition, Progress> assigned = new HashMap<>();

  /** The partitions that the current poll has assigned. */
  private final Set<TopicPartition> newlyAssigned = new HashSet<>();

  private String topicId;

  /** Whether the group's last run has read another topic of this name. */
  private boolean isRecreated;

  /** Whether unconfirmed records wait, and it is not known yet which are this member's. */
  private boolean awaitsAssignment;

  private TopicReader(String address, String topic, Properties settings, Options options) {
    this.address = address;
    this.options = options;
    try {
      consumer =
          new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
      metadata = new TopicMetadata(topic, settings);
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
   */
  public static TopicReader open(String address, Properties own, Options options, TopicIds known)
      throws IOException, InterruptedException {
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches()) {
      throw new BadInputException(
          "Name a topic as kafka://HOST:PORT/TOPIC, with commas between several brokers.");
    }
    Properties settings = defaults(options.timeout);
    settings.putAll(own);
    if (!settings.getProperty("group.protocol", "").equalsIgnoreCase("consumer")) {
      // A killed member's partitions wait this long for another. The newer protocol has no such
      // setting.
      settings.putIfAbsent("session.timeout.ms", "10000");
    }
    settings.put("bootstrap.servers", parts.group(1));
    // Either of these could pass over records that were never stored.
    settings.put("enable.auto.commit", "false");
    settings.put("auto.offset.reset", "none");
    TopicReader reader =
        new TopicReader(address.substring(0, parts.end(2)), parts.group(2), settings, options);
    try {
      reader.subscribe(parts.group(2), settings.getProperty("group.id"), known);
      return reader;
    } catch (IOException | InterruptedException | RuntimeException e) {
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
    // A service that is behind may refuse a request for many minutes.
    settings.put("max.poll.interval.ms", "3600000");
    long millis = Math.max(timeout.toMillis(), FIRST_CONTACT_TIMEOUT.toMillis());
    settings.put("default.api.timeout.ms", (int) Math.min(millis, Integer.MAX_VALUE));
    return settings;
  }

  private void subscribe(String topic, String group, TopicIds known)
      throws IOException, InterruptedException {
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
    topicId = metadata.id();
    // One cluster may get another address, and one address another cluster.
    List<String> feeds =
        List.of(metadata.clusterId() + "/" + topic + " " + group, address + " " + group);
    for (String feed : feeds) {
      isRecreated |= !known.put(feed, topicId, /* replaces= */ false).equals(topicId);
    }
    awaitsAssignment =
        consumer.committed(startsOf(Set.copyOf(partitions)).keySet()).values().stream()
            .flatMap(offset -> OffsetMark.of(offset).stream())
            .anyMatch(mark -> mark.unconfirmed() != null);
    if (isRecreated) {
      for (String feed : feeds) {
        known.put(feed, topicId, /* replaces= */ true);
      }
      isRecreated = false;
    }
    ends.putAll(metadata.ends(Set.copyOf(partitions)));
    ends.values().removeIf(end -> end == 0);
    consumer.subscribe(List.of(topic), new Assignments());
  }

  private final class Assignments implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      startsOf(Set.copyOf(partitions))
          .forEach(
              (partition, start) -> {
                consumer.seek(
                    partition,
                    start.first < start.committedBefore
                        ? new OffsetAndMetadata(start.first)
                        : start.next);
                assigned.put(partition, start);
              });
      newlyAssigned.addAll(partitions);
      awaitsAssignment = false;
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      partitions.forEach(assigned::remove);
    }
  }

  /**
   * Where to begin in these partitions.
   *
   * @throws KafkaException if going on in any of the partitions could pass over records
   */
  private Map<TopicPartition, Progress> startsOf(Set<TopicPartition> partitions) {
    // All three only grow, so in this order a running member causes no false alarm.
    Map<TopicPartition, Long> starts = consumer.beginningOffsets(partitions);
    Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(partitions);
    Map<TopicPartition, Long> newEnds = metadata.ends(partitions);
    List<String> gaps = new ArrayList<>();
    for (TopicPartition partition : partitions) {
      gap(starts.get(partition), committed.get(partition), newEnds.get(partition))
          .ifPresent(gap -> gaps.add("in partition " + partition.partition() + ", " + gap));
    }
    if (!gaps.isEmpty()) {
      Collections.sort(gaps);
      throw new KafkaException(lacksRecords(String.join("; ", gaps)));
    }
    return partitions.stream()
        .collect(toMap(it -> it, it -> startOf(starts.get(it), committed.get(it))));
  }

  private Progress startOf(long oldest, OffsetAndMetadata committed) {
    OffsetAndMetadata next = committed == null ? new OffsetAndMetadata(oldest) : committed;
    Optional<OffsetMark> mark = OffsetMark.of(committed).filter(it -> options.confirms());
    long first = mark.map(OffsetMark::unconfirmed).orElse(next.offset());
    String receipt = mark.map(OffsetMark::receipt).orElse(options.receipt);
    return new Progress(Math.max(oldest, first), receipt, next.offset(), next);
  }

  private Optional<String> gap(long start, OffsetAndMetadata committed, long end) {
    if (committed == null && isRecreated && !options.fromOldest) {
      return Optional.of(
          "the topic was deleted and created again, so whatever was unread of the old one is gone (to go on, pass --from-oldest once)");
    }
    if (committed == null) {
      return start == 0 || options.fromOldest
          ? Optional.empty()
          : Optional.of(
              "the records 0 to %d are deleted, and the group's offset may have expired (if the group is new, pass --from-oldest once)"
                  .formatted(start - 1));
    }
    boolean ofOtherTopic =
        OffsetMark.of(committed).filter(mark -> !mark.topicId().equals(topicId)).isPresent();
    if (ofOtherTopic || committed.offset() > end) {
      return Optional.of(
          "the offset %d is from before the topic was created again or cut back"
              .formatted(committed.offset()));
    }
    return committed.offset() < start
        ? Optional.of(
            "the records %d to %d were deleted unread".formatted(committed.offset(), start - 1))
        : Optional.empty();
  }

  private String lacksRecords(Object which) {
    return "%s no longer has the records at which the group stands: %s. Send them from another source, and move the group on with kafka-consumer-groups --reset-offsets --to-earliest."
        .formatted(address, which);
  }

  /** Gives the next records, and returns whether there were any. */
  public boolean poll(RecordConsumer records) throws IOException, InterruptedException {
    ConsumerRecords<byte[], byte[]> polled;
    try {
      polled = consumer.poll(POLL_TIMEOUT);

    } catch (OffsetOutOfRangeException e) {
      throw new IOException(lacksRecords(e.offsetOutOfRangePartitions()), e);
    }
    if (options.confirms() && !newlyAssigned.isEmpty()) {
      // The next run needs the receipt even if this one ends between sending and committing.
      commit(newlyAssigned, /* isUnconfirmed= */ true);
    }
    newlyAssigned.clear();
    for (TopicPartition partition : polled.partitions()) {
      String name = address + "/" + partition.partition();
      long committed = assigned.get(partition).committedBefore;
      for (ConsumerRecord<byte[], byte[]> one : polled.records(partition)) {
        records.accept(name, one.offset(), one.value(), one.offset() < committed);
      }
    }
    polled
        .nextOffsets()
        .forEach(
            (partition, next) ->
                assigned.computeIfPresent(
                    partition,
                    (same, was) ->
                        next.offset() > was.committedBefore
                            ? new Progress(was.first, was.receipt, was.committedBefore, next)
                            : was));
    return !polled.isEmpty();
  }

  /** Marks all that was polled as done. Call it only once all of that is durable elsewhere. */
  public void commit() {
    commit(assigned.keySet(), options.confirms());
  }

  private void commit(Set<TopicPartition> partitions, boolean isUnconfirmed) {
    if (!topicId.equals(metadata.id())) {
      throw new KafkaException(
          address
              + " was deleted and created again. Send what was unread of the old topic from another source, and pass --from-oldest once to read the new one.");
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    assigned.forEach(
        (partition, progress) -> {
          OffsetAndMetadata next = progress.next;
          OffsetMark mark =
              isUnconfirmed
                  ? new OffsetMark(topicId, progress.first, progress.receipt)
                  : new OffsetMark(topicId, null, null);
          offsets.put(
              partition, new OffsetAndMetadata(next.offset(), next.leaderEpoch(), mark.text()));
        });
    offsets.keySet().retainAll(partitions);
    try {
      consumer.commitSync(offsets);
    } catch (CommitFailedException | RebalanceInProgressException reassigned) {
      // The next commit covers the partitions that stay. The others' new owners read them again.
    }
  }

  /** Marks all that was polled as needing no further reading. */
  public void confirm() {
    commit(assigned.keySet(), /* isUnconfirmed= */ false);
  }

  /** The receipts from before the records that {@link #confirm} would cover were first sent. */
  public List<String> startingReceipts() {
    return assigned.values().stream().map(Progress::receipt).toList();
  }

  /** Whether the group has committed all that the topic held when this reader was opened. */
  public boolean isGroupAtEnd() {
    if (awaitsAssignment
        || assigned.entrySet().stream()
            .anyMatch(it -> consumer.position(it.getKey()) < it.getValue().committedBefore)) {
      return false;
    }
    Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(ends.keySet());
    Set<TopicPartition> behind = new HashSet<>(ends.keySet());
    behind.removeIf(it -> committed.get(it) != null && committed.get(it).offset() >= ends.get(it));
    if (!behind.isEmpty() && System.nanoTime() - opened > options.timeout.toNanos()) {
      Map<TopicPartition, Long> readable = consumer.endOffsets(behind);
      if (behind.stream()
          .allMatch(
              it -> committed.get(it) != null && committed.get(it).offset() >= readable.get(it))) {
        throw new KafkaException(
            "%s: a producer's open transaction holds back the rest of %s. Run this command again once it has ended."
                .formatted(address, behind));
      }
    }
    return behind.isEmpty();
  }

  /** About how many records wait in this member's partitions. */
  public long lag() {
    return consumer.assignment().stream()
        .mapToLong(partition -> consumer.currentLag(partition).orElse(0))
        .sum();
  }

  @Override
  public void close() {
    try (metadata) {
      consumer.close();
    }
  }
}
