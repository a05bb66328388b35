/**
 * One worker's search over the partitions of the entities that it owns. {@link Sampler} places new
 * mentions greedily, samples moves at falling temperatures, and ends with greedy moves until none
 * gains.
 */
package coref.inference.sampler;
