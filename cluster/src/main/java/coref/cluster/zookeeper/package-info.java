/**
 * The client's side of ZooKeeper: sessions, logins and the list of voters. Each node keeps a {@link
 * Registration} there, and all see the result through a {@link Membership}.
 */
package coref.cluster.zookeeper;
