package coref.model;

import coref.model.factors.CostsBySource;
import coref.model.factors.Weights;
import java.util.List;

/**
 * The weights of all sources of one type of mention.
 *
 * @param costs by single-valued field
 */
record TypeWeights(List<Weights> bySource, List<CostsBySource> costs) {
  TypeWeights(List<Weights> bySource) {
    this(bySource, CostsBySource.of(bySource));
  }
}
