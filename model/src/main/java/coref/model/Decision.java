package coref.model;

import coref.model.factors.Ties;
import java.util.Locale;

/**
 * That two mentions, given by their ids in either order, name the same entity or different ones.
 */
public record Decision(Kind kind, String first, String second) {
  public enum Kind {
    SAME,
    DIFFERENT;

    /** The word used in files and in the API. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    /** The kind with this label, which may be null. */
    public static Kind of(String label) {
      for (Kind kind : values()) {
        if (kind.label().equals(label)) {
          return kind;
        }
      }
      throw new BadInputException("\"kind\" is not \"same\" or \"different\"; give one of them");
    }
  }

  public Decision {
    if (first.equals(second)) {
      throw new BadInputException("\"mentions\" has one id twice; give two mentions");
    }
    if (first.compareTo(second) > 0) {
      String lesser = second;
      second = first;
      first = lesser;
    }
  }

  /** What the {@linkplain Summary#tie summary} of one of its two mentions carries of it. */
  public long tie(String mention) {
    long pair = Hashes.of(Hashes.of(first), Hashes.of(second));
    return Ties.end(pair, kind == Kind.SAME, mention.equals(first));
  }
}
