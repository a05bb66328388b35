/**
 * How changes reach the rows of entities and mentions on other shards. A worker sends {@link
 * EntityUpdates} after sampling, and a changed summary travels as a {@link SummaryRevision}. A
 * later stage applies them.
 */
package coref.inference.updates;
