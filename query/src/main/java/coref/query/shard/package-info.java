/**
 * The requests that one shard can answer with a bounded number of reads. Each {@link ShardQuestion}
 * holds both ends of its wire format; {@link Asker} sends it, and {@link ShardAnswers} replies.
 */
package coref.query.shard;
