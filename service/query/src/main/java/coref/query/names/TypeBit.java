package coref.query.names;

import coref.model.mentions.Mention;

/** A mention's type as the lowest bit of a key or a count. */
public final class TypeBit {
  private TypeBit() {}

  public static int of(Mention.Type type) {
    return switch (type) {
      case PERSON -> 0;
      case COMPANY -> 1;
    };
  }

  public static Mention.Type in(long bits) {
    return (bits & 1) == 0 ? Mention.Type.PERSON : Mention.Type.COMPANY;
  }
}
