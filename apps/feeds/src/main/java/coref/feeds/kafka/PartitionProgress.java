package coref.feeds.kafka;

import coref.feeds.kafka.TopicReader.Delivery;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * How far a member has come in one of its partitions.
 *
 * @param oldest the first record that Kafka had at the assignment
 * @param receipt from before any run sent the record {@code first}
 * @param reported as in {@link OffsetMark}
 */
record PartitionProgress(
    long oldest,
    long first,
    String receipt,
    long reported,
    long committedBefore,
    OffsetAndMetadata next) {
  /**
   * At an assignment. {@code committed} is null if the group has no valid offset, and {@code
   * newReceipt} if this run confirms nothing.
   */
  static PartitionProgress startOf(long oldest, OffsetAndMetadata committed, String newReceipt) {
    OffsetAndMetadata next = committed == null ? new OffsetAndMetadata(oldest) : committed;
    Optional<OffsetMark> mark = OffsetMark.of(committed).filter(it -> newReceipt != null);
    long first = mark.map(OffsetMark::unconfirmed).orElse(next.offset());
    String receipt = mark.map(OffsetMark::receipt).orElse(newReceipt);
    return new PartitionProgress(
        oldest, first, receipt, mark.map(OffsetMark::reported).orElse(0L), next.offset(), next);
  }

  PartitionProgress at(OffsetAndMetadata later) {
    return new PartitionProgress(oldest, first, receipt, reported, committedBefore, later);
  }

  PartitionProgress allReported() {
    return new PartitionProgress(oldest, first, receipt, next.offset(), committedBefore, next);
  }

  Delivery deliveryOf(long offset) {
    if (offset >= committedBefore) {
      return Delivery.NEW;
    }
    return offset < reported ? Delivery.REPORTED : Delivery.COMMITTED;
  }

  /** Where to read on: unconfirmed records come again, if Kafka still has them. */
  OffsetAndMetadata resumesAt() {
    long from = Math.max(oldest, first);
    return from < committedBefore ? new OffsetAndMetadata(from) : next;
  }

  OffsetAndMetadata toCommit(String topicId, String barrier, boolean isUnconfirmed) {
    OffsetMark mark =
        isUnconfirmed
            ? new OffsetMark(topicId, first, receipt, reported, barrier)
            : new OffsetMark(topicId, null, null, 0, barrier);
    return new OffsetAndMetadata(next.offset(), next.leaderEpoch(), mark.text());
  }
}
