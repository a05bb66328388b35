package coref.inference.stages.bindings;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.MessageChannels;
import coref.inference.stages.bindings.CheckBindings.Holding;
import coref.inference.stages.decisions.BindingQueue;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionState.Extent;
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.decisions.DecisionStoreWriter;
import coref.inference.stages.decisions.UnionFind;
import coref.model.factors.Bindings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * At the decision store: notes what each decision of the batch binds, and sees which do not hold.
 * The mentions that a "different" sets apart are regrouped. For a "same" whose mentions lie in
 * several entities, each payload is a {@link Request} to one of those.
 */
@SuppressWarnings("ArrayRecordComponent")
record PlanGatheringStage(InferenceSettings settings, long[] batch) implements Stage {
  /** No more are taken out of an entity one by one. */
  private static final int MAX_EXTRACTED = 1 << 14;

  /**
   * Calls an entity with mentions of a "same" to the home of another.
   *
   * @param extracts whether those mentions are sent one by one as well, so that they can leave it
   */
  record Request(long same, long entity, long center, boolean extracts) {
    static Request of(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      return new Request(in.fixed64(), in.fixed64(), in.fixed64(), in.varint() == 1);
    }

    byte[] toBytes() {
      return new ByteWriter()
          .fixed64(same)
          .fixed64(entity)
          .fixed64(center)
          .varint(extracts ? 1 : 0)
          .toBytes();
    }
  }

  private record Holder(long entity, long mentions, long size, long bytes) {}

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    if (shard.sharding().shardOf(DecisionStore.FIRST_KEY) != shard.index()) {
      return;
    }
    Map<Long, List<Holding>> holdings = new HashMap<>();
    exchange.forEach(
        MessageChannels.BINDING_REPORTS,
        (storeKey, in) -> {
          Holding holding = Holding.read(in);
          holdings
              .computeIfAbsent(Bindings.decisionOf(holding.end()), absent -> new ArrayList<>())
              .add(holding);
        });
    Map<Long, List<String>> setApart = new HashMap<>();
    exchange.forEach(
        MessageChannels.BOUND_MENTIONS,
        (storeKey, in) ->
            setApart
                .computeIfAbsent(Bindings.decisionOf(in.fixed64()), absent -> new ArrayList<>())
                .add(in.string()));

    DecisionStoreWriter writer = new DecisionStoreWriter(shard, counters);
    List<Request> requests = new ArrayList<>();
    long bytes = 0;
    for (Map.Entry<Long, DecisionState> found : standing(writer.store())) {
      DecisionState before = found.getValue();
      long number = before.decision().number();
      List<Holding> held = holdings.get(number);
      if (held == null) {
        writer.delete(found.getKey(), before); // All of its mentions are erased.
        continue;
      }
      List<String> apart = setApart.getOrDefault(number, List.of());
      DecisionState after = before.with(extentOf(held, apart, before));
      List<Holder> holders = holdersOf(held);
      if (!before.extent().erased()
          && held.stream().mapToLong(Holding::end).distinct().count() == 1) {
        // It was replayed onto a backup that is older than one of its entities.
        after = after.withOutcome(false, List.of());
      } else if (!Bindings.isOfSame(number)) {
        if (held.stream().mapToLong(Holding::entity).distinct().count() < held.size()) {
          DecisionStages.markStale(apart, shard);
        }
      } else if (holders.size() <= 1) {
        after = after.withOutcome(true, List.of());
      } else if (bytes > settings.entityBytes()) {
        new BindingQueue(shard).add(number);
      } else {
        after = after.withOutcome(false, List.of()); // Until they are gathered.
        bytes += request(number, holders, requests);
      }
      if (!after.equals(before)) {
        writer.replace(found.getKey(), before, after);
      }
    }
    writer.finish();
    withCommonCenters(requests).forEach(request -> counters.addPayload(request.toBytes()));
    DecisionStages.countStale(shard, counters);
  }

  /** The oldest first. */
  private List<Map.Entry<Long, DecisionState>> standing(DecisionStore store) {
    return Arrays.stream(batch)
        .mapToObj(store::withEnd)
        .flatMap(Optional::stream)
        .filter(found -> found.getValue().isActive())
        .sorted(Comparator.comparingLong(found -> found.getValue().made().ticket()))
        .toList();
  }

  private static Extent extentOf(List<Holding> held, List<String> apart, DecisionState state) {
    return new Extent(
        held.stream().mapToLong(Holding::mentions).sum(),
        apart.size(),
        apart.stream().sorted().limit(Extent.MAX_LISTED).toList(),
        state.extent().erased());
  }

  /** The one with most of the decision's mentions comes first. */
  private static List<Holder> holdersOf(List<Holding> held) {
    Map<Long, Holder> holders = new TreeMap<>();
    for (Holding one : held) {
      if (!one.quarantined()) {
        holders.merge(
            one.entity(),
            new Holder(one.entity(), one.mentions(), one.size(), one.bytes()),
            (a, b) -> new Holder(a.entity, a.mentions + b.mentions, a.size, a.bytes));
      }
    }
    return holders.values().stream()
        .sorted(Comparator.comparingLong(Holder::mentions).reversed())
        .toList();
  }

  /** Returns the bytes of the entities, or calls none if the heap could not hold them together. */
  private long request(long same, List<Holder> holders, List<Request> requests) {
    long bytes = holders.stream().mapToLong(Holder::bytes).sum();
    if (bytes > settings.chainBytes()) {
      return 0;
    }
    long center = holders.get(0).entity;
    for (Holder holder : holders) {
      boolean few = holder.mentions <= MAX_EXTRACTED && 2 * holder.mentions <= holder.size;
      requests.add(new Request(same, holder.entity, center, few && holder.entity != center));
    }
    return bytes;
  }

  /** An entity has one owner, so the decisions that call the same entity get the same center. */
  private static List<Request> withCommonCenters(List<Request> requests) {
    UnionFind groups = new UnionFind(requests.size());
    Map<Long, Integer> firstCall = new HashMap<>();
    for (int i = 0; i < requests.size(); i++) {
      for (long entity : List.of(requests.get(i).center, requests.get(i).entity)) {
        firstCall.putIfAbsent(entity, i);
        groups.union(i, firstCall.get(entity));
      }
    }
    List<Request> joined = new ArrayList<>();
    for (int i = 0; i < requests.size(); i++) {
      Request one = requests.get(i);
      joined.add(
          new Request(one.same, one.entity, requests.get(groups.find(i)).center, one.extracts));
    }
    return joined;
  }
}
