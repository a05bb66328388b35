/**
 * The client's side of ZooKeeper: sessions, logins and the list of voters. Each node keeps a {@link
 * NodeRegistration} there, and all see the result through a {@link MembershipCache}.
 */
package coref.coordination.zookeeper;
