package coref.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.common.BadInputException;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.factors.Bindings;
import coref.model.factors.ConstraintFactor;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An analyst's decision that two mentions, given by their ids in either order, name the same entity
 * (a must-link) or different ones (a cannot-link). Or else it is on whole entities, and binds all
 * the mentions that they had in an epoch.
 *
 * @param first a mention's id, or an entity's
 * @param second the same; but for a "different" on an entity, a digest of the mentions set apart,
 *     and for a "same" on one entity the word "whole"
 * @param epoch 0 for a decision on two mentions
 */
public record Decision(Kind kind, String first, String second, long epoch) {
  private static final Pattern ID_ON_ENTITIES =
      Pattern.compile("([SD])([1-9][0-9]{0,17})-(e[0-9a-f]{9,16})-([ex][0-9a-f]{9,16}|whole)");
  private static final String WHOLE = "whole";
  private static final int IS_SAME = 1;
  private static final int ON_ENTITIES = 2;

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

  /** On two mentions. */
  public Decision(Kind kind, String first, String second) {
    this(kind, first, second, 0);
  }

  /** That these mentions are different from all the others that the entity had in the epoch. */
  public static Decision settingApart(String entity, List<String> apart, long epoch) {
    return new Decision(Kind.DIFFERENT, entity, digestOf(apart), epoch);
  }

  /** That all the mentions which the entity had in the epoch are the same. */
  public static Decision keepingWhole(String entity, long epoch) {
    return new Decision(Kind.SAME, entity, WHOLE, epoch);
  }

  /** Stands for a set of mentions in an id. */
  public static String digestOf(List<String> mentions) {
    return "x"
        + HexFormat.of().toHexDigits(mentions.stream().distinct().mapToLong(Hashes::of).sum());
  }

  public boolean isOnEntities() {
    return epoch > 0;
  }

  /** Whether it is a "same" on one entity, which has no second side. */
  public boolean keepsWhole() {
    return isOnEntities() && second.equals(WHOLE);
  }

  /** The two mentions that it names, or none if it is on entities. */
  public List<String> mentions() {
    return isOnEntities() ? List.of() : List.of(first, second);
  }

  /** The entities that it names, by their ids in its epoch. */
  public List<String> entities() {
    return !isOnEntities()
        ? List.of()
        : kind == Kind.SAME && !keepsWhole() ? List.of(first, second) : List.of(first);
  }

  /** What it is listed under: its mentions, or else its number. */
  public List<String> subjects() {
    return isOnEntities() ? List.of(subjectOf(number())) : mentions();
  }

  /** The subject of the decision on entities that has this end. No mention has such an id. */
  public static String subjectOf(long end) {
    return "\n" + Bindings.decisionOf(end);
  }

  /** What both of its ends have in common. */
  public long number() {
    return ConstraintFactor.end(hash(), kind == Kind.SAME, /* first= */ false);
  }

  private long hash() {
    long pair = Hashes.of(Hashes.of(first), Hashes.of(second));
    return isOnEntities() ? Hashes.of(pair, epoch) : pair;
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
    return ConstraintFactor.end(hash(), kind == Kind.SAME, mention.equals(first));
  }

  /** Its id in the API. The id encodes the decision, so it is known before any snapshot has it. */
  public String id() {
    if (isOnEntities()) {
      return kind.name().substring(0, 1) + epoch + "-" + first + "-" + second;
    }
    byte[] both = (first + '\n' + second).getBytes(UTF_8);
    return kind.label().charAt(0) + Base64.getUrlEncoder().withoutPadding().encodeToString(both);
  }

  /** The decision with this {@link #id}, if the text is one. */
  public static Optional<Decision> withId(String id) {
    try {
      Matcher parts = ID_ON_ENTITIES.matcher(id);
      if (parts.matches()) {
        Kind kind = parts.group(4).startsWith("x") ? Kind.DIFFERENT : Kind.SAME;
        return Optional.of(
                new Decision(kind, parts.group(3), parts.group(4), Long.parseLong(parts.group(2))))
            .filter(decision -> decision.id().equals(id));
      }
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
    out.varint((kind == Kind.SAME ? IS_SAME : 0) | (isOnEntities() ? ON_ENTITIES : 0));
    out.string(first).string(second);
    if (isOnEntities()) {
      out.varint(epoch);
    }
  }

  public static Decision readFrom(ByteReader in) {
    int flags = in.count();
    Kind kind = (flags & IS_SAME) == 0 ? Kind.DIFFERENT : Kind.SAME;
    return new Decision(
        kind, in.string(), in.string(), (flags & ON_ENTITIES) == 0 ? 0 : in.varint());
  }
}
