package coref.query.screening;

import coref.query.SearchPage.Reason;
import java.util.ArrayList;
import java.util.List;

/** What has been found so far that speaks for one entity. */
public final class RowEvidence {
  /** One of the row's values. {@code terms} are those of an identifier under any key, or none. */
  record Value(String key, String text, boolean isIdentifier, long[] terms) {}

  int nameScore;

  /** The one of the row's names that has that score. */
  String rowName = "";

  /** The list of the entity's name that has it, or null unless the name index gave that name. */
  Long list;

  /** That name as it is written, once it is known. */
  String name;

  /** Whether a mention only declares that name. */
  boolean isAlias;

  final List<Value> values = new ArrayList<>(0);

  /** Whether the row would join the entity rather than any other. */
  boolean joins;

  boolean inSources = true;

  RowEvidence() {}

  void addName(String sought, long found, int score) {
    if (score > nameScore) {
      nameScore = score;
      rowName = sought;
      list = found;
    }
  }

  boolean hasIdentifier() {
    return values.stream().anyMatch(Value::isIdentifier);
  }

  List<Reason> reasons() {
    List<Reason> reasons = new ArrayList<>();
    if (nameScore >= RowCandidate.NOTABLE_NAME) {
      reasons.add(new Reason("name", name, 0));
    }
    values.stream().map(it -> new Reason(it.key, it.text, 0)).distinct().forEach(reasons::add);
    return reasons;
  }
}
