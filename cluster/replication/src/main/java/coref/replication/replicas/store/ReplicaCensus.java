package coref.replication.replicas.store;

import static coref.config.NodeConfig.REPLICATION_FACTOR;

import com.google.common.collect.Iterables;
import coref.config.NodeAddress;
import coref.config.NodePort;
import coref.replication.replicas.FolderSummary;
import coref.replication.replicas.ReplicaNetwork;
import coref.replication.replicas.ReplicaPlan;
import coref.rpc.Survey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What each node says that it lacks, added up. Nothing here grows with the number of files. */
public record ReplicaCensus(ReplicaPlan plan, Map<NodeAddress, FolderSummary> answers) {
  private static final int MAX_WARNINGS_OF_A_DUTY = 3;

  static ReplicaCensus take(ReplicaPlan plan, ReplicaNetwork network, Predicate<NodeAddress> isUp)
      throws IOException {
    List<NodeAddress> asked = plan.addresses().stream().filter(isUp).toList();
    return new ReplicaCensus(plan, Survey.askAll(asked, node -> askSummary(network, node)));
  }

  private static CompletableFuture<FolderSummary> askSummary(
      ReplicaNetwork network, NodeAddress node) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return network.at(node).summary();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        network.threads());
  }

  /**
   * The files that owners lack. An owner that is silent, cannot check its folder, or has yet to
   * hear of this plan, counts once for each of its shards, and a migration counts until it has
   * ended: nobody may take the next node down on a guess.
   */
  public long shortOfCopies() {
    long unknown = plan.hasLedgers() ? 1 : 0;
    for (List<NodeAddress> owners : plan.owners()) {
      unknown += REPLICATION_FACTOR - owners.stream().filter(this::followsThePlan).count();
    }
    return unknown + answers.values().stream().mapToLong(FolderSummary::lacking).sum();
  }

  /** What the nodes say of their disks, each with its address. */
  public List<String> warnings() {
    return answers.entrySet().stream()
        .flatMap(
            it -> it.getValue().problems().stream().map(problem -> it.getKey() + ": " + problem))
        .toList();
  }

  /** The same, and the nodes that did not answer although their bookies do. */
  public List<String> warnings(Predicate<NodeAddress> bookieAnswers) {
    Stream<String> silent =
        plan.addresses().stream()
            .filter(it -> bookieAnswers.test(it) && !answers.containsKey(it))
            .map(
                it ->
                    "%s: Its files cannot be reached from this node, on port %d, and do not count as copies. Check the network, and its disk."
                        .formatted(it, it.port(NodePort.REPLICAS)));
    return Stream.concat(warnings().stream(), silent).toList();
  }

  /** Adds the {@link #warnings} to a duty, since they may say why it does not end. */
  public String withWarnings(String duty) {
    return warnings().isEmpty()
        ? duty
        : "%s (%s)"
            .formatted(duty, String.join(" ", Iterables.limit(warnings(), MAX_WARNINGS_OF_A_DUTY)));
  }

  private boolean followsThePlan(NodeAddress node) {
    return summaryOf(node).planVersion() >= plan.version();
  }

  private FolderSummary summaryOf(NodeAddress node) {
    return answers.getOrDefault(node, FolderSummary.UNKNOWN);
  }

  /**
   * Why a draining node is still needed, if it is. One that answers is free once it has handed over
   * every file. Of one that does not, nothing is known, so every owner has to be complete.
   *
   * @param epoch a published one that is at least as new as any file that a silent node has
   */
  public Optional<String> dutyOf(NodeAddress leaving, long epoch) {
    if (plan.owners().stream().anyMatch(owners -> owners.contains(leaving))
        || plan.nodes().stream().anyMatch(it -> it.address().equals(leaving) && it.takesFiles())) {
      return Optional.of("taking new files");
    }
    if (answers.containsKey(leaving)) {
      long held = summaryOf(leaving).unwanted();
      return followsThePlan(leaving) && held == 0
          ? Optional.empty()
          : Optional.of(held == 0 ? "its files" : held + " files");
    }
    boolean covered =
        plan.owners().stream().flatMap(List::stream).allMatch(it -> summaryOf(it).epoch() >= epoch);
    return covered && shortOfCopies() == 0
        ? Optional.empty()
        : Optional.of("copies that other nodes lack");
  }
}
