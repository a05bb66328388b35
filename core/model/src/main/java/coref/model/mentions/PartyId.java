package coref.model.mentions;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedSet;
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

  /** The number under which admission notes that revision. No party has it. */
  public static final int EMPTY_LIST = 0;

  /** The number under which a {@link #note} is stored. No party has it. */
  public static final int GAP_NOTE = -1;

  /**
   * Admission takes so many unused numbers in a row for a filing's end, unless a note says more.
   */
  public static final int UNUSED_IN_A_ROW = 6;

  /** Admission asks every filing for the numbers up to this one. */
  public static final int ALWAYS_ASKED = 9;

  /** A line has no room for more parties. */
  public static final int MAX_NUMBER = 99_999;

  private static final int MAX_DIGITS = Integer.toString(MAX_NUMBER).length();

  /** Added to the number in a note, so that it withdraws no mention that has the note's id. */
  private static final long NOTE_OFFSET = -(1L << 62);

  private static final String NOTE_SUFFIX = "###";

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
   * Empty unless the mention brings a number of its own that admission may not ask for, and so
   * needs a {@link #note}. Nearly every id is ruled out by its last characters.
   */
  public static Optional<PartyId> ofHighNumber(Mention mention) {
    String id = mention.id();
    int digits = id.length() - 1 - id.lastIndexOf('#');
    return digits > 1
            && digits <= MAX_DIGITS
            && !mention.name().isEmpty()
            && ofUnnumbered(mention).isEmpty()
        ? parse(id)
        : Optional.empty();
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

  public String format() {
    // Senders who count from zero have DOC#0 as an id of their own.
    return filing + (number == GAP_NOTE ? NOTE_SUFFIX : number == EMPTY_LIST ? "##" : "#" + number);
  }

  /**
   * Has admission ask the filing for all numbers up to this one. It is a withdrawal whose first
   * kept revision holds the number, so the highest of several notes stays.
   */
  public Mention note() {
    String id = new PartyId(filing, GAP_NOTE).format();
    return Mention.withdrawal(id, NOTE_OFFSET + number - 1, Mention.LAST_TICKET);
  }

  /** The id under which it is stored, if the withdrawal is a {@link #note}. */
  public static Optional<PartyId> ofNote(Mention withdrawal) {
    String id = withdrawal.id();
    return id.endsWith(NOTE_SUFFIX) && withdrawal.ticket() == Mention.LAST_TICKET
        ? Optional.of(new PartyId(id.substring(0, id.length() - NOTE_SUFFIX.length()), GAP_NOTE))
        : Optional.empty();
  }

  /** The number of the {@link #note} that has left this first kept revision. */
  public static long notedNumber(long firstKept) {
    return Math.min(Math.floorMod(firstKept, -NOTE_OFFSET), MAX_NUMBER);
  }

  /** Parties with ids of their own leave gaps among a filing's numbers. A long one needs a note. */
  public static Optional<Mention> noteOfGap(String filing, SortedSet<Integer> inUse) {
    int last = 0;
    for (int number : inUse) {
      if (number - last > UNUSED_IN_A_ROW && inUse.last() > ALWAYS_ASKED) {
        return Optional.of(new PartyId(filing, inUse.last()).note());
      }
      last = number;
    }
    return Optional.empty();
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
