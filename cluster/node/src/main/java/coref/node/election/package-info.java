/**
 * Elects the one process that is the distributor. Every {@link DistributorCandidate} waits its turn
 * in ZooKeeper, and the winner runs the {@link coref.distributor.EpochLoop} for its {@link
 * DistributorTerm}.
 */
package coref.node.election;
