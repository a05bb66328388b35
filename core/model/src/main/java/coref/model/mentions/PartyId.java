package coref.model.mentions;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The id {@code FILING#NUMBER} of a party that a one-line filing has given none. Until admission,
 * the number is the party's place in that line. Admission then gives it the number that the same
 * party has had in other revisions.
 *
 * @param filing with the name of its source, if it has one
 */
public record PartyId(String filing, int number) {
  /**
   * The further field that marks such a party until admission. It says how many the line has. That
   * is negative if any has a revision of its own, so that the line is no revision of the filing.
   * Otherwise it is in brackets if the line also writes an id of this form itself.
   */
  public static final String MARK = "_coref_parties";

  /** The {@link #MARK} of the stand-in that is sent if a revision has no such party. */
  static final String NO_PARTIES = "0";

  /** The number under which admission notes a revision that no party shows. */
  public static final int EMPTY_LIST = 0;

  /** Admission gives no higher one. A line has no room for more parties. */
  public static final int MAX_NUMBER = 99_999;

  private static final int MAX_DIGITS = Integer.toString(MAX_NUMBER).length();

  /** The endings of the ids that admission gives. Version 0.4.0 gave numbers of any length. */
  private static final Pattern GIVEN_ENDING =
      Pattern.compile("(#\\d{1,9}|##\\d{0,4}#)$|" + WithheldParties.ID.pattern());

  private static final Pattern MARKS = Pattern.compile("\\p{M}+");
  private static final Pattern SEPARATORS = Pattern.compile("[^\\p{L}\\p{N}]+");

  /** Empty if the id has another form. */
  public static Optional<PartyId> parse(String id) {
    int hash = id.lastIndexOf('#');
    String digits = id.substring(hash + 1);
    return hash > 0 && isNumber(digits)
        ? Optional.of(new PartyId(id.substring(0, hash), Integer.parseInt(digits)))
        : Optional.empty();
  }

  /**
   * The shortest id that a party of the same filing can have, if this is one that admission gives.
   * The limit on an id's length applies to that, so a filing has room for all of its numbers.
   */
  static String shortestOfItsFiling(String id) {
    return GIVEN_ENDING.matcher(id).replaceFirst("#1");
  }

  /** Empty unless the mention still has to get its number. */
  public static Optional<PartyId> ofUnnumbered(Mention mention) {
    String mark = withoutBrackets(mention.extra().get(MARK));
    return mark != null
            && (mark.equals(NO_PARTIES) || isNumber(mark.substring(mark.startsWith("-") ? 1 : 0)))
        ? parse(mention.id())
        : Optional.empty();
  }

  /** Whether it only tells admission that a revision has no such party. It is never stored. */
  public static boolean isEmptyList(Mention mention) {
    return NO_PARTIES.equals(mention.extra().get(MARK)) && parse(mention.id()).isPresent();
  }

  /** Whether the party's line has a numbered party that admission does not get with it. */
  public static boolean isBesideNumberedParty(Mention party) {
    return party.extra().get(MARK).startsWith("[");
  }

  /** The number in the {@link #MARK} of an unnumbered party, or 0 for a tombstone. */
  public static int markOf(Mention party) {
    return Integer.parseInt(withoutBrackets(party.extra().getOrDefault(MARK, NO_PARTIES)));
  }

  private static String withoutBrackets(String mark) {
    return mark != null && mark.startsWith("[") ? mark.substring(1, mark.length() - 1) : mark;
  }

  private static boolean isNumber(String text) {
    return !text.isEmpty()
        && text.length() <= MAX_DIGITS
        && text.charAt(0) != '0'
        && text.chars().allMatch(c -> c >= '0' && c <= '9');
  }

  /** A negative number is that of one of admission's notes. */
  public String format() {
    // Senders who count from zero have DOC#0 as an id of their own.
    return number > 0
        ? filing + "#" + number
        : filing + "##" + (number == EMPTY_LIST ? "" : number == -1 ? "#" : -number + "#");
  }

  /**
   * In place of the id of {@link #EMPTY_LIST} while a filing has no numbered party. No other id has
   * the filing's then, which has to leave with its last mention.
   */
  public static String anonymousNoteOf(String filing) {
    return "#" + UUID.nameUUIDFromBytes(filing.getBytes(UTF_8)) + "##";
  }

  /** The ids under which it may be stored. */
  public List<String> storedIds() {
    return number == EMPTY_LIST ? List.of(format(), anonymousNoteOf(filing)) : List.of(format());
  }

  /** The name without regard to case, accents, punctuation and the order of its words. */
  public static String plainName(String name) {
    return plainWords(name).stream().sorted().collect(Collectors.joining(" "));
  }

  /** The name's words in their order, without regard to case and accents. */
  public static List<String> plainWords(String name) {
    String letters = MARKS.matcher(Normalizer.normalize(name, Normalizer.Form.NFKD)).replaceAll("");
    return Arrays.stream(SEPARATORS.split(letters.toLowerCase(Locale.ROOT), -1))
        .filter(word -> !word.isEmpty())
        .toList();
  }
}
