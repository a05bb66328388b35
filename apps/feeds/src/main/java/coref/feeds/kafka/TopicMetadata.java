package coref.feeds.kafka;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;

/** What a consumer cannot ask about its topic. Each call ends within the client's API timeout. */
final class TopicMetadata implements AutoCloseable {
  private final Admin admin;
  private final String topic;

  TopicMetadata(String topic, Properties settings) {
    this.admin = Admin.create(settings);
    this.topic = topic;
  }

  /** A topic that is deleted and created again gets another. */
  String id() {
    return await(admin.describeTopics(List.of(topic)).allTopicNames())
        .get(topic)
        .topicId()
        .toString();
  }

  String clusterId() {
    return await(admin.describeCluster().clusterId());
  }

  /** The true ends. A consumer's are at the oldest open transaction. */
  Map<TopicPartition, Long> ends(Set<TopicPartition> partitions) {
    var latest = partitions.stream().collect(toMap(it -> it, it -> OffsetSpec.latest()));
    return await(admin.listOffsets(latest).all()).entrySet().stream()
        .collect(toMap(Map.Entry::getKey, end -> end.getValue().offset()));
  }

  private <T> T await(KafkaFuture<T> answer) {
    try {
      return answer.get();
    } catch (ExecutionException e) {
      throw new KafkaException("the topic " + topic + ": " + e.getCause().getMessage(), e);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
