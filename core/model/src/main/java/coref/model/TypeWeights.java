package coref.model;

import coref.model.factors.CostsBySource;
import coref.model.factors.Weights;
import coref.model.mentions.Mention;
import coref.model.tuning.Calibration;
import coref.model.tuning.Tuning;
import java.util.List;

/**
 * The weights of all sources of one type of mention.
 *
 * @param costs by single-valued field
 * @param joinCost what the {@link Tuning} has an entity pay for each of its mentions but the first
 */
record TypeWeights(
    List<Weights> bySource, List<CostsBySource> costs, Calibration calibration, long joinCost) {
  TypeWeights(List<Weights> bySource) {
    this(bySource, CostsBySource.of(bySource), Calibration.WITHOUT_ANSWERS, 0);
  }

  TypeWeights with(Tuning tuning, Mention.Type type) {
    Calibration own = tuning.of(type);
    return new TypeWeights(bySource, costs, own, tuning.strictness() + own.offset());
  }
}
