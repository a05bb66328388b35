package coref.feeds.kafka;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * What goes with each committed offset.
 *
 * @param topicId since Kafka keeps a group's offsets by the topic's name alone
 * @param unconfirmed the first record that is stored, but may have lost a conflict. Null if nobody
 *     has asked, or there is none
 * @param receipt the service's, from before that record was first sent. Null if there is no such
 *     record, or if an earlier release has set the mark
 * @param reported the unconfirmed records before this one have had their conflicts reported
 * @param barrier of the service that has the committed records. Null if an earlier release has set
 *     the mark
 */
record OffsetMark(String topicId, Long unconfirmed, String receipt, long reported, String barrier) {
  private static final Pattern TEXT =
      Pattern.compile(
          "coref topic (\\S+)(?: unconfirmed (\\d{1,18})(?: since ([\\w-]+))?)?"
              + "(?: reported (\\d{1,18}))?(?: behind ([\\w.]+))?(?: barrier ([\\w-]+))?");

  /** Empty if there is no offset, or if another program has set it. */
  static Optional<OffsetMark> of(OffsetAndMetadata committed) {
    return Optional.ofNullable(committed)
        .map(offset -> TEXT.matcher(offset.metadata()))
        .filter(Matcher::matches)
        .map(
            text ->
                new OffsetMark(
                    text.group(1),
                    text.group(2) == null ? null : Long.valueOf(text.group(2)),
                    text.group(3),
                    // Version 0.3.0 noted there what the record now has. It is reported once more.
                    text.group(4) == null || text.group(5) != null
                        ? 0
                        : Long.parseLong(text.group(4)),
                    text.group(6)));
  }

  String text() {
    return "coref topic "
        + topicId
        + (unconfirmed == null ? "" : " unconfirmed " + unconfirmed)
        + (receipt == null ? "" : " since " + receipt)
        + (reported == 0 ? "" : " reported " + reported)
        + " barrier "
        + barrier;
  }
}
