package coref.batch.formats;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import coref.batch.registers.Edge;
import coref.batch.registers.Party;
import coref.batch.registers.RegisterFile;
import coref.inference.batch.InputFile;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Another program's JSON records of people and companies, as rows under the well-known keys. */
final class PartyTable implements InputTable {
  private static final ObjectMapper TREES =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private final InputFile file;
  private final Charset encoding;
  private final RegisterFile register;
  private final JsonObjects objects;
  private Party party;

  /** Null until the file has been surveyed, which its columns alone do not need. */
  private List<String> findings;

  PartyTable(InputFile file, Charset encoding, RegisterFile register) throws IOException {
    this.file = file;
    this.encoding = encoding;
    this.register = register;
    this.objects = new JsonObjects(file, encoding);
  }

  private List<String> survey() throws IOException {
    if (findings == null) {
      JsonObjects.scan(
          new JsonObjects(file, encoding),
          all -> {
            while (all.next()) {
              register.survey(TREES.readTree(all.parser()));
            }
          });
      findings = register.endSurvey();
    }
    return findings;
  }

  @Override
  public List<String> columns() {
    return Party.COLUMNS;
  }

  @Override
  public InputRow next() throws IOException {
    survey();
    try {
      while (objects.next()) {
        party = register.read(TREES.readTree(objects.parser())).orElse(null);
        if (party != null) {
          return new InputRow(party.cells());
        }
      }
      return null;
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
  public boolean isDelta() throws IOException {
    boolean[] isDelta = {false};
    JsonObjects.scan(
        new JsonObjects(file, encoding),
        all -> isDelta[0] = all.next() && register.beginsDelta(TREES.readTree(all.parser())));
    return isDelta[0];
  }

  @Override
  public Map<String, List<Edge>> changedRelations() throws IOException {
    survey();
    return register.changedRelations();
  }

  @Override
  public long number() {
    return objects.number();
  }

  @Override
  public List<String> omissions() throws IOException {
    List<String> notes = new ArrayList<>(survey());
    notes.add(
        0,
        "only people and companies are read, with their relations and the properties that help to identify them");
    return notes;
  }

  @Override
  public void close() throws IOException {
    objects.close();
  }
}
