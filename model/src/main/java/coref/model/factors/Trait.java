package coref.model.factors;

import java.util.List;

/** What an entity has only one of, however its mentions write it. Each has a {@link Slot}. */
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

  /** How a value differs from another, which it does not equal. */
  public Link compare(Value value, Value leader, boolean person) {
    return switch (this) {
      case NAME ->
          person
              ? Alignment.comparePersons(value, leader)
              : Alignment.compareCompanies(value, leader);
      case BIRTH_DATE -> Codes.compareDates(value, leader);
      case IDENTIFIER -> Codes.compareIdentifiers(value, leader);
      case GENDER, QUALIFIER -> Link.CONFLICT;
    };
  }
}
