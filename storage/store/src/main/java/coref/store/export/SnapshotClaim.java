package coref.store.export;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * What snapshot.json says of the whole snapshot, and so what verification has to reproduce.
 *
 * @param model the model's version, or null if there are no mentions
 */
public record SnapshotClaim(long epoch, long mentions, long entities, long score, String model) {
  /** How the name of an export of this snapshot begins. */
  public String label() {
    return "epoch %d, %d mentions in %d entities, score %d,"
        .formatted(epoch, mentions, entities, score);
  }

  static SnapshotClaim of(JsonNode json) {
    return new SnapshotClaim(
        integer(json, "epoch"),
        integer(json, "mentions"),
        integer(json, "entities"),
        integer(json, "score"),
        json.path("model").textValue());
  }

  private static long integer(JsonNode json, String field) {
    JsonNode value = json.path(field);
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw new InvalidExportException(
          "snapshot.json: \""
              + field
              + "\" is "
              + (value.isMissingNode() ? "missing" : value)
              + "; expected an integer");
    }
    return value.longValue();
  }
}
