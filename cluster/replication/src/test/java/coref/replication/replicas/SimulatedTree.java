package coref.replication.replicas;

import coref.dataflow.Sharding;
import coref.inference.schema.ResolutionState;
import coref.replication.replicas.coordinator.ReplicaMetadata;
import coref.replication.replicas.coordinator.TermHistory;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What ZooKeeper and the manifests hold in a {@link ReplicaSimulation}. */
final class SimulatedTree {
  static final Sharding SHARDING = new Sharding(3);

  /** The segments of each retained epoch. */
  final NavigableMap<Long, List<Segment>> epochs = new TreeMap<>(Map.of(0L, List.of()));

  final Map<Long, BlobFile> registered = new TreeMap<>();
  final Set<Long> pending = new TreeSet<>();
  ReplicaPlan plan = ReplicaPlan.NONE;
  long leadingTerm;
  long purged;
  private TermHistory terms = TermHistory.NONE;

  SimulatedTree copy() {
    SimulatedTree copy = new SimulatedTree();
    copy.epochs.clear();
    copy.epochs.putAll(epochs);
    copy.registered.putAll(registered);
    copy.pending.addAll(pending);
    copy.plan = plan;
    copy.terms = terms;
    return copy;
  }

  long epoch() {
    return epochs.lastKey();
  }

  List<Segment> newest() {
    return epochs.get(epoch());
  }

  Stream<Segment> retained() {
    return epochs.values().stream().flatMap(List::stream);
  }

  Manifest manifest() {
    List<List<Segment>> stacks =
        IntStream.range(0, SHARDING.shards())
            .mapToObj(
                shard ->
                    newest().stream()
                        .filter(it -> SHARDING.shardOf(it.firstKey()) == shard)
                        .toList())
            .toList();
    return new Manifest(epoch(), 0, Cut.EMPTY, ResolutionState.EMPTY, stacks, EpochReport.NONE);
  }

  /** A distributor's session. Its reads are stale whenever the supplier says so and they may be. */
  ReplicaMetadata sessionOf(long term, BooleanSupplier stale, boolean confirms) {
    return new ReplicaMetadata() {
      private Registered seen = now();

      private Registered now() {
        return new Registered(new TreeMap<>(registered), Set.copyOf(pending));
      }

      @Override
      public TermHistory beginTerm(long own, long epoch) throws IOException {
        requireLeader();
        terms = terms.followedBy(own, epoch);
        return terms;
      }

      @Override
      public void confirm() throws IOException {
        if (confirms) {
          requireLeader();
          seen = now();
        }
      }

      private void requireLeader() throws IOException {
        if (leadingTerm != term) {
          throw new IOException("deposed");
        }
      }

      @Override
      public Registered registered() {
        seen = stale.getAsBoolean() ? seen : now();
        return seen;
      }

      @Override
      public long purged() {
        return purged;
      }
    };
  }
}
