package coref.feeds.kafka;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Leaves out the offsets that need no commit. Kafka writes a record for each partition of a commit,
 * changed or not, into a topic that all users of the brokers share.
 */
final class CommitFilter {
  private final Map<TopicPartition, OffsetAndMetadata> committed = new HashMap<>();

  /** Those that differ from the last commit. Unless {@code withMarks}, only those that moved. */
  Map<TopicPartition, OffsetAndMetadata> changed(
      Map<TopicPartition, OffsetAndMetadata> offsets, boolean withMarks) {
    Map<TopicPartition, OffsetAndMetadata> changed = new HashMap<>(offsets);
    changed
        .entrySet()
        .removeIf(
            it -> {
              OffsetAndMetadata last = committed.get(it.getKey());
              return last != null
                  && (withMarks
                      ? last.equals(it.getValue())
                      : last.offset() == it.getValue().offset());
            });
    return changed;
  }

  void noteCommitted(Map<TopicPartition, OffsetAndMetadata> offsets) {
    committed.putAll(offsets);
  }

  /** Another member may commit this partition now. */
  void forget(TopicPartition partition) {
    committed.remove(partition);
  }
}
