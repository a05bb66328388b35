package coref.model.reading;

import coref.model.dates.DateLayout;
import coref.model.features.ReadingRules;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the birth dates that stand for "unknown". It counts families, and needs no partition. */
final class PlaceholderDateEstimator {
  /** A placeholder has this many times the families of any date beside it. */
  private static final int PLACEHOLDER = 10;

  private PlaceholderDateEstimator() {}

  /** The birth dates that a mention lists, which are mostly one, and its family name. */
  record WrittenDates(String family, List<String> dates) {}

  /** As {@link DateLayout#paddedDigits}. */
  static Set<String> placeholders(Collection<WrittenDates> sample, DateLayout layout) {
    Map<String, Set<String>> anywhere = new HashMap<>();
    // Lists may add the dates beside a placeholder, so those that stand alone are counted apart.
    Map<String, Set<String>> alone = new HashMap<>();
    for (WrittenDates written : sample) {
      List<String> dates =
          written.dates().stream()
              .map(layout::paddedDigits)
              .filter(date -> date != null && !ReadingRules.isUsualPlaceholder(date))
              .toList();
      dates.forEach(date -> add(date, written.family(), anywhere));
      if (dates.size() == 1) {
        add(dates.get(0), written.family(), alone);
      }
    }
    Set<String> placeholders = new HashSet<>(placeholdersIn(anywhere));
    placeholders.addAll(placeholdersIn(alone));
    return placeholders;
  }

  private static void add(String date, String family, Map<String, Set<String>> families) {
    families.computeIfAbsent(date, key -> new HashSet<>()).add(family);
  }

  private static List<String> placeholdersIn(Map<String, Set<String>> families) {
    return families.keySet().stream()
        .filter(date -> families.get(date).size() > PLACEHOLDER * mostBeside(date, families))
        .toList();
  }

  /** Of the same day a year off, and of the next and the last day. At least 1. */
  private static int mostBeside(String date, Map<String, Set<String>> families) {
    long year = date.length() == 4 ? 1 : date.length() == 6 ? 100 : 10_000;
    int most = 1;
    for (long step : new long[] {-year, year, -1, 1}) {
      String beside = Long.toString(Long.parseLong(date) + step);
      most = Math.max(most, families.getOrDefault(beside, Set.of()).size());
    }
    return most;
  }
}
