package coref.store.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.inference.schema.Presence.Cover;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import java.util.ArrayList;
import java.util.List;

/**
 * A line of {@link ExportFile#WITHDRAWALS}: the "id", the lowest revision that is "kept", and the
 * "revision" that stays out until it is sent again. Either may be absent. The "body" is a mention's
 * JSON as a string, which keeps its layout. If that came in a table, the line has its {@link
 * LoadFlags}.
 */
public final class WithdrawalLine {
  /** Any ticket that a restored service draws is higher. */
  public static final long RESTORED_TICKET = LoadFlags.RESTORED_LOAD;

  private WithdrawalLine() {}

  public static byte[] toBytes(Withdrawal withdrawal, boolean withBody) {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("id", withdrawal.id());
    if (withdrawal.firstKept() != Withdrawal.NO_REVISION) {
      json.put("kept", withdrawal.firstKept());
    }
    Mention body = withdrawal.body();
    // A restored body has no ticket by which it could have undone a withdrawal.
    withdrawal.presenceWith(body).coversInForce().stream()
        .filter(cover -> !cover.isUndoneOnlyByRevision())
        .mapToLong(Cover::revision)
        .max()
        .ifPresent(revision -> json.put("revision", revision));
    if (body != null && withBody) {
      json.put("body", new String(MentionJson.toBytes(body), UTF_8));
      if (LoadFlags.isLoaded(body)) {
        LoadFlags.of(body).putInto(json);
      }
    }
    return json.toString().getBytes(UTF_8);
  }

  public static Withdrawal parse(byte[] line) {
    JsonNode json = DecisionJson.parse(line);
    List<Cover> covers = new ArrayList<>();
    long revision = json.path("revision").asLong(Withdrawal.NO_REVISION);
    if (revision != Withdrawal.NO_REVISION) {
      covers.add(new Cover(revision, RESTORED_TICKET));
    }
    long kept = json.path("kept").asLong(Withdrawal.NO_REVISION);
    if (kept != Withdrawal.NO_REVISION) {
      covers.add(new Cover(kept - 1, Mention.LAST_TICKET));
    }
    byte[] body = json.path("body").asText().getBytes(UTF_8);
    return new Withdrawal(
        MentionJson.checkId(json.path("id").textValue()),
        covers,
        body.length == 0
            ? null
            : LoadFlags.in(json).restore(MentionJson.parse(body, 0, body.length)));
  }
}
