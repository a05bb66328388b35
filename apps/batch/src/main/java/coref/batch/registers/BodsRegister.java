package coref.batch.registers;

import com.fasterxml.jackson.databind.JsonNode;
import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A file of the Beneficial Ownership Data Standard, versions 0.1 to 0.4. A party is read from its
 * newest statement. All statements of a relationship are read, so that former owners keep their
 * dates. The subject holds a relation, since it is the subject that declares its owners.
 */
public final class BodsRegister implements RegisterFile {
  private static final int PLACE_BITS = 36;

  private final RegisterRelations relations = new RegisterRelations();

  /** By a hash of a party's id, the {@link #rank} of its newest statement. */
  private final Long2LongMap newest = new Long2LongOpenHashMap();

  private final Map<String, List<BodsRelationship>> versions = new HashMap<>();

  /** Before version 0.4: from the id of a statement to that of the one which replaces it. */
  private final Map<String, String> replacements = new HashMap<>();

  private long place;

  @Override
  public void survey(JsonNode record) {
    BodsStatement statement = new BodsStatement(record);
    place++;
    if (statement.subject().equals("relationship")) {
      BodsRelationship relationship = BodsRelationship.of(statement);
      String id = statement.id().isEmpty() ? "#" + place : statement.id();
      versions.computeIfAbsent(id, absent -> new ArrayList<>(1)).add(relationship);
      record.path("replacesStatements").forEach(old -> replacements.put(old.asText(), id));
    } else {
      relations.addRecord(statement.id(), statement.toParty().first("type"));
      newest.mergeLong(Hashes.of(statement.id()), rank(statement), Math::max);
    }
  }

  /** By its date, and then by its place in the file. */
  private long rank(BodsStatement statement) {
    String digits = (statement.date().replace("-", "") + "00000000").substring(0, 8);
    return Long.parseLong(digits) << PLACE_BITS | place;
  }

  @Override
  public List<String> endSurvey() {
    for (List<BodsRelationship> all : versions.values()) {
      all.sort(Comparator.comparing(BodsRelationship::date));
      for (int i = 1; i < all.size(); i++) {
        all.set(i, all.get(i).after(all.get(i - 1)));
      }
    }
    replacements.keySet().retainAll(versions.keySet());
    replacements.keySet().stream()
        .sorted(Comparator.comparing((String id) -> first(id).date()).thenComparing(id -> id))
        .forEach(
            old -> {
              String next = replacements.get(old);
              versions.get(next).set(0, first(next).after(first(old)));
            });
    versions.forEach(
        (id, all) -> {
          BodsRelationship successor =
              replacements.containsKey(id) ? first(replacements.get(id)) : null;
          for (int i = 0; i < all.size(); i++) {
            all.get(i).addTo(relations, i + 1 < all.size() ? all.get(i + 1) : successor);
          }
        });
    versions.clear();
    replacements.clear();
    place = 0;
    return relations.assign();
  }

  private BodsRelationship first(String id) {
    return versions.get(id).get(0);
  }

  @Override
  public Optional<Party> read(JsonNode record) {
    BodsStatement statement = new BodsStatement(record);
    place++;
    if (!statement.subject().matches("person|entity|relationship")) {
      throw new BadInputException(
          "this has no \"recordType\" or \"statementType\" of BODS; give a list of statements, or one on each line, or check --format");
    }
    boolean isRead =
        !statement.subject().equals("relationship")
            && (statement.id().isEmpty()
                || newest.get(Hashes.of(statement.id())) == rank(statement));
    return isRead ? Optional.of(relations.addTo(statement.toParty())) : Optional.empty();
  }
}
