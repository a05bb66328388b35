package coref.server.gateway.ingest;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coref.model.corrections.PartyComparison;
import coref.model.features.MentionAttributes;
import coref.model.mentions.Mention;
import coref.query.names.SearchName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Judges from a sample of a table's rows whether its ids name other people already, as when two
 * registers both number their rows from 1. See journal/sources-and-loads.md.
 *
 * <p>A row is about the stored mention's party if an epoch would take it for a correction, if it
 * has that name, or if it shares a word of the name or an attribute's value that is rare in the
 * sample. "Ltd" and a country are not rare.
 */
public final class IdOverlap {
  /** A value is rare if at most one in so many rows has it. */
  private static final int RARE_ONE_IN = 50;

  /** Fewer rows than this are taken at their word if they are revisions, or have erased ids. */
  private static final int MIN_EXCUSED_ROWS = 5;

  private final Multiset<String> rowsByValue = HashMultiset.create();
  private final int maxRowsOfRareValue;
  private final List<String> compared = new ArrayList<>();
  private int same;
  private int others;
  private int othersRevised;
  private int erased;
  private String example;

  public IdOverlap(List<Mention> sample) {
    sample.forEach(row -> rowsByValue.addAll(valuesOf(row)));
    maxRowsOfRareValue = Math.max(1, sample.size() / RARE_ONE_IN);
  }

  /** Notes that the service holds this mention under the row's id. */
  public void addStored(Mention row, Mention stored) {
    compared.add(row.id());
    if (isSameParty(row, stored)) {
      same++;
      return;
    }
    example = others++ == 0 ? row.id() : example;
    othersRevised += row.revision() == stored.revision() ? 0 : 1;
  }

  public void addErased(Mention row) {
    erased++;
    example = example == null ? row.id() : example;
  }

  public List<String> compared() {
    return compared;
  }

  public int others() {
    return others;
  }

  public int erased() {
    return erased;
  }

  /** Whom an erased id named is unknown, so another row has to show that the table is the same. */
  private int suspects() {
    return others + (same == 0 ? erased : 0);
  }

  public boolean namesOthers() {
    return suspects() > same && (others > othersRevised || suspects() >= MIN_EXCUSED_ROWS);
  }

  /** It tells nothing of the stored mentions, since the caller may lack the right to read. */
  public String describe() {
    return "%d of the %d sampled ids that are in use name someone else already%s, such as \"%s\""
        .formatted(suspects(), same + others + erased, erased > 0 ? " or are erased" : "", example);
  }

  private boolean isSameParty(Mention row, Mention stored) {
    if (!PartyComparison.areStrangers(row, stored)) {
      return true;
    }
    Set<String> name = wordsOf(row);
    if (row.name().equals(stored.name()) || (!name.isEmpty() && name.equals(wordsOf(stored)))) {
      return true;
    }
    Set<String> shared = valuesOf(row);
    shared.retainAll(valuesOf(stored));
    return shared.stream().anyMatch(value -> rowsByValue.count(value) <= maxRowsOfRareValue);
  }

  /** A number that is part of the id, such as a column with the row's number, shows nothing. */
  private static Set<String> valuesOf(Mention mention) {
    Set<String> values = wordsOf(mention);
    values.removeIf(word -> word.length() == 1 || isNumberOfId(word, mention));
    MentionAttributes.of(mention)
        .forEach(
            (key, value) -> {
              if (!isNumberOfId(value, mention)) {
                values.add(key + "=" + value);
              }
            });
    return values;
  }

  private static Set<String> wordsOf(Mention mention) {
    return new HashSet<>(SearchName.of(mention.name(), mention.type()).words());
  }

  private static boolean isNumberOfId(String value, Mention mention) {
    return value.chars().allMatch(Character::isDigit) && mention.id().contains(value);
  }
}
