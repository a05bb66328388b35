/**
 * The write-ahead log, in which acknowledged mentions wait for an epoch. Each epoch resolves a
 * {@link Cut}, which is a prefix of the {@link IngestLog}.
 */
package coref.store.log;
