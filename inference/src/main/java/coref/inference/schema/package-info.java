/**
 * What the stages store and send: the {@link Tables}, the {@link Channels}, and the rows that
 * several stages share. {@link Lookup} reads one shard's rows.
 */
package coref.inference.schema;
