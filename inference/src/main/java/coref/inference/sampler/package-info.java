/**
 * Metropolis-Hastings over the partitions of what one worker owns. Start at {@link
 * coref.inference.sampler.Sampler}.
 */
package coref.inference.sampler;
