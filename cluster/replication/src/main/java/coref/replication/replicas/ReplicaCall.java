package coref.replication.replicas;

/**
 * The methods of {@link ReplicaPeer} on the wire. A request is the method's place in this list, the
 * cluster's hash, and the arguments.
 */
enum ReplicaCall {
  WRITE,
  LINK,
  READ,
  RELAY,
  HOLDING,
  INSPECT,
  VOUCH,
  FOLLOW,
  LIST_AFTER,
  DISCARD,
  SUMMARY,
  VERIFIED
}
