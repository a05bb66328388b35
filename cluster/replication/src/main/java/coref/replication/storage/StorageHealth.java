package coref.replication.storage;

import com.fasterxml.jackson.annotation.JsonIgnore;
import coref.coordination.zookeeper.TreeDigests;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How safe the cluster's data is, for operators.
 *
 * @param zookeeperLeader the address of its node, or null during an election
 * @param voters the addresses of the nodes whose voters have caught up with that leader
 * @param trees what the voters hold, or null before their first few transactions
 * @param bookies those whose bookies answer and take new entries
 * @param shortOfCopies how many ledgers have a copy on a bookie that is down, or are lost
 * @param poorlySpread how many ledgers and shards have two copies in one zone, and none in another
 *     that is up
 * @param derivedCopies how many copies the derived tables should have
 * @param refilling those whose bookies have started, and may still lack entries
 * @param warnings about the nodes' disks. The status lists them with its other warnings
 */
public record StorageHealth(
    String zookeeperLeader,
    List<String> voters,
    HexTreeDigests trees,
    List<String> bookies,
    long shortOfCopies,
    long poorlySpread,
    int derivedCopies,
    List<String> refilling,
    @JsonIgnore List<String> warnings) {

  /** {@link TreeDigests}, in hexadecimal, since not every reader of JSON keeps 64 bits. */
  public record HexTreeDigests(String zxid, Map<String, String> digests) {
    static HexTreeDigests of(TreeDigests trees) {
      Map<String, String> digests = new TreeMap<>();
      trees.byVoter().forEach((at, digest) -> digests.put(at.toString(), Long.toHexString(digest)));
      return new HexTreeDigests(Long.toHexString(trees.zxid()), digests);
    }
  }

  /** Also counts shards that lack a serving copy: the next failure would be felt there too. */
  public StorageHealth plusUnderReplicated(long shards) {
    return new StorageHealth(
        zookeeperLeader,
        voters,
        trees,
        bookies,
        shortOfCopies + shards,
        poorlySpread,
        derivedCopies,
        refilling,
        warnings);
  }

  public boolean fullyReplicated() {
    return shortOfCopies == 0 && refilling.isEmpty();
  }
}
