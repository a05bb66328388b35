package coref.model.comparison;

import java.util.List;

/**
 * What an entity has only one of, however its mentions write it. Each has a {@link
 * coref.model.factors.SingleValuedFactor}.
 */
public enum SingleValuedField {
  NAME("name"),
  BIRTH_DATE("birth_date"),
  IDENTIFIER("identifier"),
  GENDER("gender"),
  /** A person's generation, or a company's legal form. */
  QUALIFIER("name_suffix");

  public static final List<SingleValuedField> ALL = List.of(values());

  private final String label;

  SingleValuedField(String label) {
    this.label = label;
  }

  /** The name of its term in an explanation. */
  public String label() {
    return label;
  }

  /** Whether two values differ in a way that relatives' do. */
  public boolean differLikeRelatives(
      WeightedValue one, WeightedValue other, NameVocabulary vocabulary) {
    return !one.equals(other)
        && ValueComparison.level(compare(one, other, vocabulary)).isTypicalOfRelatives();
  }

  /** The {@link ValueComparison} of a value to another, which it does not equal. */
  public int compare(WeightedValue value, WeightedValue leader, NameVocabulary vocabulary) {
    return switch (this) {
      case NAME -> NameAlignment.compare(value.words(), leader.words(), vocabulary);
      case BIRTH_DATE -> CodeComparison.compareDates(value.words(), leader.words());
      case IDENTIFIER -> IdentifierComparison.compare(value.words(), leader.words());
      case GENDER, QUALIFIER ->
          value.words().first().equals(leader.words().first())
              ? ValueComparison.of(ComparisonLevel.PART, 0)
              : ValueComparison.CONFLICT;
    };
  }
}
