package coref.model.factors;

import coref.model.Hashes;
import java.util.List;

/** The tokens under which {@link Rarities} lists the values of traits. */
public final class Marks {
  /** The keys begin with a character that attribute keys do not. */
  public static final String WORD = "\0word";

  public static final String INITIAL = "\0initial";
  public static final String IDENTIFIER = "\0identifier";
  private static final List<String> DATES = List.of("\0year", "\0month", "\0day");

  /** Lists by how much a family name foretells a given name, since both tell of one origin. */
  public static final long ORIGIN = Hashes.of("\0origin");

  private Marks() {}

  /** The key for a date of this precision. */
  public static String dateKey(String digits) {
    return DATES.get(digits.length() / 2 - 2);
  }

  /** A company's words, or a person's first and last name in either order. */
  public static long wholeName(List<String> words, boolean person) {
    return person && words.size() > 1
        ? Hashes.of(words.get(0)) + Hashes.of(words.get(words.size() - 1))
        : Hashes.of(String.join(" ", words));
  }
}
