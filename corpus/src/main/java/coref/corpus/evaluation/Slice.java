package coref.corpus.evaluation;

import java.util.Locale;

/** Some of a generated corpus's mentions. An average over all of them hides what a day does. */
public enum Slice {
  OVERALL,
  /** The mentions that the day brought. */
  DAY,
  /** The old mentions of the entities that the day names. */
  TOUCHED,
  /** All mentions of the entities that the day's evidence joins or splits. */
  REVISED,
  /** The mentions of the many people who share the hot name. */
  HOT_NAME,
  /** The mentions of the giant entity. */
  GIANT;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  int bit() {
    return 1 << ordinal();
  }
}
