/**
 * The distributor, which publishes one snapshot after another. {@link EpochLoop} is its main loop:
 * it cuts the ingest log, has {@link EpochBuilder} resolve the new mentions, update the query index
 * and write segments, and publishes the result by one compare-and-set. The search inside an epoch
 * is {@link coref.inference.EpochResolver}; a cluster elects the one process that runs this loop.
 */
package coref.distributor;
