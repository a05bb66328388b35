/**
 * Collects from the shards what a model is fitted on: a bounded sample, and counts of words and
 * values. {@link Fitting} fits the model with the sampler as its search, and {@link Trial} says
 * whether the new one is worth using.
 */
package coref.inference.stages.fitting;
