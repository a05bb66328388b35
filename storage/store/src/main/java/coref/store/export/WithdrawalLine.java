package coref.store.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;

/**
 * A line of {@link ExportFile#WITHDRAWALS}: the "id", the lowest revision that is "kept", and the
 * "revision" that stays out until it is sent again. Either may be absent. The "body" is a mention's
 * JSON as a string, which keeps its layout.
 */
public final class WithdrawalLine {
  /** Any ticket that a restored service draws is higher. */
  public static final long RESTORED_TICKET = 1;

  private WithdrawalLine() {}

  public static byte[] toBytes(Withdrawal withdrawal, boolean withBody) {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("id", withdrawal.id());
    if (withdrawal.firstKept() != Withdrawal.NO_REVISION) {
      json.put("kept", withdrawal.firstKept());
    }
    Mention body = withdrawal.body();
    // A restored body has no ticket by which it could have undone that withdrawal.
    if (withdrawal.revision() != Withdrawal.NO_REVISION
        && (body == null || Math.max(body.load(), body.ticket()) <= withdrawal.ticket())) {
      json.put("revision", withdrawal.revision());
    }
    if (body != null && withBody) {
      json.put("body", new String(MentionJson.toBytes(body), UTF_8));
    }
    return json.toString().getBytes(UTF_8);
  }

  public static Withdrawal parse(byte[] line) {
    JsonNode json = DecisionJson.parse(line);
    byte[] body = json.path("body").asText().getBytes(UTF_8);
    return new Withdrawal(
        MentionJson.checkId(json.path("id").textValue()),
        json.path("kept").asLong(Withdrawal.NO_REVISION),
        RESTORED_TICKET,
        json.path("revision").asLong(Withdrawal.NO_REVISION),
        body.length == 0 ? null : MentionJson.parse(body, 0, body.length));
  }
}
