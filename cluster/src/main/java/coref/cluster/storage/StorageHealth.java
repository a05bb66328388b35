package coref.cluster.storage;

import java.util.List;

/**
 * How safe the cluster's data is, for operators.
 *
 * @param zookeeperLeader the address of its node, or null during an election
 * @param voters the addresses of the nodes whose voters are level with that leader
 * @param bookies those whose bookies answer and take new entries
 * @param shortOfCopies how many ledgers have a copy on a bookie that is down
 * @param refilling those whose bookies have started, and may still lack entries
 */
public record StorageHealth(
    String zookeeperLeader,
    List<String> voters,
    List<String> bookies,
    long shortOfCopies,
    List<String> refilling) {

  /** Also counts shards that lack a serving copy: the next failure would be felt there too. */
  public StorageHealth plusShort(long shards) {
    return new StorageHealth(zookeeperLeader, voters, bookies, shortOfCopies + shards, refilling);
  }

  public boolean allCopiesThere() {
    return shortOfCopies == 0 && refilling.isEmpty();
  }
}
