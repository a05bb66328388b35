package coref.store;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;

/** Converts a table of users that an older version has stored, in a service or in a backup. */
public final class UserTableFormat {
  /** A table without this field is from when the right to read included exporting. */
  public static final String EXPORT_IS_A_RIGHT = "exportIsARight";

  private UserTableFormat() {}

  /** Changes the table in place, and returns it. */
  public static ObjectNode upgrade(ObjectNode table) {
    if (!table.has(EXPORT_IS_A_RIGHT)) {
      for (JsonNode rights : table.path("users")) {
        if (rights.valueStream().anyMatch(right -> right.asText().equals("read"))) {
          ((ArrayNode) rights).add("export");
        }
      }
    }
    return table.put(EXPORT_IS_A_RIGHT, true);
  }
}
