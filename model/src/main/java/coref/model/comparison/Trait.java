package coref.model.comparison;

import java.util.List;

/**
 * What an entity has only one of, however its mentions write it. Each has a {@link
 * coref.model.factors.Slot}.
 */
public enum Trait {
  NAME("name"),
  BIRTH_DATE("birth_date"),
  IDENTIFIER("identifier"),
  GENDER("gender"),
  /** A person's generation, or a company's legal form. */
  QUALIFIER("name_suffix");

  public static final List<Trait> ALL = List.of(values());

  private final String label;

  Trait(String label) {
    this.label = label;
  }

  /** The name of its term in an explanation. */
  public String label() {
    return label;
  }

  /** Whether two values differ in a way that relatives' do. */
  public boolean areRivals(Value one, Value other, Vocabulary vocabulary) {
    return !one.equals(other) && Link.relation(compare(one, other, vocabulary)).isRivalry();
  }

  /** The {@link Link} of a value to another, which it does not equal. */
  public int compare(Value value, Value leader, Vocabulary vocabulary) {
    return switch (this) {
      case NAME -> Alignment.compare(value.wording(), leader.wording(), vocabulary);
      case BIRTH_DATE -> Codes.compareDates(value.wording(), leader.wording());
      case IDENTIFIER -> Codes.compareIdentifiers(value.wording(), leader.wording());
      case GENDER, QUALIFIER -> Link.CONFLICT;
    };
  }
}
