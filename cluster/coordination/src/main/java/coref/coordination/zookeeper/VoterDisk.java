package coref.coordination.zookeeper;

/**
 * What a voter tells {@link ThreeDisks}, once it has caught up with a leader.
 *
 * @param synced the last transaction that it has fsynced. Its disk then has every committed one
 *     before that
 * @param firstTerm the term in which its process first caught up. It has forgotten nothing since
 */
public record VoterDisk(long id, long synced, long firstTerm) {}
