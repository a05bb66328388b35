package coref.batch.formats;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Another program's JSON records of people and companies, as rows under the well-known keys. */
final class PartyTable implements InputTable {
  private static final ObjectMapper TREES =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private final JsonObjects objects;
  private final Function<JsonNode, Party> reader;
  private Party party;

  PartyTable(JsonObjects objects, Function<JsonNode, Party> reader) {
    this.objects = objects;
    this.reader = reader;
  }

  /** Reads lines that each have a column, and then the other program's names for it. */
  static Map<String, String> columnsByName(String lines) {
    Map<String, String> columns = new LinkedHashMap<>();
    lines
        .lines()
        .map(line -> List.of(line.split(" ", -1)))
        .forEach(words -> words.stream().skip(1).forEach(name -> columns.put(name, words.get(0))));
    return columns;
  }

  /** Those of the parts that are not blank, with spaces between them. */
  static String joined(Stream<String> parts) {
    return parts.map(String::strip).filter(part -> !part.isEmpty()).collect(joining(" "));
  }

  @Override
  public List<String> columns() {
    return Party.COLUMNS;
  }

  @Override
  public InputRow next() throws IOException {
    try {
      if (!objects.next()) {
        return null;
      }
      party = reader.apply(TREES.readTree(objects.parser()));
      return new InputRow(party.cells());
    } catch (IOException e) {
      throw objects.explained(e);
    }
  }

  @Override
  public boolean hasOtherKinds() {
    return true;
  }

  @Override
  public Optional<String> flaw(boolean hasDefaultType) {
    if (party.isDeletion()) {
      return Optional.of(
          "this is a delta's deletion (\"op\": \"DEL\") of %s, which only `coref ingest` carries out"
              .formatted(party.first("id")));
    }
    return party.first("type").isEmpty() && !hasDefaultType
        ? Optional.of(
            "this has no RECORD_TYPE, and may be a person or a company; give it one, or pass --type person or --type company for all such records")
        : Optional.empty();
  }

  @Override
  public Optional<String> deletedId() {
    return party.isDeletion() ? Optional.of(party.first("id")) : Optional.empty();
  }

  @Override
  public long number() {
    return objects.number();
  }

  @Override
  public List<String> omissions() {
    return List.of(
        "only people and companies are read, with the properties that help to identify them");
  }

  @Override
  public void close() throws IOException {
    objects.close();
  }
}
