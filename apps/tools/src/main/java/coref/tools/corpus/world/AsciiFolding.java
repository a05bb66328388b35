package coref.tools.corpus.world;

import java.text.Normalizer;

/** What systems that know only ASCII do to names. */
public final class AsciiFolding {
  private AsciiFolding() {}

  public static String withoutAccents(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) >= 0x80) {
        StringBuilder bare = new StringBuilder(text.length());
        Normalizer.normalize(text, Normalizer.Form.NFD)
            .chars()
            .filter(letter -> Character.getType(letter) != Character.NON_SPACING_MARK)
            .forEach(bare::appendCodePoint);
        return bare.toString();
      }
    }
    return text;
  }

  /** Small ASCII letters only, as in an email address. */
  public static String slug(String text) {
    String bare = withoutAccents(text);
    StringBuilder slug = new StringBuilder(bare.length());
    for (int i = 0; i < bare.length(); i++) {
      char letter = Character.toLowerCase(bare.charAt(i));
      if (letter >= 'a' && letter <= 'z') {
        slug.append(letter);
      }
    }
    return slug.toString();
  }
}
