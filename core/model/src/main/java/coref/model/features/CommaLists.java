package coref.model.features;

import coref.model.mentions.Mention;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Reads an alias as a list with commas or slashes. Both occur within one name too, so a search
 * indexes these items beside the whole, and the model does not use them.
 */
final class CommaLists {
  private static final Pattern SEPARATOR = Pattern.compile("[,，、،]| / ");

  private CommaLists() {}

  /** At most so many names. None if the text is plainly one, as "Apex, Inc." and "Lee, Ann" are. */
  static List<String> items(String text, Mention.Type type, int most) {
    List<String> items = new ArrayList<>();
    for (String part : SEPARATOR.split(text, most)) {
      if (countWords(part) > 0) {
        items.add(part.strip());
      } else if (!items.isEmpty() && !part.isBlank()) {
        items.set(items.size() - 1, items.get(items.size() - 1) + "," + part.stripTrailing());
      }
    }
    boolean familyNameFirst =
        type == Mention.Type.PERSON
            && items.size() == 2
            && text.indexOf(',') >= 0
            && items.stream().anyMatch(item -> countWords(item) == 1);
    return items.size() < 2 || familyNameFirst ? List.of() : items;
  }

  /** Without initials, titles and legal forms. */
  private static long countWords(String part) {
    return WordNormalizer.of(part, ParsedName.MAX_WORDS).stream()
        .filter(word -> word.length() > 1 && !NameWords.MINOR.contains(word))
        .count();
  }
}
