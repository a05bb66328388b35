package coref.node.restart;

import coref.config.NodeAddress;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.node.election.DistributorStatus;
import coref.replication.storage.StorageHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What a {@link RollingRestart} has to know of the cluster, as one node's server sees it.
 *
 * @param problems what keeps the cluster from being sound, in words
 * @param zonesAreSafe whether the shards and the voters are spread over the zones
 * @param poorlySpread whether some files or ledgers are not. That lasts while a zone is full
 * @param resolving whether an epoch is under way, or maintenance such as a rebuild
 * @param failing whether the last attempt at that has failed
 */
public record ClusterState(
    List<Node> nodes,
    List<String> problems,
    boolean zonesAreSafe,
    boolean poorlySpread,
    long epoch,
    boolean resolving,
    boolean failing) {
  /**
   * @param zone empty if it has none
   * @param leads whether it runs the distributor, or ZooKeeper's leader
   */
  public record Node(String id, NodeAddress address, String zone, boolean voter, boolean leads) {}

  /**
   * A cluster is sound if it is fully replicated, as docs/operations.md defines it, and all its
   * workers.
   */
  public static ClusterState of(
      ClusterMembers members,
      StorageHealth storage,
      Optional<DistributorStatus> distributor,
      boolean zonesAreSafe,
      long epoch) {
    List<Node> nodes = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (ClusterMember member : members.all()) {
      boolean leads =
          member.address().toString().equals(storage.zookeeperLeader())
              || distributor.filter(it -> it.leader().equals(member.id())).isPresent();
      nodes.add(
          new Node(
              member.id(),
              member.address(),
              member.zone(),
              members.voters().contains(member.address()),
              leads));
      problemOf(member, storage, distributor).ifPresent(it -> problems.add(member.id() + " " + it));
    }
    if (storage.shortOfCopies() > 0) {
      problems.add("files, ledgers or shards are short of copies");
    }
    if (storage.voters().size() < Math.min(VoterEnsemble.VOTERS, nodes.size())) {
      problems.add("only " + storage.voters().size() + " voters have caught up");
    }
    if (distributor.map(DistributorStatus::stalled).orElse(true)) {
      problems.add("no distributor leads, or the epochs have stalled");
    }
    return new ClusterState(
        nodes,
        problems,
        zonesAreSafe,
        storage.poorlySpread() > 0,
        epoch,
        distributor.filter(it -> it.backlog() > 0 || it.working()).isPresent(),
        distributor.map(DistributorStatus::lastError).isPresent());
  }

  private static Optional<String> problemOf(
      ClusterMember member, StorageHealth storage, Optional<DistributorStatus> distributor) {
    String address = member.address().toString();
    if (!member.live() || member.draining()) {
      return Optional.of(
          member.live() ? "is draining" : "is down (start it, or drain it if it is gone for good)");
    }
    if (!storage.bookies().contains(address)) {
      return Optional.of("takes no writes");
    }
    if (storage.refilling().contains(address)) {
      return Optional.of("is still checking or refilling its disk");
    }
    return distributor
        .filter(it -> !it.executors().contains(member.id()))
        .map(it -> "has no worker");
  }
}
