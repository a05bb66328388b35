package coref.model.features;

import coref.model.text.EditDistance;
import coref.model.text.Transliteration;
import coref.model.text.WordList;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds the legal forms among the words of a company's name. */
final class LegalForms {
  /** Stands for "company" in any language: no part of the name, and no particular form. */
  static final String ANY = "co";

  static final Map<String, String> FORMS = WordList.synonyms("legal-forms.txt");

  private static final Map<String, Set<String>> PLACES =
      WordList.lines("legal-form-places.txt").stream()
          .collect(
              Collectors.toMap(
                  line -> line.get(0), line -> Set.copyOf(line.subList(1, line.size()))));
  private static final List<List<String>> PAIRS = WordList.lines("legal-form-pairs.txt");
  private static final List<String> USUAL_FORMS =
      List.of("ltd", "limited", "gmbh", "incorporated", "corporation", "company");
  private static final Map<String, List<List<String>>> PHRASES =
      FORMS.keySet().stream()
          .filter(form -> form.contains("_"))
          .sorted(Comparator.reverseOrder()) // A phrase comes before its own beginning.
          .map(form -> List.of(form.split("_")))
          .collect(Collectors.groupingBy(phrase -> phrase.get(0)));

  /** Between two letters that are not of one abbreviation: "A, L.P." and "A L.P.". */
  private static final Pattern BREAK =
      Pattern.compile("(?=[,()\\s])(?:, |[()]|(?<![.\\s])\\s+(?=[^\\s./][./] ?[^\\s./]))");

  /** Japan's and Korea's short forms, such as (株) and (주). */
  private static final Pattern BRACKETED = Pattern.compile("\\(([株有同주유])\\)");

  private static final Map<String, String> IN_BRACKETS =
      Map.of("株", "株式会社", "有", "有限会社", "同", "合同会社", "주", "주식회사", "유", "유한회사");

  /**
   * A word of a name, or several that count as one.
   *
   * @param word of a phrase, its usual abbreviation
   */
  record Term(String word, Kind kind) {}

  enum Kind {
    WORD,
    /** Single letters in a row, joined. */
    LETTERS,
    /** A legal form of several words. */
    PHRASE
  }

  private LegalForms() {}

  /** The terms of a text's first words. */
  static List<Term> terms(String written, int limit) {
    String text = written;
    if (!Transliteration.isLatin(text)
        && (SyllabicNames.hasSyllables(text) || hasEnclosedForm(text))) {
      text =
          BRACKETED
              .matcher(Transliteration.normalize(text))
              .replaceAll(found -> " " + IN_BRACKETS.get(found.group(1)) + " ");
    }
    List<String> plain = WordNormalizer.of(text, limit);
    List<Term> words = joinLetters(plain, text);
    if (words.size() != plain.size()) {
      words.clear();
      for (String part : BREAK.split(text, limit)) {
        words.addAll(joinLetters(WordNormalizer.of(part, limit), text));
      }
      words = words.subList(0, Math.min(limit, words.size()));
    }
    for (int i = 0; i < words.size(); i++) {
      List<String> phrase = phraseAt(words, i);
      if (phrase != null) {
        words.set(i, new Term(FORMS.get(String.join("_", phrase)), Kind.PHRASE));
        words.subList(i + 1, i + phrase.size()).clear();
      }
    }
    return words;
  }

