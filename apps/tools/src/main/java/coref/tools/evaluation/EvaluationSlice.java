package coref.tools.evaluation;

import coref.tools.corpus.GroundTruth;
import coref.tools.corpus.SyntheticCorpus;
import java.util.Locale;

/** Some of a generated corpus's mentions. An average over all of them hides what a day does. */
public enum EvaluationSlice {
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

  /** The slices that can be told from the mention alone. */
  static int bitsOf(GroundTruth truth, boolean ofTheDay) {
    return OVERALL.bit()
        | (ofTheDay ? DAY.bit() : 0)
        | (SyntheticCorpus.hasHotName(truth.entity()) ? HOT_NAME.bit() : 0)
        | (SyntheticCorpus.isGiant(truth.entity()) ? GIANT.bit() : 0);
  }

  int bit() {
    return 1 << ordinal();
  }
}
