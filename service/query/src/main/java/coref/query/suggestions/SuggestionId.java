package coref.query.suggestions;

import coref.common.BadInputException;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a suggestion, alike in every snapshot that makes it.
 *
 * @param entity the one among whose suggestions it is
 * @param other the other entity of a merge, or a digest of the mentions that a cut sets apart
 */
public record SuggestionId(String entity, String other) {
  private static final Pattern TEXT = Pattern.compile("(e[0-9a-f]{9,16})-([ex][0-9a-f]{9,16})");

  public static SuggestionId parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches() || parts.group(1).equals(parts.group(2))) {
      throw new BadInputException(
          "\"suggestion\" is not the \"id\" of a suggestion; copy it, or leave it out");
    }
    return new SuggestionId(parts.group(1), parts.group(2));
  }

  public Set<String> entities() {
    return other.startsWith("e") ? Set.of(entity, other) : Set.of(entity);
  }

  /** As the API has it. */
  public String text() {
    return entity + "-" + other;
  }
}
