package coref.store.answers;

import coref.model.Mention;

/** A mention's type as the lowest bit of a key or a count. */
final class TypeBit {
  private TypeBit() {}

  static int of(Mention.Type type) {
    return switch (type) {
      case PERSON -> 0;
      case COMPANY -> 1;
    };
  }

  static Mention.Type in(long bits) {
    return (bits & 1) == 0 ? Mention.Type.PERSON : Mention.Type.COMPANY;
  }
}
