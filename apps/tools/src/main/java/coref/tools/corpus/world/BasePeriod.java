package coref.tools.corpus.world;

import java.time.LocalDate;

/** The twenty years that a base covers. Dates are days since 1970. */
public final class BasePeriod {
  public static final int FIRST_DAY = (int) LocalDate.of(2007, 1, 1).toEpochDay();
  public static final int LAST_DAY = (int) LocalDate.of(2026, 12, 31).toEpochDay();

  private BasePeriod() {}

  /** Whether something that happens to this share of all, on some day, has happened by the date. */
  static boolean happened(SeededRandom random, double share, int date) {
    return random.chance(share) && random.nextBetween(FIRST_DAY, LAST_DAY) <= date;
  }
}
