/**
 * Reads the log of changed mentions across the shards: net changes, watched entities, and the past.
 */
package coref.query.changes;
