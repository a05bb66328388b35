package coref.query.index;

import coref.dataflow.codec.Hashes;
import coref.model.contacts.EmailAddresses;
import coref.model.contacts.StreetAddresses;
import coref.model.features.AttributeKeys;
import coref.model.features.AttributeValue;
import coref.model.text.MissingValues;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The query index's terms of a value that is plain ASCII, in one pass and without making a string.
 * They equal those that {@link AttributeValue} leads to. It declines any value of which it is not
 * sure.
 */
final class PlainValues {
  private static final ThreadLocal<PlainValues> OF_THREAD =
      ThreadLocal.withInitial(PlainValues::new);
  private static final int MAX_LENGTH = 500;
  private static final byte[] LOWER_CASE = new byte[128];
  private static final Plan[] PLANS = new Plan[1024];

  static {
    for (char c : "0123456789abcdefghijklmnopqrstuvwxyz".toCharArray()) {
      LOWER_CASE[c] = (byte) c;
      LOWER_CASE[Character.toUpperCase(c)] = (byte) c;
    }
  }

  private enum Kind {
    WORDS,
    WORDS_OR_DATE,
    DATE,
    IDENTIFIER,
    EMAIL,
    ADDRESS,
    ORG,
    DECLINED
  }

  /** All that a key decides. */
  private record Plan(String sent, long hash, Kind kind) {}

  /** In UTF-16, whose hash is that of the string. */
  private final byte[] letters = new byte[2 * MAX_LENGTH];

  private int length;
  private int digits;

  private long main;

  private PlainValues() {}

  /** The main term of the last value, or 0 if that was a list. */
  long main() {
    return main;
  }

  static PlainValues get() {
    return OF_THREAD.get();
  }

  private static Plan planOf(String sent) {
    int slot = sent.hashCode() & (PLANS.length - 1);
    Plan plan = PLANS[slot];
    if (plan == null || !plan.sent.equals(sent)) {
      String key = AttributeKeys.identity(sent);
      Kind kind =
          switch (key) {
            case "phone", "gender" -> Kind.DECLINED;
            case "email" -> Kind.EMAIL;
            case "address" -> Kind.ADDRESS;
            case "org" -> Kind.ORG;
            case "birth_date" -> Kind.DATE;
            default ->
                AttributeKeys.namesAnyIdentifier(key)
                    ? Kind.IDENTIFIER
                    : AttributeValue.isDateKey(key)
                        ? Kind.DATE
                        : AttributeKeys.isWellKnown(key) ? Kind.WORDS : Kind.WORDS_OR_DATE;
          };
      PLANS[slot] = plan = new Plan(sent, Hashes.of(key), kind);
    }
    return plan;
  }

  /** Returns false, and adds nothing, if the value has to be read in full. */
  boolean addTerms(String sent, String value, LongArrayList terms) {
    Plan plan = planOf(sent);
    if (plan.kind == Kind.DECLINED || value.length() > MAX_LENGTH || value.indexOf(']') >= 0) {
      return false;
    }
    int before = terms.size();
    for (int from = 0, to; from <= value.length(); from = to + 1) {
      to = scan(value, from);
      boolean whole = from == 0 && to == value.length();
      if (to < 0
          || length == 0
          || (!whole && plan.kind != Kind.WORDS)
          || !add(plan, value, terms)) {
        terms.size(before);
        return false;
      }
      main = whole ? main : 0;
    }
    return true;
  }

  /** Reads up to a semicolon. Returns where that is, or -1 at anything unusual. */
  private int scan(String text, int from) {
    length = 0;
    digits = 0;
    for (int i = from; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c < ' ' || c > 126 || (c == '&' && !text.startsWith(" ", i + 1))) {
        return -1;
      } else if (c == ';') {
        return i;
      }
      byte letter = LOWER_CASE[c];
      letters[2 * length] = letter;
      length += letter == 0 ? 0 : 1;
      digits += letter != 0 && letter <= '9' ? 1 : 0;
    }
    return text.length();
  }

  private boolean add(Plan plan, String value, LongArrayList terms) {
    if (plan.kind != Kind.WORDS && (value.charAt(0) == ' ' || value.endsWith(" "))) {
      return false;
    }
    switch (plan.kind) {
      case WORDS -> addMain(term(plan, length, false), terms);
      case WORDS_OR_DATE, DATE -> {
        if (isIsoDate(value)) {
          for (int end = 4; end <= length; end += 2) {
            addMain(term(plan, end, false), terms);
          }
        } else if (digits == 0 || (plan.kind != Kind.DATE && value.length() < 6)) {
          addMain(term(plan, length, false), terms);
        } else {
          return false;
        }
      }
      case IDENTIFIER -> {
        if (letters[0] == '0' || digits < 2 || value.contains(".0") || value.contains(",0")) {
          return false;
        }
        addMain(term(plan, length, true), terms);
      }
      case EMAIL -> {
        if (!EmailAddresses.isBare(value) || letters[0] == '0' || MissingValues.isMissing(value)) {
          return false;
        }
        addMain(term(plan, length, true), terms);
      }
      case ADDRESS -> {
        if (digits == length || MissingValues.isMissing(value)) {
          return false;
        }
        addMain(term(plan, Hashes.of(StreetAddresses.normalForm(value)), true), terms);
      }
      case ORG -> {
        long asWritten = term(plan, length, false);
        length = 0;
        for (String word : AttributeValue.organization(value).words()) {
          for (int i = 0; i < word.length() && length < MAX_LENGTH; i++) {
            letters[2 * length++] = (byte) word.charAt(i);
          }
        }
        if (length == MAX_LENGTH) {
          return false;
        }
        addMain(term(plan, length, false), terms);
        if (asWritten != main) {
          terms.add(asWritten);
        }
      }
      default -> throw new AssertionError();
    }
    return true;
  }

  private void addMain(long term, LongArrayList terms) {
    main = term;
    terms.add(term);
  }

  /** A month or a day that surely exists, from 1900 to 2029. */
  private boolean isIsoDate(String value) {
    boolean day = value.length() == 10 && length == 8 && value.charAt(7) == '-';
    if (digits != length
        || !(day || (value.length() == 7 && length == 6))
        || value.charAt(4) != '-') {
      return false;
    }
    int year = 100 * number(0) + number(2);
    int month = number(4);
    return year > 1900
        && year < 2030
        && month >= 1
        && month <= 12
        && (!day || (number(6) >= 1 && number(6) <= (month == 2 ? 28 : 30)));
  }

  private int number(int at) {
    return 10 * (letters[2 * at] - '0') + letters[2 * at + 2] - '0';
  }

  private long term(Plan plan, int count, boolean searchable) {
    return term(plan, Hashes.of(letters, 2 * count), searchable);
  }

  private static long term(Plan plan, long form, boolean searchable) {
    long term = Hashes.of(plan.hash, form) >>> 9;
    return searchable ? (term | 1) & ~2L : term & ~1L;
  }
}
