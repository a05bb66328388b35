package coref.model.fitting;

import coref.model.comparison.IdfKeys;
import coref.model.comparison.IdfTable;
import coref.model.features.Features;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lists the IDF of years of birth and of days of the year. It counts families and needs no
 * partition: counted by entity, a date that the unjoined aliases of one person share would seem
 * common, and would keep them apart.
 */
final class DateFrequencyEstimator {
  private DateFrequencyEstimator() {}

  static void list(List<SampledMention> sample, IdfTable idfTable) {
    Map<String, Set<String>> families = new HashMap<>();
    for (SampledMention observation : sample) {
      Features features = observation.features();
      if (observation.uniform() && features.birthDate() != null) {
        families
            .computeIfAbsent(features.birthDate(), date -> new HashSet<>())
            .add(features.name().surname(true));
      }
    }
    Map<String, Integer> parts = new HashMap<>();
    double[] totals = new double[3];
    families.forEach(
        (date, holders) -> {
          for (int length = 4; length <= date.length(); length += 2) {
            parts.merge(IdfKeys.datePart(date, length), holders.size(), Integer::sum);
            totals[length / 2 - 2] += holders.size();
          }
        });
    for (String date : families.keySet()) {
      for (int length = 4; length <= date.length(); length += 2) {
        String part = IdfKeys.datePart(date, length);
        int count = parts.getOrDefault(part, 0);
        if (count >= FrequencyEstimator.MIN_LISTED_COUNT) {
          idfTable.put(IdfKeys.date(part), StrictMath.log(totals[length / 2 - 2] / (count - 1)));
        }
      }
    }
  }
}
