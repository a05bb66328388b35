package coref.distributor.rebuild;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.common.BadInputException;
import coref.model.tuning.Tuning;
import coref.store.AccessStore;
import coref.store.AccessStore.AuditRecord;
import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds the strictness in the audit trail, which a restore brings along. It has no weights. */
final class AuditedStrictness {
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * One entry of the trail.
   *
   * @param hadWeights whether the request also had learned weights, which {@code tuning} lacks
   */
  record Tune(Tuning tuning, boolean hadWeights, Instant time, List<Instant> importedAt) {}

  private final List<Tune> tunes = new ArrayList<>();

  /** The time that each restore went back to, by the time of its entry. */
  private final NavigableMap<Instant, Instant> restores = new TreeMap<>();

  /** The last one that no restore has undone. */
  static Optional<Tune> read(AccessStore trail, Provenance provenance) throws IOException {
    AuditedStrictness found = new AuditedStrictness();
    for (List<AuditRecord> some = trail.readAudit(0);
        !some.isEmpty();
        some = trail.readAudit(some.get(some.size() - 1).number() + 1)) {
      some.stream()
          .flatMap(record -> record.entries(provenance).lines())
          .filter(line -> line.contains("\"tune\"") || line.contains("\"restore\""))
          .forEach(found::add);
    }
    return found.tunes.stream().filter(it -> !found.isUndone(it)).reduce((earlier, later) -> later);
  }

  private void add(String line) {
    try {
      JsonNode entry = JSON.readTree(line);
      JsonNode details = entry.path("details");
      String action = entry.path("action").asText();
      if (action.equals("tune")) {
        Tuning tuning = Tuning.NONE.withStrictness(details.path("strictness").asDouble());
        tunes.add(
            new Tune(tuning, details.path("learned").asBoolean(), timeOf(entry), importsOf(entry)));
      } else if (action.equals("restore")) {
        restores.put(timeOf(entry), details.has("time") ? timeOf(details) : Instant.MAX);
      }
    } catch (IOException | BadInputException | DateTimeParseException e) {
      // An imported line may have any text.
    }
  }

  /** A request to restore takes the time for its imports just before it writes its own entry. */
  private boolean isUndone(Tune tune) {
    return tune.importedAt.stream()
        .map(restores::ceilingEntry)
        .anyMatch(restore -> restore != null && restore.getValue().isBefore(tune.time));
  }

  private static List<Instant> importsOf(JsonNode entry) {
    JsonNode last = entry.path("imported");
    return Stream.concat(last.path("before").valueStream(), Stream.of(last))
        .filter(mark -> mark.hasNonNull("time"))
        .map(AuditedStrictness::timeOf)
        .toList();
  }

  private static Instant timeOf(JsonNode object) {
    return Instant.parse(object.path("time").asText());
  }
}
