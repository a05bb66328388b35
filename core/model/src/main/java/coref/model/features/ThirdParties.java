package coref.model.features;

import coref.model.mentions.Mention;
import coref.model.text.Transliteration;
import coref.model.text.WordList;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Cuts a name where it goes on to somebody else: "Ann Lee c/o Bob Kay", "Apex Ltd, Attn: Bob Kay".
 * The rest is neither a part of the name nor an alias, or the mention would join the two parties.
 */
final class ThirdParties {
  /** The labels of the list. */
  private enum Kind {
    ALWAYS,
    PHRASE,
    FIDUCIARY,
    BETWEEN,
    AGENT
  }

  private record Marker(String text, Kind kind) {}

  /** Clerks often leave out the space after these. */
  private static final Set<String> NEED_NO_SPACE = Set.of("c/o", "%");

  private static final Set<String> LIKE_INITIALS =
      Set.of("c.o", "c o", "f.a.o", "t.a.v", "z.h", "z. h");

  private static final int BUCKETS = 1024;

  /** By their first two characters, so that nearly every word is ruled out by one look-up. */
  private static final List<List<Marker>> MARKERS =
      Stream.<List<Marker>>generate(ArrayList::new).limit(BUCKETS).toList();

  static {
    WordList.labelled("third-parties.txt")
        .forEach(
            (word, label) -> {
              String text = word.replace('_', ' ');
              Kind kind = Kind.valueOf(label.toUpperCase(Locale.ROOT));
              MARKERS.get(bucket(text + " ", 0)).add(new Marker(text, kind));
            });
  }

  private ThirdParties() {}

  /** The text before the first marker. It is empty if a person's name begins with "c/o". */
  static String cut(String text, Mention.Type type) {
    boolean person = type == Mention.Type.PERSON;
    int words = 0;
    for (int at = 0; at + 2 < text.length(); at++) {
      char previous = at == 0 ? ' ' : text.charAt(at - 1);
      if (!(isSeparator(previous) || previous == '/') || isSeparator(text.charAt(at))) {
        continue;
      }
      List<Marker> markers = MARKERS.get(bucket(text, at));
      for (int i = 0; i < markers.size(); i++) {
        Marker marker = markers.get(i);
        if ((previous != '/' || marker.kind == Kind.ALWAYS)
            && standsAt(text, at, marker.text)
            && (person
                ? endsPerson(text, at, marker, words)
                : endsCompany(text, at, marker, words))) {
          return before(text, at);
        }
      }
      words += previous == '/' ? 0 : 1;
    }
    return text;
  }

  private static boolean endsPerson(String text, int at, Marker marker, int wordsBefore) {
    int end = at + marker.text.length();
    boolean mayBeInitials =
        LIKE_INITIALS.contains(marker.text) && Transliteration.isUpperCase(text.charAt(at));
    if (marker.kind != Kind.BETWEEN && marker.kind != Kind.AGENT && !mayBeInitials) {
      return marker.kind == Kind.ALWAYS || wordsBefore > 1;
    }
    boolean capitalized =
        Transliteration.isUpperCase(text.charAt(at))
            && Transliteration.isLowerCase(text.charAt(at + 1));
    return !capitalized
        && wordsBefore > 1
        && WordNormalizer.of(text.substring(end), ParsedName.MAX_WORDS).size() > 1;
  }

  private static boolean endsCompany(String text, int at, Marker marker, int wordsBefore) {
    return wordsBefore > 0
        && switch (marker.kind) {
          case ALWAYS -> true;
          case PHRASE -> isSetOff(text, at, marker.text);
          case AGENT -> endsInLegalForm(WordNormalizer.of(before(text, at), ParsedName.MAX_WORDS));
          case FIDUCIARY, BETWEEN -> false;
        };
  }

  private static boolean endsInLegalForm(List<String> words) {
    return words.size() > 1 && LegalForms.FORMS.containsKey(words.get(words.size() - 1));
  }

  private static int bucket(String text, int at) {
    char first = text.charAt(at);
    return (first & 31) << 5 | (first == '%' ? 0 : text.charAt(at + 1) & 31);
  }

  private static boolean isSeparator(char c) {
    return c > '['
        ? c == '\u00a0'
        : c <= ' ' || c == ',' || c == ';' || c == '(' || c == '[' || c == '-';
  }

  /** Whether the marker is whole words there, and some more follow. */
  private static boolean standsAt(String text, int at, String marker) {
    int end = at + marker.length();
    return end + 2 < text.length()
        && text.regionMatches(true, at, marker, 0, marker.length())
        && (isSeparator(text.charAt(end))
            || ".:/".indexOf(text.charAt(end)) >= 0
            || (NEED_NO_SPACE.contains(marker) && Transliteration.isUpperCase(text.charAt(end))))
        && text.charAt(end) != '-';
  }

  /** Whether a company's name has plainly ended: by punctuation, its legal form, or its case. */
  private static boolean isSetOff(String text, int at, String marker) {
    String own = before(text, at);
    List<String> words = WordNormalizer.of(own, ParsedName.MAX_WORDS);
    if (words.stream().allMatch(CompanyNameParser.FILLERS::containsKey)) {
      return false; // "The care of Apex Trust" has no name before its marker.
    }
    String gap = text.substring(own.length(), at);
    return (!gap.isBlank() && !gap.equals("-"))
        || text.charAt(at + marker.length()) == ':'
        || LegalForms.FORMS.containsKey(words.get(words.size() - 1))
        || (Transliteration.isUpperCase(text.charAt(0))
            && Transliteration.isLowerCase(text.charAt(at))
            && marker.indexOf(' ') > 0);
  }

  private static String before(String text, int at) {
    int end = at;
    while (end > 0 && (isSeparator(text.charAt(end - 1)) || text.charAt(end - 1) == '/')) {
      end--;
    }
    return text.substring(0, end);
  }
}
