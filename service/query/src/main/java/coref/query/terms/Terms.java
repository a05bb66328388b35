package coref.query.terms;

import coref.dataflow.codec.Hashes;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * The kinds of term, which its two lowest bits tell apart.
 *
 * <pre>
 * searchable = hash(53) sound(1) 1
 * plain      = hash(45) 00
 * date       = key(31) year(9) month(4) day(5) folded(1) 10
 * </pre>
 *
 * <p>A searchable term is sought among all values of the corpus, and a plain one only among those
 * of one list's entities. So a chance match is as rare for either. A date is held exactly.
 *
 * <p>A mention with a date also has the terms of its month and its year. Rows and messages hold
 * <i>entries</i>: a term, or one <i>folded</i> date that stands for those two or three terms.
 */
public final class Terms {
  /** No term is this one. */
  public static final long NONE = 0;

  /** Set in the term for a lookup form's sound, which is otherwise equal to the form's own. */
  public static final long BY_SOUND = 2;

  static final int SEARCHABLE_BITS = 55;
  static final int PLAIN_BITS = 47;
  static final int KEY_SHIFT = 21;

  private static final long KIND = 3;
  private static final long DATE = 2;
  private static final long FOLDED = 4;
  private static final int DAY_SHIFT = 3;
  private static final int MONTH_SHIFT = 8;
  private static final int YEAR_SHIFT = 12;
  private static final long DAY = 31L << DAY_SHIFT;
  private static final long MONTH = 15L << MONTH_SHIFT;
  private static final int FIRST_YEAR = 1700;
  private static final int YEARS = 1 << (KEY_SHIFT - YEAR_SHIFT);

  private Terms() {}

  public static long searchable(long keyHash, String form) {
    return (Hashes.of(keyHash, Hashes.of(form)) >>> (Long.SIZE - SEARCHABLE_BITS) & ~KIND) | 1;
  }

  /** A date if the form reads as yyyy, yyyymm or yyyymmdd, whatever it means. Otherwise plain. */
  public static long of(long keyHash, String form) {
    long date = dateBits(form);
    return date == NONE ? plain(keyHash, form) : (long) keyOf(keyHash) << KEY_SHIFT | date;
  }

  public static long plain(long salt, String text) {
    return Hashes.of(salt, Hashes.of(text)) >>> (Long.SIZE - PLAIN_BITS) & ~KIND;
  }

  /** What a date has of its key's hash. */
  static int keyOf(long keyHash) {
    return (int) keyHash & Integer.MAX_VALUE;
  }

  private static long dateBits(String form) {
    int length = form.length();
    if (length != 4 && length != 6 && length != 8) {
      return NONE;
    }
    int digits = 0;
    for (int i = 0; i < 8; i++) {
      int digit = i < length ? form.charAt(i) - '0' : 0;
      if (digit < 0 || digit > 9) {
        return NONE;
      }
      digits = 10 * digits + digit;
    }
    long year = digits / 10_000 - FIRST_YEAR;
    long month = digits / 100 % 100;
    long day = digits % 100;
    boolean fits =
        year >= 0
            && year < YEARS
            && (length < 6 || (month >= 1 && month <= 12))
            && (length < 8 || (day >= 1 && day <= 31));
    return fits ? year << YEAR_SHIFT | month << MONTH_SHIFT | day << DAY_SHIFT | DATE : NONE;
  }

  public static boolean isSearchable(long entry) {
    return (entry & 1) == 1;
  }

  public static boolean isDate(long entry) {
    return (entry & KIND) == DATE;
  }

  /** The entries for a mention's terms, in which a year and a month come just before their day. */
  public static long[] fold(long[] terms) {
    long[] entries = new long[terms.length];
    int count = 0;
    for (long term : terms) {
      if (count > 0 && hasParent(term) && entries[count - 1] == entryOf(parentOf(term))) {
        entries[count - 1] = term | FOLDED;
      } else {
        entries[count++] = term;
      }
    }
    return count == entries.length ? entries : Arrays.copyOf(entries, count);
  }

  private static boolean hasParent(long term) {
    return isDate(term) && (term & MONTH) != 0;
  }

  /** The month of a day, or the year of a month. */
  private static long parentOf(long date) {
    return date & ((date & DAY) != 0 ? ~DAY : ~MONTH);
  }

  /** The entry for a date with all its parents. */
  private static long entryOf(long date) {
    return hasParent(date) ? date | FOLDED : date;
  }

  /** The most precise of the entry's terms. */
  public static long mainTerm(long entry) {
    return isDate(entry) ? entry & ~FOLDED : entry;
  }

  public static void forEachTerm(long entry, LongConsumer action) {
    long term = mainTerm(entry);
    action.accept(term);
    while (term != entry && hasParent(term)) {
      term = parentOf(term);
      action.accept(term);
    }
  }

  /** Whether the entry stands for this term, which has to be a date. */
  public static boolean coversDate(long entry, long date) {
    long free = (date & MONTH) == 0 ? MONTH | DAY : (date & DAY) == 0 ? DAY : 0;
    return entry == date || (entry & ~free) == (date | FOLDED);
  }
}
