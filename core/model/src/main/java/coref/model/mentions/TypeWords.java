package coref.model.mentions;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** The words by which registers and schemas tell a person from a company. */
public final class TypeWords {
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]+");
  private static final Map<String, Mention.Type> TYPES = new HashMap<>();

  static {
    List.of(
            "person",
            "persons",
            "people",
            "per",
            "human",
            "individual",
            "individuals",
            "naturalperson",
            "physicalperson",
            "privateindividual")
        .forEach(word -> TYPES.put(word, Mention.Type.PERSON));
    List.of(
            "company",
            "companies",
            "org",
            "organization",
            "organizations",
            "organisation",
            "organisations",
            "business",
            "corporate",
            "corporation",
            "corporateentity",
            "entity",
            "firm",
            "institution",
            "legalentity",
            "legalperson")
        .forEach(word -> TYPES.put(word, Mention.Type.COMPANY));
  }

  private TypeWords() {}

  /** The type of a row or a line. Case and punctuation do not count. */
  public static Mention.Type read(String word) {
    Mention.Type type = find(word);
    return type == null ? MentionJson.type(word) : type;
  }

  public static boolean isKnown(String word) {
    return find(word) != null;
  }

  private static Mention.Type find(String word) {
    Mention.Type type = TYPES.get(word);
    if (type == null && word != null) {
      String plain = Normalizer.normalize(word, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
      type = TYPES.get(PUNCTUATION.matcher(plain).replaceAll(""));
    }
    return type;
  }
}
