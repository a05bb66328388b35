package coref.feeds.kafka;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import coref.common.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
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
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  /** Each window costs the service a ticket and a barrier, however few records it has. */
  private static final Duration MIN_WINDOW_INTERVAL = Duration.ofMillis(250);

  /**
   * How often the partitions without new records get a newer mark, and an idle topic is checked.
   */
  private static final Duration MARK_INTERVAL = Duration.ofSeconds(5);

  /**
   * @param timeout how long a commit is tried while the brokers do not answer, and an open
   *     transaction is waited for
   * @param fromOldest whether a group without valid offsets may start although records may be gone
   * @param confirms whether committed records come again in each run, until one calls {@link
   *     #confirm}
   */
  public record Options(Duration timeout, boolean fromOldest, boolean confirms) {}

  /** How far earlier runs have come with a record. */
  public enum Delivery {
    NEW,
    COMMITTED,
    /** It is committed, and the user was told if it is in a conflict. */
    REPORTED
  }

  public interface RecordConsumer {
    /**
     * @param partition as messages name it: kafka://BROKER/TOPIC/NUMBER
     * @param key null if it has none
     * @param value null for a tombstone
     */
    void accept(String partition, long offset, byte[] key, byte[] value, Delivery delivery)
        throws IOException, InterruptedException;
  }

  /**
   * Runs before the first record between two commits, at a time when this member owns the
   * partitions of all those records. So it runs later than it did for their earlier records, at any
   * member. All records of the window were in the topic before it runs.
   */
  public interface WindowStart {
    void run() throws IOException, InterruptedException;
  }

  private final String address;
  private final Consumer<byte[], byte[]> consumer;

  private final TopicMetadata metadata;
  private final Options options;
  private final long opened = System.nanoTime();

  /** Where the partitions ended when this began. Those that never had a record are left out. */
  private final Map<TopicPartition, Long> ends = new HashMap<>();

  private final Map<TopicPartition, PartitionProgress> assigned = new HashMap<>();

  /** The partitions that the current poll has assigned. */
  private final Set<TopicPartition> newlyAssigned = new HashSet<>();

  private final CommitFilter commits = new CommitFilter();
  private long markedAt = opened;

  private FedService service;
  private OffsetValidator validator;
  private String topicId;

  /** Whether a record has been given since the last {@link #commit()}. */
  private boolean isInWindow;

  /** Where each partition was known to end before the window's {@link WindowStart} ran. */
  private final Map<TopicPartition, Long> windowEnds = new HashMap<>();

  private long nextWindowAt = opened;

  /** Whether an offset needs a new mark, and it is not known yet which are this member's. */
  private boolean awaitsAssignment;

  /**
   * The offsets that had unconfirmed records when this began. One that has not changed since may
   * belong to a killed member, whom the group has not given up yet.
   */
  private final Map<TopicPartition, OffsetAndMetadata> unconfirmed = new HashMap<>();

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
      if (message.toString().matches("(?s).*(No LoginModule found|could not be found).*")) {
        message.append(". Name the jar of that class in COREF_CLASSPATH");
      }
      throw new BadInputException(message.toString());
    }
  }

  /**
   * @param address such as kafka://one:9092,two:9092/filings
   * @param own the user's settings of the client, with the group's id
   */
  public static TopicReader open(
      String address, Properties own, Options options, FedService.Connector service)
      throws IOException, InterruptedException {
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches()) {
      throw new BadInputException(
          "Name a topic as kafka://HOST:PORT/TOPIC, with commas between several brokers.");
    }
    Properties settings = ConsumerSettings.of(parts.group(1), own, options.timeout);
    TopicReader reader =
        new TopicReader(address.substring(0, parts.end(2)), parts.group(2), settings, options);
    try {
      // Only now, so that a service which is down hides no mistake in the address or settings.
      reader.service = service.connect();
      reader.subscribe(parts.group(2), settings.getProperty("group.id"));
      return reader;
    } catch (IOException | InterruptedException | RuntimeException e) {
      reader.close();
      throw e;
    }
  }

  private void subscribe(String topic, String group) throws IOException, InterruptedException {
    List<TopicPartition> partitions;
    try {
      partitions =
          consumer.partitionsFor(topic, ConsumerSettings.FIRST_CONTACT_TIMEOUT).stream()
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
    validator =
        new OffsetValidator(address, topicId, consumer, metadata, service, options.fromOldest);
    // One cluster may get another address, and one address another cluster.
    validator.acceptTopic(
        List.of(metadata.clusterId() + "/" + topic + " " + group, address + " " + group),
        Set.copyOf(partitions));
    consumer.committed(Set.copyOf(partitions)).forEach(this::noteAtStart);
    ends.putAll(metadata.ends(Set.copyOf(partitions)));
    ends.values().removeIf(end -> end == 0);
    consumer.subscribe(List.of(topic), new Assignments());
  }

  private void noteAtStart(TopicPartition partition, OffsetAndMetadata committed) {
    Optional<OffsetMark> mark = OffsetMark.of(committed);
    Optional<Long> first = mark.map(OffsetMark::unconfirmed);
    awaitsAssignment |=
        first.isPresent() || (committed != null && mark.map(OffsetMark::barrier).isEmpty());
    if (first.isPresent() && first.get() < committed.offset()) {
      unconfirmed.put(partition, committed);
    }
  }

  private final class Assignments implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      validator
          .startsOf(Set.copyOf(partitions))
          .forEach(
              (partition, start) -> {
                PartitionProgress progress =
                    PartitionProgress.startOf(start.oldest(), start.committed(), service.receipt());
                consumer.seek(partition, progress.resumesAt());
                assigned.put(partition, progress);
              });
      newlyAssigned.addAll(partitions);
      awaitsAssignment = false;
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
      partitions.forEach(assigned::remove);
      partitions.forEach(commits::forget);
    }
  }

  /** Gives the next records, and returns whether more may follow. If not, it is time to commit. */
  public boolean poll(WindowStart start, RecordConsumer records)
      throws IOException, InterruptedException {
    if (!isInWindow) {
      NANOSECONDS.sleep(nextWindowAt - System.nanoTime());
    }
    ConsumerRecords<byte[], byte[]> polled;
    try {
      polled = consumer.poll(POLL_TIMEOUT);
    } catch (OffsetOutOfRangeException e) {
      throw new IOException(validator.lacksRecords(e.offsetOutOfRangePartitions()), e);
    }
    if (!newlyAssigned.isEmpty()) {
      // The next mark also stands for what the partitions' earlier owners have sent.
      service.renewBarrier();
      if (options.confirms()) {
        // The next run needs the receipt even if this one ends between sending and committing.
        commit(newlyAssigned, /* isUnconfirmed= */ true, /* withMarks= */ true);
      }
    }
    boolean endsWindow = isInWindow && !newlyAssigned.isEmpty();
    newlyAssigned.clear();
    if (!polled.isEmpty() && (endsWindow || !(isInWindow || beginWindow(start, polled)))) {
      polled.partitions().forEach(it -> consumer.seek(it, polled.records(it).get(0).offset()));
      return false;
    }
    Map<TopicPartition, OffsetAndMetadata> reached = new HashMap<>(polled.nextOffsets());
    for (TopicPartition partition : polled.partitions()) {
      String name = address + "/" + partition.partition();
      PartitionProgress progress = assigned.get(partition);
      for (ConsumerRecord<byte[], byte[]> one : polled.records(partition)) {
        if (one.offset() >= windowEnds.getOrDefault(partition, 0L)) {
          consumer.seek(partition, one.offset());
          reached.put(partition, new OffsetAndMetadata(one.offset(), one.leaderEpoch(), ""));
          break;
        }
        records.accept(
            name, one.offset(), one.key(), one.value(), progress.deliveryOf(one.offset()));
      }
    }
    reached.forEach(
        (partition, next) ->
            assigned.computeIfPresent(
                partition,
                (same, was) -> next.offset() > was.committedBefore() ? was.at(next) : was));
    return !polled.isEmpty() && pauseAtWindowEnds();
  }

  /** Returns whether any partition has more for this window. */
  private boolean pauseAtWindowEnds() {
    consumer.pause(assigned.keySet().stream().filter(it -> !isBeforeWindowEnd(it)).toList());
    return !consumer.paused().containsAll(assigned.keySet());
  }

  private boolean isBeforeWindowEnd(TopicPartition partition) {
    return knownPosition(partition)
        .filter(at -> at < windowEnds.getOrDefault(partition, 0L))
        .isPresent();
  }

  /** Empty while it is being validated, so that a partition without a leader holds up no other. */
  private Optional<Long> knownPosition(TopicPartition partition) {
    try {
      return Optional.of(consumer.position(partition, Duration.ZERO));
    } catch (TimeoutException e) {
      return Optional.empty();
    }
  }

  /**
   * False if the partitions may have gone to another member. Only a commit proves that they have
   * not.
   */
  private boolean beginWindow(WindowStart start, ConsumerRecords<byte[], byte[]> polled)
      throws IOException, InterruptedException {
    // The last fetch has told the lag, so this asks no broker.
    windowEnds.clear();
    for (TopicPartition partition : assigned.keySet()) {
      knownPosition(partition)
          .ifPresent(
              at -> windowEnds.put(partition, at + consumer.currentLag(partition).orElse(0)));
    }
    nextWindowAt = System.nanoTime() + MIN_WINDOW_INTERVAL.toNanos();
    start.run();
    TopicPartition any = polled.partitions().iterator().next();
    commits.forget(any);
    isInWindow = commit(Set.of(any), options.confirms(), /* withMarks= */ false);
    return isInWindow;
  }

  /** Marks all that was polled as done. Call it only once all of that is durable elsewhere. */
  public void commit() {
    isInWindow = false;
    consumer.resume(consumer.paused());
    boolean marksAreDue = System.nanoTime() - markedAt > MARK_INTERVAL.toNanos();
    markedAt = marksAreDue ? System.nanoTime() : markedAt;
    commit(assigned.keySet(), options.confirms(), marksAreDue);
  }

  /** False if the group has refused it. */
  private boolean commit(Set<TopicPartition> partitions, boolean isUnconfirmed, boolean withMarks) {
    String barrier = service.barrier();
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    assigned.forEach(
        (partition, progress) ->
            offsets.put(partition, progress.toCommit(topicId, barrier, isUnconfirmed)));
    offsets.keySet().retainAll(partitions);
    Map<TopicPartition, OffsetAndMetadata> changed = commits.changed(offsets, withMarks);
    if ((withMarks || !changed.isEmpty()) && !topicId.equals(metadata.id())) {
      throw new KafkaException(
          address
              + " was deleted and created again. Send what was unread of the old topic from another source, and pass --from-oldest once to read the new one.");
    }
    if (changed.isEmpty()) {
      return true;
    }
    try {
      consumer.commitSync(changed);
      commits.noteCommitted(changed);
      return true;
    } catch (CommitFailedException | RebalanceInProgressException reassigned) {
      // The next commit covers the partitions that stay. The others' new owners read them again.
      return false;
    }
  }

  /** Marks all that was polled as needing no further reading. */
  public void confirm() {
    commit(assigned.keySet(), /* isUnconfirmed= */ false, /* withMarks= */ true);
  }

  /** Notes that the user was told of the conflicts of all that was polled. It comes again. */
  public void markReported() {
    assigned.replaceAll((partition, progress) -> progress.allReported());
    commit(assigned.keySet(), options.confirms(), /* withMarks= */ true);
  }

  /** Tells the user of the unconfirmed records that could not come again. */
  public List<String> describeUnchecked() {
    return assigned.entrySet().stream()
        .filter(it -> it.getValue().first() < it.getValue().oldest())
        .map(
            it ->
                "%s/%d: the records %d to %d were sent, but Kafka deleted them before a --wait found them free of conflicts. See /v1/conflicts, and run this once with --until-end instead to accept them."
                    .formatted(
                        address,
                        it.getKey().partition(),
                        it.getValue().first(),
                        it.getValue().oldest() - 1))
        .sorted()
        .toList();
  }

  /** The receipts from before the records that {@link #confirm} would cover were first sent. */
  public List<String> startingReceipts() {
    return assigned.values().stream().map(PartitionProgress::receipt).toList();
  }

  /** Whether the group has committed all that the topic held when this reader was opened. */
  public boolean isGroupAtEnd() {
    if (awaitsAssignment
        || assigned.entrySet().stream()
            .anyMatch(it -> consumer.position(it.getKey()) < it.getValue().committedBefore())) {
      return false;
    }
    Map<TopicPartition, OffsetAndMetadata> committed =
        validator.withoutRewound(consumer.committed(ends.keySet()));
    if (unconfirmed.entrySet().stream()
        .anyMatch(
            it ->
                !assigned.containsKey(it.getKey())
                    && it.getValue().equals(committed.get(it.getKey())))) {
      return false;
    }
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
