/**
 * What the stages store: every table ({@link InferenceTables}, {@link IndexTables}), and the rows
 * that several stages share. {@link ShardLookup} reads one shard's rows.
 */
package coref.inference.schema;
