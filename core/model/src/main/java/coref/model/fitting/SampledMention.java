package coref.model.fitting;

import coref.model.features.Features;

/**
 * A mention of the sample.
 *
 * @param uniform it was drawn uniformly, so it shows how common its values are
 * @param inSurnameBlock the other mentions of its surname were drawn too, so it shows its entity's
 *     size
 */
public record SampledMention(Features features, boolean uniform, boolean inSurnameBlock) {}
