package coref.model.fitting;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Hashes;
import coref.model.Mention;
import coref.model.features.Features;
import coref.model.features.Words;
import java.util.List;

/**
 * A sample of persons, each with the ways in which their name is written. It is drawn by
 * identifier, and by birth date and family name, so it needs no partition. It keeps nothing but
 * names, and so holds many times the persons of the sample by clan: enough to learn nicknames from.
 */
public final class NameVariants {
  /** More names under one identifier are those of strangers who share a placeholder. */
  private static final int MAX_NAMES = 8;

  private final Reservoir reservoir;

  /** Both limits count mentions. */
  public NameVariants(int capacity, int perPerson) {
    reservoir = new Reservoir(capacity, perPerson);
  }

  /** Offers the mention of a person. */
  public void offer(Mention mention) {
    Features features = Features.withoutFields(mention);
    List<String> words = features.name().words();
    String given = words.get(0);
    String family = words.get(words.size() - 1);
    if (words.size() == 1 || given.length() == 1 || family.length() == 1) {
      return;
    }
    if (features.identifier() != null) {
      offer(Hashes.of(0, Hashes.of(features.identifier())), mention, given, family);
    }
    if (features.birthDate() != null && features.birthDate().length() == 8) {
      offer(
          Hashes.of(Hashes.of(features.birthDate()), Words.sound(family)), mention, given, family);
    }
  }

  private void offer(long person, Mention mention, String given, String family) {
    if (reservoir.wants(person)) {
      reservoir.offer(person, Hashes.of(mention.id()), (given + " " + family).getBytes(UTF_8));
    }
  }

  /** For each person who has several, the distinct pairs of a first and a last word. */
  List<List<String[]>> byPerson() {
    return reservoir.groups().stream()
        .map(names -> names.stream().map(name -> new String(name, UTF_8)).distinct().toList())
        .filter(names -> names.size() > 1 && names.size() <= MAX_NAMES)
        .map(names -> names.stream().map(name -> name.split(" ")).toList())
        .toList();
  }

  public void writeTo(ByteWriter out) {
    reservoir.writeTo(out);
  }

  public void merge(ByteReader in) {
    reservoir.merge(in);
  }
}
