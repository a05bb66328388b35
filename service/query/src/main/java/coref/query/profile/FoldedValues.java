package coref.query.profile;

import coref.model.dates.FilingDate;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The values of one attribute, or the names, with the spellings of each counted as one. */
public final class FoldedValues {
  /**
   * One value.
   *
   * @param value the spelling that is used most
   * @param first the earliest {@link FilingDate} of its mentions, or null if none has one
   */
  public record FoldedValue(String value, int mentions, String first, String last) {
    private static final Comparator<FoldedValue> BEST_FIRST =
        Comparator.comparingInt((FoldedValue it) -> -it.mentions)
            .thenComparing(
                FoldedValue::last, Comparator.nullsLast(Comparator.<String>reverseOrder()))
            .thenComparing(FoldedValue::value);
  }

  private static final class Tally {
    private final Map<String, Integer> spellings = new TreeMap<>();
    private int mentions;
    private int lastMention = -1;
    private String first;
    private String last;

    /** Among spellings that are used equally often, one in mixed case, and then the longest. */
    FoldedValue folded() {
      String best =
          Collections.max(
              spellings.keySet(),
              Comparator.<String, Integer>comparing(spellings::get)
                  .thenComparing(FoldedValues::hasMixedCase)
                  .thenComparingInt(String::length));
      return new FoldedValue(best, mentions, first, last);
    }
  }

  private final Map<Long, Tally> byHash = new HashMap<>();
  private int uses;

  FoldedValues() {}

  /** Takes the mentions one after another, by their numbers. {@code date} may be null. */
  void add(long hash, String spelling, int mention, String date) {
    Tally tally = byHash.computeIfAbsent(hash, key -> new Tally());
    if (tally.lastMention == mention) {
      return;
    }
    uses++;
    tally.lastMention = mention;
    tally.mentions++;
    tally.spellings.merge(spelling, 1, Integer::sum);
    if (date != null) {
      tally.first = tally.first == null || date.compareTo(tally.first) < 0 ? date : tally.first;
      tally.last = tally.last == null || date.compareTo(tally.last) > 0 ? date : tally.last;
    }
  }

  int uses() {
    return uses;
  }

  int distinct() {
    return byHash.size();
  }

  /** The commonest first, and among those the latest. */
  List<FoldedValue> best(int most) {
    return byHash.values().stream()
        .map(Tally::folded)
        .sorted(FoldedValue.BEST_FIRST)
        .limit(most)
        .toList();
  }

  private static boolean hasMixedCase(String text) {
    return text.chars().anyMatch(Character::isLowerCase)
        && text.chars().anyMatch(Character::isUpperCase);
  }
}
