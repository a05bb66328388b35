/**
 * Answers queries from one snapshot, on a gateway. {@link SnapshotReader} asks the few shards that
 * a query needs, and combines their replies. Only {@link MentionScorer}, which explains and
 * reconciles, needs the model.
 */
package coref.query;
