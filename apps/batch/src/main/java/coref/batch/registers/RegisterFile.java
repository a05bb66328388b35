package coref.batch.registers;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Reads one file of another program's records. A relation may lie anywhere in the file, and has to
 * go on the mention of one of its ends. So the file is surveyed before it is read.
 */
public interface RegisterFile {
  /** Takes each record in turn. It passes over a bad one, which {@link #read} then refuses. */
  void survey(JsonNode record);

  /** Ends the survey, and returns what the user should know of its findings. */
  List<String> endSurvey();

  /** Whether a file that begins with this record has changes to an earlier one. */
  default boolean beginsDelta(JsonNode record) {
    return false;
  }

  /** By their ids, the relations that a surveyed delta adds or changes. One may have no edge. */
  default Map<String, List<Edge>> changedRelations() {
    return Map.of();
  }

  /** Takes each record again. Empty for a relation, or for a record that a later one replaces. */
  Optional<Party> read(JsonNode record);
}
