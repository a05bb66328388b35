package coref.model.features;

import coref.model.dates.DateParser;
import coref.model.text.Transliteration;
import coref.model.text.WordList;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds a date of birth or an identifier that a context states, in the set phrases of English
 * notices. As mere words they could only speak for a match, and never against one.
 *
 * <p>A fact belongs to whoever was named last before it. If that may be someone else it is left
 * out, which loses less than a wrong fact would.
 */
final class ContextFactExtractor {
  private static final List<String> BIRTH_CUES =
      List.of("born", "Born", "date of birth", "Date of birth", "DOB");
  private static final Pattern DATE =
      Pattern.compile(
          "(?: on| in|:)? ((?:(?![Ii]n )\\w+[ ,./-]{1,2}){0,2}?\\d{4}(?:-\\d\\d){0,2})");

  private static final List<String> IDENTIFIER_CUES =
      List.of("number", "Number", "registered as", "company no", "Company No");

  /** Bounded, or a long run of digits would be divided between the two halves in every way. */
  private static final Pattern CODE =
      Pattern.compile("[.:]? ((?=[A-Z]{0,3}\\d)[A-Z\\d]{2,20}[ -]?\\d{3,20}[A-Z]?)(?!\\w)");

  /** How many characters before a fact may tell whose it is. */
  private static final int NEARBY = 300;

  private static final List<String> OTHER_NUMBERS =
      List.of("phone", "fax", "case", "claim", "reference", "account");

  /** In lower case: what makes the next number a company's, wherever it stands before that. */
  private static final List<String> OF_A_COMPANY =
      Stream.of("director", "secretary", "officer", "shares")
          .flatMap(word -> Stream.of(word + " of ", word + " in "))
          .toList();

  /** The same directly before the number, and before a word such as "number". */
  private static final List<String> LABELS_OF_COMPANY =
      List.of("company n", "registration n", "registered n");

  private static final Pattern REST_OF_LABEL = Pattern.compile("\\w+\\W*$");

  private static final Map<String, String> OTHERS = WordList.labelled("others.txt");

  /** A name after one of these is that of a place or an employer. */
  private static final Set<String> PREPOSITIONS = Set.of("of", "in", "at", "from", "for");

  private ContextFactExtractor() {}

  /** As {@link DateParser#digits}, or null. */
  static String birthDate(String text, ParsedName name) {
    for (Matcher date : after(BIRTH_CUES, DATE, text)) {
      if (!namesOtherParty(before(date, text), name, true)) {
        return DateParser.digits(date.group(1));
      }
    }
    return null;
  }

  /** As written, or null. */
  static String identifier(String text, ParsedName name, boolean person) {
    for (Matcher code : after(IDENTIFIER_CUES, CODE, text)) {
      String before = before(code, text);
      if (code.group(1).length() >= 6
          && !(person && isOfACompany(before))
          && !namesOtherParty(before, name, person)) {
        return code.group(1);
      }
    }
    return null;
  }

  /** Whether the number after this text is a company's. */
  private static boolean isOfACompany(String before) {
    String text = WordNormalizer.withAsciiInLowerCase(before);
    for (String phrase : OF_A_COMPANY) {
      if (text.contains(phrase)) {
        return true;
      }
    }
    for (String label : LABELS_OF_COMPANY) {
      for (int at = text.indexOf(label); at >= 0; at = text.indexOf(label, at + 1)) {
        if (REST_OF_LABEL.matcher(text).region(at + label.length(), text.length()).lookingAt()) {
          return true;
        }
      }
    }
    return CompanyNameParser.companiesIn(before) > 0;
  }

  /** False if {@link #identifier} finds none, whatever the name. */
  static boolean mayStateIdentifier(String text) {
    return !after(IDENTIFIER_CUES, CODE, text).isEmpty();
  }

  private static String before(Matcher fact, String text) {
    return text.substring(Math.max(0, fact.start(1) - NEARBY), fact.start(1));
  }

  /** Whether the last one that a text names is not the bearer of this name. Reads it backwards. */
  private static boolean namesOtherParty(String text, ParsedName name, boolean person) {
    String[] words = text.split(" ");
    for (int end = words.length; end > 0; ) {
      int start = startOfName(words, end);
      if (start < end) {
        String phrase = String.join(" ", List.of(words).subList(start, end));
        ParsedName named = person ? ParsedName.ofPerson(phrase) : ParsedName.ofCompany(phrase);
        if (name.words().containsAll(named.words())) {
          // A part of the name may be a relative's too, so only the whole ends the search.
          if (named.words().size() == name.words().size()) {
            return false;
          }
        } else if (person ? isPerson(words, start, end) : named.qualifier() != null) {
          return true;
        }
      } else if ((person ? "person" : "company")
          .equals(OTHERS.get(WordNormalizer.joined(words[--start])))) {
        return true;
      }
      end = start;
    }
    return false;
  }

  /** Where the words with capitals begin that end here. A comma or a bracket parts two names. */
  private static int startOfName(String[] words, int end) {
    int start = end;
    while (start > 0
        && isCapitalized(words[start - 1])
        && (start == end || !(words[start - 1].endsWith(",") || words[start].startsWith("(")))) {
      start--;
    }
    return start;
  }

  private static boolean isCapitalized(String word) {
    return !word.isEmpty() && (Transliteration.isUpperCase(word.charAt(0)) || word.equals("&"));
  }

  private static boolean isPerson(String[] words, int start, int end) {
    return end - start > 1
        && !WordNormalizer.hasDigit(words[end - 1])
        && (start == 0
            || !(PREPOSITIONS.contains(words[start - 1])
                || WordNormalizer.hasDigit(words[start - 1])));
  }

  /** Looks for the cues first, which is much faster than trying a pattern at every place. */
  private static List<Matcher> after(List<String> cues, Pattern pattern, String text) {
    List<Matcher> found = new ArrayList<>(0);
    for (String cue : cues) {
      int at = text.indexOf(cue);
      if (at >= 0 && beginsPhrase(text, at)) {
        Matcher matcher = pattern.matcher(text).region(at + cue.length(), text.length());
        if (matcher.lookingAt()) {
          found.add(matcher);
        }
      }
    }
    return found;
  }

  /** Neither "stubborn" nor "telephone number". */
  private static boolean beginsPhrase(String text, int at) {
    for (String word : OTHER_NUMBERS) {
      if (text.regionMatches(true, at - 1 - word.length(), word, 0, word.length())) {
        return false;
      }
    }
    return at == 0 || " (,.;".indexOf(text.charAt(at - 1)) >= 0;
  }
}
