package coref.model.tuning;

import coref.model.comparison.SingleValuedField;
import java.util.List;
import java.util.Map;

/** The kinds of evidence, each of which has a weight in a {@link Calibration}. */
public enum Evidence {
  NAME("name"),
  BIRTH_DATE("birth_date"),
  IDENTIFIER("identifier"),
  GENDER("gender"),
  NAME_SUFFIX("name_suffix"),
  ATTRIBUTES("attributes_and_context", "spread"),
  TOPICS("topics"),
  DOCUMENTS("documents");

  public static final List<Evidence> ALL = List.of(values());

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> terms;

  Evidence(String... terms) {
    this.terms = List.of(terms);
  }

  public static Evidence of(SingleValuedField field) {
    return ALL.stream().filter(kind -> kind.label().equals(field.label())).findAny().orElseThrow();
  }

  /** Its name in the API. */
  public String label() {
    return terms.get(0);
  }

  /** Its part of a score whose terms are named as an explanation names them. */
  public long in(Map<String, Long> score) {
    return terms.stream().mapToLong(score::get).sum();
  }
}
