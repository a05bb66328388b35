package coref.feeds.kafka;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import coref.feeds.kafka.FedService.EarlierTopic;
import coref.model.mentions.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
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
   * @param fromOldest whether a group without valid offsets may start although records may be gone
   * @param receipt the service's, from before this run sends anything, or null. With one, committed
   *     records come again in each run, until one calls {@link #confirm}
   */
  public record Options(Duration timeout, boolean fromOldest, String receipt) {
    boolean confirms() {
      return receipt != null;
    }
  }

  /**
   * How far this member has come in one of its partitions.
   *
   * @param oldest the first record that Kafka had at the assignment
   * @param receipt from before any run sent the record {@code first}
   * @param reported as in {@link OffsetMark}
   */
  private record Progress(
      long oldest,
      long first,
      String receipt,
      long reported,
      Set<String> outrankedBy,
      long committedBefore,
      OffsetAndMetadata next) {
    Progress at(OffsetAndMetadata later) {
      return new Progress(oldest, first, receipt, reported, outrankedBy, committedBefore, later);
    }

    Progress allReported(Set<String> winners) {
      return new Progress(oldest, first, receipt, next.offset(), winners, committedBefore, next);
    }

    Delivery deliveryOf(long offset) {
      if (offset >= committedBefore) {
        return Delivery.NEW;
      }
      return offset < reported ? Delivery.REPORTED : Delivery.COMMITTED;
    }
  }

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
     * @param value null for a tombstone
     */
    void accept(String partition, long offset, byte[] value, Delivery delivery)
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

  private FedService service;
  private ReportedWinners winners;
  private String topicId;

  /** What the group's last run has read, until it is accepted. */
  private final Set<EarlierTopic> earlierTopics = EnumSet.noneOf(EarlierTopic.class);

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
      // Only now, so that a service which is down hides no mistake in the address or settings.
      reader.service = service.connect();
      reader.winners = new ReportedWinners(reader.service);
      reader.subscribe(parts.group(2), settings.getProperty("group.id"));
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

  private void subscribe(String topic, String group) throws IOException, InterruptedException {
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
      earlierTopics.add(service.compareTopic(feed, topicId));
    }
    consumer.committed(startsOf(Set.copyOf(partitions)).keySet()).forEach(this::noteAtStart);
    if (!earlierTopics.equals(Set.of(EarlierTopic.SAME_OR_NONE))) {
      for (String feed : feeds) {
        service.replaceTopic(feed, topicId);
      }
      earlierTopics.clear();
    }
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
      startsOf(Set.copyOf(partitions))
          .forEach(
              (partition, start) -> {
                long from = Math.max(start.oldest, start.first);
                consumer.seek(
                    partition,
                    from < start.committedBefore ? new OffsetAndMetadata(from) : start.next);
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
    Map<TopicPartition, OffsetAndMetadata> valid = withoutRewound(committed);
    requireNotLost(valid);
    return partitions.stream()
        .collect(toMap(it -> it, it -> startOf(starts.get(it), valid.get(it))));
  }

  /** With {@code fromOldest}, an offset whose records may be lost counts as none. */
  private Map<TopicPartition, OffsetAndMetadata> withoutRewound(
      Map<TopicPartition, OffsetAndMetadata> committed) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(committed);
    offsets.values().removeIf(offset -> options.fromOldest && isLost(offset));
    return offsets;
  }

  private boolean isLost(OffsetAndMetadata committed) {
    if (committed == null || committed.offset() == 0) {
      return false;
    }
    Optional<OffsetMark> mark = OffsetMark.of(committed);
    // Earlier releases set no barrier, or no mark. An offset that is set by hand has no leader
    // epoch.
    boolean isOfConsumer = mark.isPresent() || committed.leaderEpoch().isPresent();
    return mark.map(OffsetMark::barrier)
        .map(service::isLost)
        .orElse(isOfConsumer && service.wasRestoredOrSalvaged());
  }

  private Progress startOf(long oldest, OffsetAndMetadata committed) {
    OffsetAndMetadata next = committed == null ? new OffsetAndMetadata(oldest) : committed;
    Optional<OffsetMark> mark = OffsetMark.of(committed).filter(it -> options.confirms());
    long first = mark.map(OffsetMark::unconfirmed).orElse(next.offset());
    String receipt = mark.map(OffsetMark::receipt).orElse(options.receipt);
    // Without the winners that were reported, the records count as not reported.
    Optional<OffsetMark> report = mark.filter(it -> winners.unpack(it.outrankedBy()).isPresent());
    return new Progress(
        oldest,
        first,
        receipt,
        report.map(OffsetMark::reported).orElse(0L),
        report.map(OffsetMark::outrankedBy).orElse(Set.of()),
        next.offset(),
        next);
  }

  private Optional<String> gap(long start, OffsetAndMetadata committed, long end) {
    if (committed == null && earlierTopics.contains(EarlierTopic.OTHER) && !options.fromOldest) {
      return Optional.of(
          "the topic was deleted and created again, so whatever was unread of the old one is gone (to go on, pass --from-oldest once)");
    }
    if (committed == null
        && earlierTopics.equals(Set.of(EarlierTopic.UNKNOWN))
        && !options.fromOldest) {
      return Optional.of(
          "the group has no offset, and a restored service cannot tell whether the topic was created again (if the group is new, or to go on, pass --from-oldest once)");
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
    if (committed.offset() < start) {
      return Optional.of(
          "the records %d to %d were deleted unread".formatted(committed.offset(), start - 1)
              + (isLost(committed)
                  ? ", and a restore or a salvage may have given up earlier ones"
                  : ""));
    }
    return start > 0 && isLost(committed)
        ? Optional.of(
            "the records 0 to %d are deleted, and a restore or a salvage may have given up some of them"
                .formatted(start - 1))
        : Optional.empty();
  }

  private void requireNotLost(Map<TopicPartition, OffsetAndMetadata> committed) {
    List<String> lost =
        committed.entrySet().stream()
            .filter(it -> isLost(it.getValue()))
            .map(
                it ->
                    "before %d in partition %d"
                        .formatted(it.getValue().offset(), it.getKey().partition()))
            .sorted()
            .toList();
    if (!lost.isEmpty()) {
      throw new KafkaException(
          "%s: the service may lack records %s. It was restored, salvaged or started on older disks, or is another service. Pass --from-oldest once to read the topic again, or set the offsets with kafka-consumer-groups --reset-offsets."
              .formatted(address, String.join(", ", lost)));
    }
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
    if (!newlyAssigned.isEmpty()) {
      // The next mark also stands for what the partitions' earlier owners have sent.
      service.renewBarrier();
      if (options.confirms()) {
        // The next run needs the receipt even if this one ends between sending and committing.
        commit(newlyAssigned, /* isUnconfirmed= */ true);
      }
    }
    newlyAssigned.clear();
    for (TopicPartition partition : polled.partitions()) {
      String name = address + "/" + partition.partition();
      Progress progress = assigned.get(partition);
      for (ConsumerRecord<byte[], byte[]> one : polled.records(partition)) {
        records.accept(name, one.offset(), one.value(), progress.deliveryOf(one.offset()));
      }
    }
    polled
        .nextOffsets()
        .forEach(
            (partition, next) ->
                assigned.computeIfPresent(
                    partition,
                    (same, was) -> next.offset() > was.committedBefore ? was.at(next) : was));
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
    String barrier = service.barrier();
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    assigned.forEach(
        (partition, progress) -> {
          OffsetAndMetadata next = progress.next;
          OffsetMark mark =
              isUnconfirmed
                  ? new OffsetMark(
                      topicId,
                      progress.first,
                      progress.receipt,
                      progress.reported,
                      progress.outrankedBy,
                      barrier)
                  : new OffsetMark(topicId, null, null, 0, Set.of(), barrier);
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

  /** Notes that the user was told of the conflicts of all that was polled. It comes again. */
  public void markReported(Set<String> outrankedBy) {
    Optional<Set<String>> packed = winners.pack(outrankedBy);
    if (packed.isEmpty()) {
      return; // The next run reports them as this one has.
    }
    assigned.replaceAll((partition, progress) -> progress.allReported(packed.get()));
    commit();
  }

  /** What the earlier runs have passed to {@link #markReported}. */
  public Set<String> outrankedBy() {
    Set<String> packed =
        assigned.values().stream().flatMap(it -> it.outrankedBy.stream()).collect(toSet());
    return winners.unpack(packed).orElseThrow();
  }

  /** Tells the user of the unconfirmed records that could not come again. */
  public List<String> describeUnchecked() {
    return assigned.entrySet().stream()
        .filter(it -> it.getValue().first < it.getValue().oldest)
        .map(
            it ->
                "%s/%d: the records %d to %d were sent, but Kafka deleted them before a --wait found them free of conflicts. See /v1/conflicts, and run this once with --until-end instead to accept them."
                    .formatted(
                        address,
                        it.getKey().partition(),
                        it.getValue().first,
                        it.getValue().oldest - 1))
        .sorted()
        .toList();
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
    Map<TopicPartition, OffsetAndMetadata> committed =
        withoutRewound(consumer.committed(ends.keySet()));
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
