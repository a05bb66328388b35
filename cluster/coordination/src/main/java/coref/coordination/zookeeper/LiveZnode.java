package coref.coordination.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import coref.config.NodeAddress;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;

/**
 * What a node says of itself while it is live. Few need it, so it is no part of the members' list.
 *
 * @param folder see {@link NodeFolders}
 */
public record LiveZnode(long folder, int cores, int memoryMb) {
  private static final int READS_AT_ONCE = 500;

  byte[] toBytes() {
    return (folder + " " + cores + " " + memoryMb).getBytes(UTF_8);
  }

  /** Empty for that of an earlier release, which lasts until its session has timed out. */
  static Optional<LiveZnode> parse(byte[] data) {
    List<String> parts = Splitter.on(' ').splitToList(data == null ? "" : new String(data, UTF_8));
    return parts.size() < 3
        ? Optional.empty()
        : Optional.of(
            new LiveZnode(
                Long.parseLong(parts.get(0)),
                Integer.parseInt(parts.get(1)),
                Integer.parseInt(parts.get(2))));
  }

  /** Of those members that are live. */
  public static Map<NodeAddress, LiveZnode> readAll(ZooKeeper session, List<ClusterMember> members)
      throws IOException {
    List<Op> reads =
        members.stream().map(it -> Op.getData(MembershipCache.LIVE + "/" + it.znode())).toList();
    List<OpResult> results = ZooKeeperClients.readAll(session, reads, READS_AT_ONCE);
    Map<NodeAddress, LiveZnode> found = new HashMap<>();
    for (int i = 0; i < results.size(); i++) {
      NodeAddress address = members.get(i).address();
      if (results.get(i) instanceof OpResult.GetDataResult znode) {
        parse(znode.getData()).ifPresent(it -> found.put(address, it));
      }
    }
    return found;
  }
}
