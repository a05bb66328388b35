/** The process of a ZooKeeper voter, whose leader also replaces lost voters. */
package coref.cluster.voter;
