/**
 * The search that runs while no mentions wait. {@link IdleSearch} compares all entities that share
 * a blocking key, where an ordinary epoch can afford only a few, and resamples entities to find
 * splits.
 */
package coref.inference.stages.idle;
