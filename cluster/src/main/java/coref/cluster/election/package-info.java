/**
 * Elects the one process that is the distributor. Every {@link Candidate} waits its turn in
 * ZooKeeper, and the winner runs the {@link coref.distributor.EpochLoop} for its {@link Term}.
 */
package coref.cluster.election;
