/**
 * Lets many gateways share a few streams of the ingest log, so that small requests cost ZooKeeper
 * no more however many there are. Begin with {@link LogForwarder}.
 */
package coref.replication.log;
