package coref.server.gateway.backend;

import coref.query.index.EntityPreview;
import coref.query.results.AmbiguousIdException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The candidates of an ambiguous id, as an answer or a problem document has them. */
public final class Candidates {
  private Candidates() {}

  public static List<Map<String, Object>> of(AmbiguousIdException ambiguous) {
    return ambiguous.candidates().stream().map(Candidates::fieldsOf).toList();
  }

  /** For a request that does not need the right to read, and is not logged as a read. */
  public static List<Map<String, String>> idsOf(AmbiguousIdException ambiguous) {
    return ambiguous.candidates().stream().map(it -> Map.of("id", it.id())).toList();
  }

  private static Map<String, Object> fieldsOf(EntityPreview entity) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("id", entity.id());
    fields.put("type", entity.type().label());
    fields.put("name", entity.name());
    fields.put("size", entity.size());
    fields.put("sources", entity.sources());
    fields.put("attrs", entity.attrs());
    return fields;
  }
}