  /** Whether it has a character such as ㈱. */
  private static boolean hasEnclosedForm(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) >= '㈀' && text.charAt(i) <= '㊰') {
        return true;
      }
    }
    return false;
  }

  /** For each term the legal form that it is, or null. */
  static String[] find(List<Term> terms) {
    String[] forms = new String[terms.size()];
    int last = forms.length - 1;
    String later = null;
    for (int i = last; i >= 0; i--) {
      Term term = terms.get(i);
      String word = i > 0 && i == last ? withoutTypo(term.word) : term.word;
      String form = FORMS.get(word);
      if (form != null) {
        boolean mayStandHere =
            i == 0 ? mayBegin(term, later) : i == last ? !isIn("front", word) : isForm(word);
        forms[i] = mayStandHere || term.kind == Kind.PHRASE || form.equals(ANY) ? form : null;
        later = later == null ? forms[i] : later;
      }
    }
    for (int p = 0; last > 1 && forms[last] != null && p < PAIRS.size(); p++) {
      List<String> pair = PAIRS.get(p);
      if (pair.get(1).equals(terms.get(0).word) && pair.get(2).equals(forms[last])) {
        forms[0] = forms[last] = pair.get(0);
      }
    }
    return forms;
  }

  /** "OOO Vostok" and "SAS Vostok" begin with a form, and "SAS Institute Inc" with a name. */
  private static boolean mayBegin(Term term, String laterForm) {
    boolean initials = term.kind == Kind.LETTERS && isIn("initials", term.word);
    return isIn("first", term.word) || (laterForm == null && !initials && isIn("alone", term.word));
  }

  /** Whether it is a particular legal form wherever it stands after the first word. */
  static boolean isForm(String word) {
    return !FORMS.getOrDefault(word, ANY).equals(ANY)
        && !isIn("last", word)
        && !isIn("front", word);
  }

  private static boolean isIn(String place, String word) {
    return PLACES.get(place).contains(word);
  }

  /** The legal form of several words that begins here, or null. An export may cut its end off. */
  private static List<String> phraseAt(List<Term> words, int at) {
    List<List<String>> phrases = at + 1 < words.size() ? PHRASES.get(words.get(at).word) : null;
    for (int p = 0; phrases != null && p < phrases.size(); p++) {
      List<String> phrase = phrases.get(p);
      boolean matches = at + phrase.size() <= words.size();
      for (int i = 1; matches && i < phrase.size(); i++) {
        String word = words.get(at + i).word;
        boolean mayBeCut = at + i == words.size() - 1 && word.length() > 2;
        matches = mayBeCut ? phrase.get(i).startsWith(word) : phrase.get(i).equals(word);
      }
      if (matches) {
        return phrase;
      }
    }
    return null;
  }

  /** A last word that is one typo from a usual legal form is that form. */
  private static String withoutTypo(String word) {
    if (word.length() >= 3 && !FORMS.containsKey(word)) {
      for (String form : USUAL_FORMS) {
        if (EditDistance.between(word, form, 1) == 1) {
          return form;
        }
      }
    }
    return word;
  }

  /** "N. V." is "NV", "D.S.M. N.V." is "DSM NV", and "FUND A L P" is "FUND A LP". */
  private static List<Term> joinLetters(List<String> words, String text) {
    List<Term> joined = new ArrayList<>(words.size());
    for (int from = 0, to; from < words.size(); from = to) {
      to = from + 1;
      while (to < words.size() && isLetter(words.get(from)) && isLetter(words.get(to))) {
        to++;
      }
      if (to == from + 1) {
        joined.add(new Term(words.get(from), Kind.WORD));
        continue;
      }
      String letters = String.join("", words.subList(from, to));
      // With dots, few letters are one abbreviation, such as "U.S.A.".
      boolean mayBeShort = from > 0 && text.indexOf('.') < 0 && !letters.equals("usa");
      int form = to < words.size() ? 0 : startOfForm(letters, mayBeShort ? 1 : 3);
      if (form > 0) {
        joined.add(new Term(letters.substring(0, form), form > 1 ? Kind.LETTERS : Kind.WORD));
      }
      joined.add(new Term(letters.substring(form), Kind.LETTERS));
    }
    return joined;
  }

  /** Where a legal form begins that ends these letters, after at least so many. Or else 0. */
  private static int startOfForm(String letters, int least) {
    for (int at = Math.max(least, letters.length() - 4); at < letters.length() - 1; at++) {
      if (!FORMS.containsKey(letters) && isForm(letters.substring(at))) {
        return at;
      }
    }
    return 0;
  }

  private static boolean isLetter(String word) {
    return word.length() == 1 && !WordNormalizer.hasDigit(word);
  }
}
