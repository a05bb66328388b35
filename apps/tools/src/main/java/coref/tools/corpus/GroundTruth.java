package coref.tools.corpus;

/**
 * What the generator knows of a mention.
 *
 * @param number its place among all mentions, from 0: the base's come first, then each day's
 * @param day 0 for the base
 */
public record GroundTruth(long number, int day, long entity) {}
