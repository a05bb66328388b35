package coref.feeds.kafka;

import java.time.Duration;
import java.util.Properties;

/** The settings of Kafka's client: defaults, the user's own, and those that nobody may change. */
final class ConsumerSettings {
  static final Duration FIRST_CONTACT_TIMEOUT = Duration.ofSeconds(30);

  private ConsumerSettings() {}

  static Properties of(String brokers, Properties own, Duration timeout) {
    Properties settings = defaults(timeout, own);
    settings.putAll(own);
    if (!settings.getProperty("group.protocol", "").equalsIgnoreCase("consumer")) {
      // A killed member's partitions wait this long for another. The newer protocol has no such
      // setting.
      settings.putIfAbsent("session.timeout.ms", "10000");
    }
    settings.put("bootstrap.servers", brokers);
    // Either of these could pass over records that were never stored.
    settings.put("enable.auto.commit", "false");
    settings.put("auto.offset.reset", "none");
    return settings;
  }

  private static Properties defaults(Duration timeout, Properties own) {
    Properties settings = new Properties();
    settings.put("isolation.level", "read_committed");
    settings.put("allow.auto.create.topics", "false");
    settings.put("max.poll.records", "4000");
    settings.put("receive.buffer.bytes", "-1");
    // A service that is behind may refuse a request for many minutes.
    settings.put("max.poll.interval.ms", "3600000");
    long millis = Math.max(timeout.toMillis(), FIRST_CONTACT_TIMEOUT.toMillis());
    // Kafka refuses a timeout for a call that is shorter than that for one of its requests.
    String request = own.getProperty("request.timeout.ms", "").strip();
    millis = request.matches("[0-9]{1,10}") ? Math.max(millis, Long.parseLong(request)) : millis;
    settings.put("default.api.timeout.ms", (int) Math.min(millis, Integer.MAX_VALUE));
    return settings;
  }
}
