/**
 * The blocking index, which lists the entities that have each blocking key. Entities keep it up to
 * date through {@link BlockingKeyUpdates}, and those that share a key become each other's {@link
 * Candidate}.
 */
package coref.inference.blocking;
