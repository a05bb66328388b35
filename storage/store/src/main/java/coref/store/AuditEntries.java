package coref.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.MILLIS;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** Makes the entries of the audit trail, each of which is a line of JSON. */
public final class AuditEntries {
  private AuditEntries() {}

  /** The fields that say who acts, and when. {@code user} may be null. */
  public static ObjectNode begin(String user, String token) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("id", UUID.randomUUID().toString())
        .put("time", Instant.now().truncatedTo(MILLIS).toString())
        .put("user", user)
        .put("token", token);
  }

  /** The line for what the service does by itself. */
  public static byte[] ofService(String action, Map<String, Long> details) {
    ObjectNode entry = begin(null, "coref").put("action", action);
    ObjectNode numbers = entry.putObject("details");
    new TreeMap<>(details).forEach(numbers::put);
    return (entry + "\n").getBytes(UTF_8);
  }
}
