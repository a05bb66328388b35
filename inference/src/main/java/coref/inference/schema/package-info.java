/**
 * What the stages store and send: the {@link InferenceTables}, the {@link MessageChannels}, and the
 * rows that several stages share. {@link ShardLookup} reads one shard's rows.
 */
package coref.inference.schema;
