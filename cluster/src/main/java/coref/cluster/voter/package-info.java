/**
 * The process of a ZooKeeper server, which we call a voter. While it leads, its {@link Steward}
 * replaces voters that are lost.
 */
package coref.cluster.voter;
