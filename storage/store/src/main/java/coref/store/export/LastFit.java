package coref.store.export;

import com.fasterxml.jackson.databind.JsonNode;
import coref.inference.schema.ResolutionState.ModelRef;
import java.util.Map;
import java.util.TreeMap;

/**
 * What counts towards a snapshot's next refit, as {@link ModelRef} has it: the corpus that its
 * model was last fitted to or tried on, and what has arrived since.
 */
public record LastFit(long mentions, long companies, Map<Integer, Long> arrived) {
  public LastFit {
    arrived = arrived == null ? new TreeMap<>() : new TreeMap<>(arrived);
    arrived.values().removeIf(count -> count == null || count <= 0);
  }

  public static LastFit of(ModelRef model) {
    return new LastFit(model.corpusSize(), model.companies(), model.arrived());
  }

  /** Null if the export has none. No restore fails for it, since it only times a refit. */
  static LastFit of(JsonNode json) {
    if (!json.isObject()) {
      return null;
    }
    Map<Integer, Long> arrived = new TreeMap<>();
    for (Map.Entry<String, JsonNode> kind : json.path("arrived").properties()) {
      if (kind.getKey().matches("-?[0-9]{1,9}")) {
        arrived.put(Integer.valueOf(kind.getKey()), kind.getValue().asLong());
      }
    }
    return new LastFit(json.path("mentions").asLong(), json.path("companies").asLong(), arrived);
  }
}
