package coref.model.sampling;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.features.AttributeKeys;
import coref.model.features.MentionAttributes;
import coref.model.mentions.Mention;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A sample of persons, each with the ways in which their name is written. It is drawn by
 * identifier, and by birth date and family name, so it needs no partition. It keeps nothing but
 * names, and so holds many times the persons of the sample by surname: enough to learn nicknames
 * from.
 */
public final class NameVariantSample {
  /** More names under one identifier are those of unrelated entities who share a placeholder. */
  private static final int MAX_NAMES = 8;

  /** A shorter date lacks its day, and a shorter identifier is often a placeholder. */
  private static final int MIN_CODE = 8;

  /** Follows a name that was drawn by its birth date. */
  private static final String BY_DATE = " born";

  /**
   * One way to write a person's name.
   *
   * @param mayBeTwin whether only a birth date ties it to the others, and several mentions have it
   */
  public record Variant(String given, String family, boolean mayBeTwin) {}

  private final GroupReservoir reservoir;

  /** Both limits count mentions. */
  public NameVariantSample(int capacity, int perPerson) {
    reservoir = new GroupReservoir(capacity, perPerson);
  }

  /** Offers the mention of a person, with the words of its name. */
  public void offer(Mention mention, List<String> words) {
    String given = words.get(0);
    String family = words.get(words.size() - 1);
    if (words.size() == 1 || given.length() == 1 || family.length() == 1) {
      return;
    }
    // Nearly all mentions are turned away, so they are drawn by the values as written.
    MentionAttributes.of(mention)
        .forEach(
            (key, value) -> {
              String canonical = value.length() < MIN_CODE ? "" : AttributeKeys.identity(key);
              boolean born = canonical.equals("birth_date");
              if (born || canonical.equals("identifier")) {
                long person =
                    Hashes.of(Hashes.of(value), born ? WordNormalizer.phoneticCode(family) : 0);
                if (reservoir.wants(person)) {
                  byte[] name = (given + " " + family + (born ? BY_DATE : "")).getBytes(UTF_8);
                  reservoir.offer(person, Hashes.of(mention.id()), name);
                }
              }
            });
  }

  /** For each person who has several, the distinct pairs of a first and a last word. */
  public List<List<Variant>> byPerson() {
    List<List<Variant>> persons = new ArrayList<>();
    for (List<byte[]> names : reservoir.groups()) {
      Map<String, Integer> counts = new LinkedHashMap<>();
      names.forEach(name -> counts.merge(new String(name, UTF_8), 1, Integer::sum));
      if (counts.size() > 1 && counts.size() <= MAX_NAMES) {
        persons.add(
            counts.entrySet().stream().map(it -> variant(it.getKey(), it.getValue())).toList());
      }
    }
    return persons;
  }

  private static Variant variant(String name, int mentions) {
    String[] words = name.split(" ", -1);
    return new Variant(words[0], words[1], words.length > 2 && mentions > 1);
  }

  public void shrink() {
    reservoir.shrink();
  }

  public void writeTo(ByteWriter out) {
    reservoir.writeTo(out);
  }

  public void merge(ByteReader in) {
    reservoir.merge(in);
  }
}
