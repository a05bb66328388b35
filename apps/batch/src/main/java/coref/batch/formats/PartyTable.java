package coref.batch.formats;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Another program's JSON records of people and companies, as rows under the well-known keys. */
final class PartyTable implements InputTable {
  private static final List<String> COLUMNS =
      List.of(
          ("id type name alias birth_date birth_place gender nationality address city region postcode country"
                  + " phone email website org occupation incorporation_date passport national_id ssn driving_licence"
                  + " tax_id inn vat registration_number ogrn lei duns npi other_id")
              .split(" ", -1));

  private static final ObjectMapper TREES =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  /**
   * One record's values, by column. Its first name is the mention's, and the others are aliases.
   */
  static final class Party {
    private final Map<String, Set<String>> values = new HashMap<>();

    /** A blank or repeated value is left out. */
    Party add(String column, String value) {
      String text = value.strip();
      Set<String> name = values.getOrDefault("name", Set.of());
      String key = column.equals("name") && !name.isEmpty() ? "alias" : column;
      if (!text.isEmpty() && !(key.equals("alias") && name.contains(text))) {
        values.computeIfAbsent(key, absent -> new LinkedHashSet<>()).add(text);
      }
      return this;
    }

    private InputRow toRow() {
      return new InputRow(
          COLUMNS.stream()
              .map(it -> String.join("; ", values.getOrDefault(it, Set.of())))
              .toList());
    }
  }

  private final JsonObjects objects;
  private final Function<JsonNode, Optional<Party>> reader;

  /** The reader gives nothing for a record that is of neither a person nor a company. */
  PartyTable(JsonObjects objects, Function<JsonNode, Optional<Party>> reader) {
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
    return COLUMNS;
  }

  @Override
  public InputRow next() throws IOException {
    try {
      while (objects.next()) {
        Optional<Party> party = reader.apply(TREES.readTree(objects.parser()));
        if (party.isPresent()) {
          return party.get().toRow();
        }
      }
      return null;
    } catch (IOException e) {
      throw objects.explained(e);
    }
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
