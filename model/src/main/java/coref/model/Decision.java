package coref.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.codec.Hashes;
import coref.model.factors.ConstraintFactor;
import coref.model.mentions.BadInputException;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * An analyst's decision that two mentions, given by their ids in either order, name the same entity
 * (a must-link) or different ones (a cannot-link).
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

  public List<String> mentions() {
    return List.of(first, second);
  }

  /** The one of its mentions that is not this. */
  public String other(String mention) {
    return mention.equals(first) ? second : first;
  }

  /**
   * The number that stands for it in the {@linkplain Summary#withConstraints summary} of one of its
   * two mentions.
   */
  public long constraintEnd(String mention) {
    long pair = Hashes.of(Hashes.of(first), Hashes.of(second));
    return ConstraintFactor.end(pair, kind == Kind.SAME, mention.equals(first));
  }

  /** Its id in the API. The id encodes the decision, so it is known before any snapshot has it. */
  public String id() {
    byte[] both = (first + '\n' + second).getBytes(UTF_8);
    return kind.label().charAt(0) + Base64.getUrlEncoder().withoutPadding().encodeToString(both);
  }

  /** The decision with this {@link #id}, if the text is one. */
  public static Optional<Decision> withId(String id) {
    try {
      String[] both =
          new String(Base64.getUrlDecoder().decode(id.substring(1)), UTF_8).split("\n", 2);
      Decision decision =
          new Decision(id.startsWith("s") ? Kind.SAME : Kind.DIFFERENT, both[0], both[1]);
      return decision.id().equals(id) ? Optional.of(decision) : Optional.empty();
    } catch (IllegalArgumentException | IndexOutOfBoundsException | BadInputException e) {
      return Optional.empty();
    }
  }

  public void writeTo(ByteWriter out) {
    out.varint(kind == Kind.SAME ? 1 : 0).string(first).string(second);
  }

  public static Decision readFrom(ByteReader in) {
    return new Decision(in.varint() == 1 ? Kind.SAME : Kind.DIFFERENT, in.string(), in.string());
  }
}
