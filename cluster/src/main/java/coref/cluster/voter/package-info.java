/** A ZooKeeper voter that distrusts its own disk, and whose leader replaces lost voters. */
package coref.cluster.voter;
