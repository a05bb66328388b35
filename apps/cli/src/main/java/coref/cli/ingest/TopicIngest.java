package coref.cli.ingest;

import coref.client.CorefClient;
import coref.client.IngestClient;
import coref.client.Receipts;
import coref.client.TableLoad;
import coref.common.BadInputException;
import coref.feeds.kafka.TopicReader;
import coref.feeds.kafka.TopicReader.Delivery;
import coref.inference.batch.LocalFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/**
 * Sends the records of a Kafka topic, a window at a time. A window's offsets are committed once its
 * mentions are acknowledged and its rejects are on disk. After a crash the window is sent again,
 * which changes nothing.
 *
 * <p>Each window has a ticket, and withdraws the ids whose last record in it is a tombstone. So the
 * last record of a key decides whether its mention is there, wherever a run begins. A window has
 * only records that are older than its ticket, so each outranks what other senders did before it.
 */
final class TopicIngest {
  static final String SCHEME = "kafka://";

  /** The requests under way drain at the end of each window, so it is not short. */
  private static final Duration MAX_WINDOW = Duration.ofSeconds(2);

  private static final int MAX_REPLAYED_BYTES = 16 << 20;

  /**
   * A window's mentions whose conflicts an earlier run has reported. They need receipts of their
   * own.
   */
  private static final class Replayed {
    @SuppressWarnings("ArrayRecordComponent") // Lines are never compared.
    private record Line(byte[] json, long offset) {}

    private final List<Line> lines = new ArrayList<>();
    private long bytes;

    void add(byte[] json, long offset) {
      lines.add(new Line(json, offset));
      bytes += json.length;
    }

    void send(IngestClient client, Receipts receipts) throws IOException, InterruptedException {
      if (lines.isEmpty()) {
        return;
      }
      receipts.setReplaying(true);
      client.send(
          "the records being sent again",
          consumer -> {
            for (Line line : lines) {
              consumer.accept(line.json, line.offset);
            }
          });
      receipts.setReplaying(false);
    }
  }

  /**
   * Where the records go.
   *
   * @param loads draws a window's ticket
   * @param rejects where bad records are put, or null
   * @param receipts those that the topic was opened with, or null
   */
  record Target(
      IngestClient client,
      Supplier<TableLoad> loads,
      Deletions deletions,
      RejectsFile rejects,
      Receipts receipts) {}

  @Option(
      names = "--group",
      paramLabel = "NAME",
      description =
          "Kafka's consumer group, whose members divide the topic. Each service needs its own. Default: coref.")
  String group;

  @Option(
      names = "--kafka-properties",
      paramLabel = "FILE",
      description = "Settings of Kafka's client, such as those for TLS and SASL.")
  Path propertiesFile;

  // Lets a scheduled job drain a topic. Off, since a stream has no end. Turn it on if something is
  // to run afterwards. It changes no speed. See journal/feeds.md.
  @Option(
      names = "--until-end",
      description = "Returns once all that the topic holds now is acknowledged. --wait implies it.")
  boolean untilEnd;

  // Lets a new group start on a topic whose first records are deleted. Off, since a group whose
  // offsets have expired looks the same. See
  // journal/bugs/connectors/kafka-expired-offsets-skip-records.md.
  @Option(
      names = "--from-oldest",
      description =
          "Starts a group without offsets although Kafka has deleted the topic's first records, or an earlier topic of its name. After a restore or a salvage, reads the topic again. For one run only.")
  boolean fromOldest;

  private RemoteFedService service;

  /** That of the last window that had a record. */
  private TableLoad load;

  /** With {@code receipts}, records come again until a run has found them free of conflicts. */
  TopicReader open(
      String address, Duration timeout, Receipts receipts, CorefClient client, String source)
      throws IOException, InterruptedException {
    Properties settings = new Properties();
    settings.put("group.id", "coref");
    if (propertiesFile != null) {
      try (InputStream in = LocalFile.of(propertiesFile).open(0)) {
        settings.load(in);
      }
    }
    if (group != null) {
      settings.put("group.id", group);
    }
    return TopicReader.open(
        address,
        settings,
        new TopicReader.Options(timeout, fromOldest, receipts != null),
        () -> {
          service = new RemoteFedService(client, source, receipts);
          return service;
        });
  }

  /** Call it once a snapshot holds all that was read, with no conflict. */
  void confirm(TopicReader topic) throws IOException, InterruptedException {
    service.renewBarrier();
    topic.confirm();
  }

  /**
   * @param lag is told how many records wait
   */
  void send(TopicReader topic, MentionLines mentions, Target target, LongConsumer lag)
      throws IOException, InterruptedException {
    IngestClient client = target.client;
    Receipts receipts = target.receipts;
    TopicReader.WindowStart drawTicket =
        () -> {
          load = target.loads.get();
          var unused = load.number();
          client.sendTablesAs(load);
        };
    do {
      long acknowledged = client.acknowledged() + target.deletions.acknowledged();
      try {
        Replayed replayed = new Replayed();
        client.send(
            "the records being sent",
            lines -> readWindow(topic, drawTicket, mentions, lines, replayed));
        replayed.send(client, receipts);
      } catch (BadInputException e) {
        throw new BadInputException(
            e.getMessage() + ". The group stays before this record; pass --rejects FILE to go on.");
      }
      target.deletions.withdraw(load);
      if (target.rejects != null) {
        target.rejects.sync();
      }
      if (client.acknowledged() + target.deletions.acknowledged() > acknowledged) {
        service.renewBarrier();
      } else {
        service.checkBarrierIfDue();
      }
      topic.commit();
      lag.accept(topic.lag());
    } while (!untilEnd || !topic.isGroupAtEnd());
    if (receipts != null) {
      receipts.continueFrom(topic.startingReceipts());
    }
  }

  private static void readWindow(
      TopicReader topic,
      TopicReader.WindowStart drawTicket,
      MentionLines unread,
      IngestClient.LineConsumer lines,
      Replayed replayed)
      throws IOException, InterruptedException {
    // The run that committed a bad record has kept it.
    MentionLines repeated = unread.discardingRejects();
    TopicReader.RecordConsumer records =
        (partition, offset, key, value, delivery) -> {
          MentionLines mentions = delivery == Delivery.NEW ? unread : repeated;
          if (value == null) {
            mentions.tombstone(partition, offset, key);
            return;
          }
          for (byte[] mention : mentions.checked(partition, offset, value)) {
            if (delivery == Delivery.REPORTED) {
              replayed.add(onOneLine(mention), offset);
            } else {
              lines.accept(onOneLine(mention), offset);
            }
          }
        };
    long start = System.nanoTime();
    boolean more;
    do {
      more = topic.poll(drawTicket, records);
    } while (more
        && replayed.bytes < MAX_REPLAYED_BYTES
        && System.nanoTime() - start < MAX_WINDOW.toNanos());
  }

  /** In valid JSON a line break can only be layout. */
  private static byte[] onOneLine(byte[] json) {
    for (int i = 0; i < json.length; i++) {
      if (json[i] == '\n') {
        json[i] = ' ';
      }
    }
    return json;
  }
}
