/**
 * Collects from the shards what a model is fitted on: a bounded sample, and counts of words and
 * values. {@link ModelFitter} fits the model with the sampler as its search, and {@link RefitTrial}
 * says whether the new one is worth using.
 */
package coref.inference.stages.fitting;
