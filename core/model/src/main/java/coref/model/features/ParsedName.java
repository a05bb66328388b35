package coref.model.features;

import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;
import coref.model.text.ExportArtifacts;
import coref.model.text.MissingValues;
import coref.model.text.Transliteration;
import coref.model.text.WordList;
import coref.model.text.WordNormalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A name, read into words.
 *
 * @param words at least one; of a person, the family name last as far as the spelling shows
 * @param qualifier a person's generation or a company's legal form, or null
 * @param gender what a title tells, or null
 * @param characters for each word its {@link SyllabicNames#characters}; empty if it has none
 */
public record ParsedName(
    List<String> words, String qualifier, String gender, NameForm shape, List<Integer> characters) {
  public ParsedName(List<String> words, String qualifier, String gender, NameForm shape) {
    this(words, qualifier, gender, shape, List.of());
  }

  /** How exact a name claims to be. */
  public enum NameForm {
    /** It has no legal form, and may be cut short. Also that of most persons' names. */
    PLAIN,
    /**
     * It begins or ends with its legal form, so that nothing is left out. Of a person: it says
     * whose child they are, so that its first word is surely the given name.
     */
    COMPLETE,
    /** It goes on after its legal form, with a town or a division. */
    CONTINUED,
    /** It lists a unit, an institution and a place, and each writer adds and drops some. */
    DESCRIPTIVE
  }

  /** More words than this are ignored. */
  public static final int MAX_WORDS = 24;

  /** Fewer words are a name, perhaps with its town after it. */
  private static final int MIN_DESCRIPTION = 5;

  /** Up to four words in capitals, the last no mere initials, before one that is not. */
  private static final Pattern CAPITALS_FIRST =
      Pattern.compile("(?:[^a-z .]{2,} ){0,3}[^a-z .]{3,} (?=[^a-z ][a-z])");

  /** The first of the two words that "Abdelaziz" is read as. */
  public static final String ABD_WORD = "abd";

  /** The article after "abd" ends in l, or doubles the next letter. Abdullah stays one word. */
  private static final Pattern ABD =
      Pattern.compile("abd[aeiou]{1,2}(?:l(?!l?ah?$|lh$)|([rsz])(?=\\1|$))([a-z]{3,})?");

  private static final Map<String, String> TITLES = WordList.labelled("titles.txt");
  private static final Map<String, String> PARTICLES = WordList.labelled("particles.txt");
  private static final Map<String, String> GENERATIONS = WordList.synonyms("generations.txt");
  private static final Map<String, String> LATE_GENERATIONS =
      WordList.synonyms("generations-after-a-name.txt");
  private static final List<Map.Entry<String, String>> GENERATION_ENDINGS =
      WordList.labelled("generation-endings.txt").entrySet().stream()
          .map(it -> Map.entry(" " + it.getKey().replace('_', ' '), " " + it.getValue()))
          .toList();
  private static final Set<String> CHILD_OF = Set.of("bin", "ibn", "bint", "binti", "binte");

  /** The words that may be something else than a part of a person's name. */
  private static final Set<String> LISTED =
      Stream.of(
              TITLES.keySet(),
              PARTICLES.keySet(),
              GENERATIONS.keySet(),
              LATE_GENERATIONS.keySet(),
              CHILD_OF,
              PostNominals.QUALIFICATIONS)
          .flatMap(Set::stream)
          .collect(Collectors.toSet());

  /** Nearly every name is told from those by its first letter or two. */
  private static final Set<String> BEGINNINGS_OF_NO_NAMES =
      MissingValues.WORDS.stream()
          .flatMap(
              name ->
                  IntStream.rangeClosed(1, name.length()).mapToObj(end -> name.substring(0, end)))
          .collect(Collectors.toSet());

  public static final ParsedName MISSING = new ParsedName(List.of("0"), null, null, NameForm.PLAIN);

  public static ParsedName of(Mention mention) {
    String whole = ExportArtifacts.cleanName(mention.name(), mention.type() == Mention.Type.PERSON);
    String text = ThirdParties.cut(whole, mention.type());
    if (isMissing(text)) {
      return MISSING;
    }
    String main = DeclaredNames.main(text, mention.type());
    return mention.type() == Mention.Type.PERSON ? ofPerson(main) : ofCompany(main);
  }

  /** Whether it stands for no name at all, as "-" and "N/A" do. */
  public boolean isMissing() {
    return words.size() == 1 && words.get(0).equals(MISSING.words.get(0));
  }

  private static boolean isMissing(String text) {
    if (!MissingValues.mayBeMissing(text)) {
      return false;
    }
    StringBuilder letters = new StringBuilder();
    for (int i = 0, c; i < text.length(); i += Character.charCount(c)) {
      c = text.codePointAt(i);
      if (Character.isLetterOrDigit(c)
          && !BEGINNINGS_OF_NO_NAMES.contains(
              letters.appendCodePoint(Character.toLowerCase(c)).toString())) {
        return false;
      }
    }
    return MissingValues.WORDS.contains(letters.toString());
  }

  /** Of its words, in any order. */
  public long hash() {
    long hash = 0;
    for (String word : words) {
      hash += Hashes.of(word);
    }
    return hash;
  }

  /** The word that relatives, or the companies of a group, have in common. */
  public String surname(boolean person) {
    return words.get(person ? words.size() - 1 : 0);
  }

  /** Whether it is one word without a legal form, as "Baker" and "Bank" are. */
  public boolean isOneBareWord() {
    return words.size() == 1 && qualifier == null;
  }

  /** Whether a company's name is long and has no legal form. */
  public boolean mayBeDescriptive() {
    return qualifier == null && words.size() >= MIN_DESCRIPTION;
  }

  static ParsedName ofPerson(String written) {
    String text = withUsualWords(PostNominals.strip(written));
    List<String> syllabic = SyllabicNames.givenFirst(text);
    if (syllabic != null) {
      return new ParsedName(
          syllabic, null, null, NameForm.PLAIN, SyllabicNames.characters(syllabic, text));
    }
    List<String> all = givenFirst(text);
    List<String> words = new ArrayList<>(all.size());
    String generation = null;
    String gender = null;
    NameForm shape = NameForm.PLAIN;
    for (int i = 0; i < all.size(); i++) {
      String word = all.get(i);
      if (!LISTED.contains(word)) {
        addSplittingAbd(word, 2 * all.size() <= MAX_WORDS, words);
        continue;
      }
      boolean last = i == all.size() - 1;
      // Omar is "mr" once it is spelled from the Arabic script.
      String title = Transliteration.isArabic(text) ? null : TITLES.get(word);
      title =
          last && words.size() > 1 && PostNominals.QUALIFICATIONS.contains(word) ? "none" : title;
      // Lord and Le are family names too, and Ben is a given name.
      if (title != null && !(last && words.size() < 2)) {
        gender = title.equals("none") ? gender : title;
      } else if ((i > 0 || text.indexOf(',') >= 0) && GENERATIONS.containsKey(word)) {
        generation = GENERATIONS.get(word);
      } else if (last && words.size() > 1 && LATE_GENERATIONS.containsKey(word)) {
        generation = LATE_GENERATIONS.get(word);
      } else if (!last && !words.isEmpty() && CHILD_OF.contains(word)) {
        shape = NameForm.COMPLETE;
      } else if (last || words.isEmpty() || !PARTICLES.containsKey(word)) {
        addSplittingAbd(word, 2 * all.size() <= MAX_WORDS, words);
      }
    }
    return new ParsedName(orElse(words, text), generation, gender, shape);
  }

  /** Writes out what only its place, or its dot, tells from a name or a generation. */
  private static String withUsualWords(String text) {
    if (text.startsWith("Sr. ") && text.indexOf(',') < 0) {
      return text.substring("Sr. ".length());
    }
    for (int i = 0; i < GENERATION_ENDINGS.size(); i++) {
      Map.Entry<String, String> ending = GENERATION_ENDINGS.get(i);
      if (text.endsWith(ending.getKey())) {
        return text.substring(0, text.length() - ending.getKey().length()) + ending.getValue();
      }
    }
    return text;
  }

  /** Abdurrahman, Abdel Rahman and Abd al-Rahman all become "abd rahman". */
  private static void addSplittingAbd(String word, boolean room, List<String> words) {
    Matcher abd = room && word.startsWith("abd") ? ABD.matcher(word) : null;
    if (abd == null || !abd.matches()) {
      words.add(word);
      return;
    }
    words.add(ABD_WORD);
    if (abd.group(2) != null) {
      words.add(abd.group(2));
    }
  }

  private static List<String> givenFirst(String text) {
    int comma = text.indexOf(',');
    // "Smith, John" is turned round; "John Smith, 2nd Earl of Kent" is not.
    List<String> turned = comma < 0 ? null : WordNormalizer.of(text.substring(comma + 1), 5);
    if (turned != null && turned.size() < 5 && !WordNormalizer.hasDigit(text)) {
      turned.addAll(WordNormalizer.of(text.substring(0, comma), MAX_WORDS - turned.size()));
      return turned;
    }
    List<String> words = WordNormalizer.of(text, MAX_WORDS);
    if (words.size() == 3 && SyllabicNames.isRomanizedFamilyFirst(text, words.get(0))) {
      Collections.rotate(words, -1);
      return words;
    }
    // So are "SMITH John", "GARCIA LOPEZ Ana" and "Smith J.".
    if (words.size() > 1 && words.get(0).length() > 1 && !TITLES.containsKey(words.get(0))) {
      int family = inCapitals(text);
      boolean initialLast = words.get(words.size() - 1).length() == 1;
      Collections.rotate(words, family > 0 ? -family : initialLast ? -1 : 0);
    }
    return words;
  }

  /** How many words at the start are marked as the family name by capitals. */
  private static int inCapitals(String text) {
    if (text.length() < 2 || Transliteration.isLowerCase(text.charAt(1)) || !hasSmallLetter(text)) {
      return 0;
    }
    Matcher capitals = CAPITALS_FIRST.matcher(text);
    return capitals.lookingAt() ? WordNormalizer.of(capitals.group(), MAX_WORDS).size() : 0;
  }

  private static boolean hasSmallLetter(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) >= 'a' && text.charAt(i) <= 'z') {
        return true;
      }
    }
    return false;
  }

  public static ParsedName ofCompany(String text) {
    return CompanyNameParser.parse(text);
  }

  /** A name with no usable word is still equal to itself. */
  static List<String> orElse(List<String> words, String text) {
    return words.isEmpty() ? List.of(Long.toHexString(Hashes.of(text))) : words;
  }
}
