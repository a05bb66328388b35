package coref.feeds.kafka;

import static java.util.stream.Collectors.toMap;

import coref.feeds.kafka.FedService.EarlierTopic;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Stops a group that would pass over records which Kafka has deleted, or which the service may
 * lack.
 */
final class OffsetValidator {
  /**
   * @param oldest the first record that Kafka has
   * @param committed null if the group has no offset that counts
   */
  record Start(long oldest, OffsetAndMetadata committed) {}

  private final String address;
  private final String topicId;
  private final Consumer<byte[], byte[]> consumer;
  private final TopicMetadata metadata;
  private final FedService service;
  private final boolean fromOldest;

  /** What the group's last run has read, until it is accepted. */
  private final Set<EarlierTopic> earlierTopics = EnumSet.noneOf(EarlierTopic.class);

  OffsetValidator(
      String address,
      String topicId,
      Consumer<byte[], byte[]> consumer,
      TopicMetadata metadata,
      FedService service,
      boolean fromOldest) {
    this.address = address;
    this.topicId = topicId;
    this.consumer = consumer;
    this.metadata = metadata;
    this.service = service;
    this.fromOldest = fromOldest;
  }

  /**
   * Notes the topic under each of the feed's names, unless {@link #startsOf} throws for its
   * partitions.
   */
  void acceptTopic(List<String> feeds, Set<TopicPartition> partitions)
      throws IOException, InterruptedException {
    for (String feed : feeds) {
      earlierTopics.add(service.compareTopic(feed, topicId));
    }
    var unused = startsOf(partitions);
    if (!earlierTopics.equals(Set.of(EarlierTopic.SAME_OR_NONE))) {
      for (String feed : feeds) {
        service.replaceTopic(feed, topicId);
      }
      earlierTopics.clear();
    }
  }

  /**
   * Where to begin in these partitions.
   *
   * @throws KafkaException if going on in any of the partitions could pass over records
   */
  Map<TopicPartition, Start> startsOf(Set<TopicPartition> partitions) {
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
        .collect(toMap(it -> it, it -> new Start(starts.get(it), valid.get(it))));
  }

  /** With {@code fromOldest}, an offset whose records may be lost counts as none. */
  Map<TopicPartition, OffsetAndMetadata> withoutRewound(
      Map<TopicPartition, OffsetAndMetadata> committed) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(committed);
    offsets.values().removeIf(offset -> fromOldest && isLost(offset));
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

  private Optional<String> gap(long start, OffsetAndMetadata committed, long end) {
    if (committed == null && earlierTopics.contains(EarlierTopic.OTHER) && !fromOldest) {
      return Optional.of(
          "the topic was deleted and created again, so whatever was unread of the old one is gone (to go on, pass --from-oldest once)");
    }
    if (committed == null && earlierTopics.equals(Set.of(EarlierTopic.UNKNOWN)) && !fromOldest) {
      return Optional.of(
          "the group has no offset, and a restored service cannot tell whether the topic was created again (if the group is new, or to go on, pass --from-oldest once)");
    }
    if (committed == null) {
      return start == 0 || fromOldest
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

  String lacksRecords(Object which) {
    return "%s no longer has the records at which the group stands: %s. Send them from another source, and move the group on with kafka-consumer-groups --reset-offsets --to-earliest."
        .formatted(address, which);
  }
}
