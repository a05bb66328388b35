/**
 * The requests that one shard can answer with a bounded number of reads. Each {@link ShardQuery}
 * holds both ends of its wire format; {@link ShardClient} sends it, and {@link ShardQueryHandler}
 * replies.
 */
package coref.query.shard;
