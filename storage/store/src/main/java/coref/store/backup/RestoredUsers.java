package coref.store.backup;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.store.restore.RestoredAccess;
import coref.store.watchlists.WatchlistTable;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;

/**
 * A backup's newest table of users, as a restore to some time takes it. What was granted after that
 * time is taken back, and what was revoked after it stays revoked. The gateway's {@code UserTable}
 * describes the fields.
 */
final class RestoredUsers {
  private final ObjectNode table;
  private final Instant time;
  private final String issuer;
  private final Set<String> named = new HashSet<>();
  private final Set<String> leftOut = new HashSet<>();

  RestoredUsers(AccessArchive.AccessHead head, long time) throws IOException {
    this.table =
        head.users().length == 0
            ? Backup.JSON.createObjectNode()
            : Backup.JSON.readValue(head.users(), ObjectNode.class);
    this.time = Instant.ofEpochMilli(time);
    this.issuer = head.issuer();
  }

  /** Takes each entry of the audit trail, in order. */
  void note(JsonNode entry) {
    JsonNode details = entry.path("details");
    String user = details.path("user").asText();
    switch (entry.path("action").asText()) {
      case "set_rights" -> {
        boolean isNew = named.add(user) && details.path("before").isEmpty();
        if (isLater(entry) && isNew) {
          table.withObjectProperty("users").remove(user);
          leftOut.add(user);
        } else if (isLater(entry) && table.path("users").path(user) instanceof ArrayNode rights) {
          rights.removeIf(right -> !heldBefore(details, right.asText()));
        }
      }
      case "create_token" -> {
        if (isLater(entry)) {
          table.withObjectProperty("tokens").remove(details.path("token").asText());
        }
      }
      case "log_searches" -> {
        if (isLater(entry)) {
          table.put("logSearches", true);
        }
      }
      default -> {}
    }
  }

  /** Before exporting became a right of its own, the right to read included it. */
  private static boolean heldBefore(JsonNode details, String right) {
    Set<String> before =
        details.path("before").valueStream().map(JsonNode::asText).collect(toSet());
    return before.contains(right)
        || (right.equals("export")
            && before.contains("read")
            && details.path("could_export").asBoolean(true));
  }

  /** An imported entry tells of another service, and may have any text for a time. */
  private boolean isLater(JsonNode entry) {
    return !entry.has("imported") && Instant.parse(entry.path("time").asText()).isAfter(time);
  }

  /** Those of the administrators, and of an earlier restore. */
  RestoredAccess.Restrictions restrictions() {
    return restrictionsIn(table).and(restrictionsIn(table.path("restored")));
  }

  private static RestoredAccess.Restrictions restrictionsIn(JsonNode json) {
    return new RestoredAccess.Restrictions(
        json.path("revokedSharedTokens").valueStream().map(JsonNode::asText).collect(toSet()),
        json.path("logSearches").asBoolean());
  }

  /** The table for the new service. A token of an earlier secret must not be confirmed there. */
  byte[] toBytes() throws IOException {
    for (JsonNode token : table.path("tokens")) {
      if (token.hasNonNull("issuer") && !issuer.equals(token.path("issuer").textValue())) {
        ((ObjectNode) token).put("revoked", true);
      }
    }
    if (table.has(WatchlistTable.BACKUP_FIELD)) {
      WatchlistTable lists =
          new WatchlistTable(table.get(WatchlistTable.BACKUP_FIELD).binaryValue());
      leftOut.forEach(lists::remove);
      table.put(WatchlistTable.BACKUP_FIELD, lists.toBytes());
    }
    // The new service counts its tickets from 1.
    table.path("changedAt").properties().forEach(change -> change.setValue(table.numberNode(0)));
    return Backup.JSON.writeValueAsBytes(table);
  }
}
