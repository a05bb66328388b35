/**
 * What a snapshot says of its log of changed mentions. The module {@code query} writes and reads
 * the log.
 */
package coref.store.changelog;
