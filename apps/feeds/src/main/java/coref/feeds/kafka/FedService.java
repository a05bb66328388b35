package coref.feeds.kafka;

import java.io.IOException;

/** What a {@link TopicReader} asks of the service, since Kafka's offsets cannot tell it. */
public interface FedService {
  interface Connector {
    FedService connect() throws IOException, InterruptedException;
  }

  /** Which topic a feed has read before. Kafka deletes the offsets with a topic. */
  enum EarlierTopic {
    SAME_OR_NONE,
    OTHER,
    /** The service was restored, and the feed has not run since. */
    UNKNOWN
  }

  /** Notes the topic's id if the feed is known to have had none. */
  EarlierTopic compareTopic(String feed, String topicId) throws IOException, InterruptedException;

  void replaceTopic(String feed, String topicId) throws IOException, InterruptedException;

  /** From before this run has sent anything. Null if the run confirms nothing. */
  String receipt();

  /** A barrier from after all that was sent, for the offsets. */
  String barrier();

  /** Takes a new barrier. Throws if something that was sent is lost. */
  void renewBarrier() throws IOException, InterruptedException;

  /** Whether the service may lack what was acknowledged before this barrier. */
  boolean isLost(String barrier);

  boolean wasRestoredOrSalvaged();
}
