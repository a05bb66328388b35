/**
 * What the stages store and send: every table ({@link InferenceTables}, {@link IndexTables}), all
 * {@link MessageChannels}, and the rows that several stages share. {@link ShardLookup} reads one
 * shard's rows.
 */
package coref.inference.schema;
