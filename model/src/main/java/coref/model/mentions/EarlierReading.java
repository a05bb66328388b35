package coref.model.mentions;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A table's row as it is read now, and as version 0.1 read it. That version lost or changed some
 * values. A service that has the earlier body has the row, so sending the table again is a repeat.
 *
 * <p>The earlier body travels in a field of the mention, through the log, and is never stored. If
 * the two have different ids, the gateway chooses one.
 */
public record EarlierReading(Mention present, Mention earlier) {
  /** Each of the two may be as long as a line. */
  public static final int MAX_LINE_BYTES = 2 * LineReader.MAX_LINE_BYTES + 32;

  private static final String FIELD = "coref:earlier";

  /** Empty unless the field holds a mention of the same revision. */
  public static Optional<EarlierReading> in(Mention sent) {
    if (sent.extra().isEmpty() || !sent.extra().containsKey(FIELD)) {
      return Optional.empty();
    }
    Map<String, String> others = new HashMap<>(sent.extra());
    byte[] json = others.remove(FIELD).getBytes(UTF_8);
    try {
      return Optional.of(MentionJson.parse(json, 0, json.length))
          .filter(earlier -> earlier.revision() == sent.revision())
          .map(earlier -> new EarlierReading(with(sent, sent.id(), others), earlier));
    } catch (BadInputException sendersOwnField) {
      return Optional.empty();
    }
  }

  /** What is sent: the present body, with the earlier one if that differs and may be stored. */
  public Mention toMention() {
    if (present.equals(earlier)) {
      return present;
    }
    Map<String, String> extra = new HashMap<>(present.extra());
    extra.put(FIELD, new String(MentionJson.toBytes(earlier), UTF_8));
    Mention both = with(present, present.id(), extra);
    return in(both).isPresent() && eachFitsALine() ? both : present;
  }

  public boolean eachFitsALine() {
    return MentionJson.toBytes(present).length <= LineReader.MAX_LINE_BYTES
        && MentionJson.toBytes(earlier).length <= LineReader.MAX_LINE_BYTES;
  }

  /** Whether the id holds a value that is now read differently. */
  public boolean changesId() {
    return !present.id().equals(earlier.id());
  }

  public EarlierReading underEarlierId() {
    return new EarlierReading(with(present, earlier.id(), present.extra()), earlier);
  }

  private static Mention with(Mention m, String id, Map<String, String> extra) {
    return new Mention(
        id, m.doc(), m.type(), m.name(), m.attrs(), m.context(), m.revision(), extra);
  }
}
