package coref.inference.stages.constraints;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.inference.schema.EntityIds;
import coref.inference.stages.constraints.ConstraintResolver.Node;
import coref.inference.stages.decisions.UnionFind;
import coref.model.Decision;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;

/**
 * The moves that put each of the {@link ConstraintResolver}'s groups into one entity, apart from
 * those that it is "different" from. Sizes choose what moves, and not what ends up together.
 *
 * <p>A group stays where most of it is, unless a larger one that it is "different" from stays
 * there. It then starts an entity of its own. Its other mentions are taken out of their entities,
 * or bring the whole entity along if they are most of it.
 */
final class GatherPlan {
  /** So many mentions bring their entity along in any case, which moves only summaries. */
  private static final int MAX_EXTRACTED = 1 << 14;

  /** The mentions of one group in one entity. */
  private static final class Part {
    final List<Node> nodes = new ArrayList<>(1);
    int index;
    long entity;
    long mentions;
  }

  private record Place(Node group, long entity) {}

  /** An entity as the sampler is going to start from it. */
  private static final class Destination {
    final LongSet cannotLinks = new LongOpenHashSet(0);

    /** The entity that the others join, or none if it is a new one. */
    long entity = EntityIds.NONE;
  }

  /** Moves a part, or with none the rest of the entity. */
  private record Move(long entity, Part part, Destination to) {
    List<Long> entities() {
      return to.entity == EntityIds.NONE ? List.of(entity) : List.of(to.entity, entity);
    }
  }

  private final LocatedBatch batch;
  private final Map<Node, Map<Long, Long>> places;
  private final ConstraintResolver resolver;
  private final long maxBytes;
  private final Map<Node, Node> groups = new HashMap<>();
  private final Map<Place, Part> parts = new LinkedHashMap<>();
  private final List<Move> moves = new ArrayList<>();
  private final Set<Decision> tooLarge = new HashSet<>();

  /**
   * @param decisions the oldest first
   * @param maxBytes of the entities that a worker can hold at one time
   */
  GatherPlan(
      LocatedBatch batch,
      Map<Node, Map<Long, Long>> places,
      ConstraintResolver resolver,
      List<Decision> decisions,
      long maxBytes) {
    this.batch = batch;
    this.places = places;
    this.resolver = resolver;
    this.maxBytes = maxBytes;
    places.keySet().forEach(node -> groups.put(node, resolver.groupOf(node)));
    keepTiesInPlace(
        decisions.stream().filter(resolver::isSymmetric).map(resolver::nodesOf).toList());
    places.forEach((node, counts) -> counts.forEach((entity, count) -> add(node, entity, count)));
    chooseDestinations(linkParts(decisions));
  }

  /** Where either of two mentions may leave a merge, the one stays that the evidence has kept. */
  private void keepTiesInPlace(List<List<Node>> ties) {
    Set<Node> tied = ties.stream().flatMap(List::stream).collect(Collectors.toSet());
    Map<Place, Long> others = new HashMap<>();
    places.forEach(
        (node, counts) -> {
          if (!tied.contains(node)) {
            counts.forEach(
                (entity, count) ->
                    others.merge(new Place(groups.get(node), entity), count, Long::sum));
          }
        });
    ToLongBiFunction<Node, Node> beside =
        (mention, ofGroup) ->
            others.getOrDefault(
                new Place(groups.get(ofGroup), batch.mentions.get(mention.mention()).entity()), 0L);
    for (List<Node> tie : ties) {
      Node one = tie.get(0);
      Node other = tie.get(1);
      if (beside.applyAsLong(one, other) + beside.applyAsLong(other, one)
          > beside.applyAsLong(one, one) + beside.applyAsLong(other, other)) {
        groups.put(one, groups.put(other, groups.get(one)));
      }
    }
  }

  private void add(Node node, long entity, long mentions) {
    Part part = parts.computeIfAbsent(new Place(groups.get(node), entity), absent -> new Part());
    if (part.nodes.isEmpty()) {
      part.index = parts.size() - 1;
      part.entity = entity;
    }
    part.nodes.add(node);
    part.mentions += mentions;
  }

  /**
   * The parts that are to be together: those of a group, unless the heap could not hold them. The
   * mentions of a class that no "same" binds need not be together.
   */
  private UnionFind linkParts(List<Decision> decisions) {
    UnionFind linked = new UnionFind(parts.size());
    long[] bytes = parts.values().stream().mapToLong(this::bytesOf).toArray();
    List<Decision> sames =
        decisions.stream().filter(one -> one.kind() == Decision.Kind.SAME).toList();
    Set<Node> merged =
        sames.stream()
            .filter(Decision::isOnEntities)
            .flatMap(merge -> resolver.nodesOf(merge).stream())
            .map(groups::get)
            .collect(Collectors.toSet());
    for (Decision same : sames) {
      Map<Node, IntSortedSet> byGroup = new LinkedHashMap<>();
      for (Node node : resolver.nodesOf(same)) {
        Node group = groups.get(node);
        for (long entity : places.get(node).keySet()) {
          byGroup
              .computeIfAbsent(group, absent -> new IntRBTreeSet())
              .add(linked.find(parts.get(new Place(group, entity)).index));
        }
      }
      for (Map.Entry<Node, IntSortedSet> group : byGroup.entrySet()) {
        IntSortedSet roots = group.getValue();
        long sum = roots.intStream().mapToLong(root -> bytes[root]).sum();
        if (sum <= maxBytes) {
          roots.forEach((int root) -> linked.union(root, roots.firstInt()));
          bytes[roots.firstInt()] = sum;
        } else if (roots.size() > 1 && merged.contains(group.getKey())) {
          tooLarge.add(same);
        }
      }
    }
    return linked;
  }

  private boolean bringsEntity(Part part) {
    return part.mentions > MAX_EXTRACTED
        || 2 * part.mentions > batch.sizes.get(part.entity).mentions();
  }

  private long bytesOf(Part part) {
    LocateMentionsStage.EntitySize size = batch.sizes.get(part.entity);
    return bringsEntity(part) ? size.bytes() : size.bytes() * part.mentions / size.mentions();
  }

  private void chooseDestinations(UnionFind linked) {
    Map<Integer, LongSet> cannotLinks = new HashMap<>();
    for (Part part : parts.values()) {
      LongSet ends =
          cannotLinks.computeIfAbsent(linked.find(part.index), absent -> new LongOpenHashSet(0));
      part.nodes.stream().flatMapToLong(resolver::cannotLinksOf).forEach(ends::add);
    }
    Map<Integer, Destination> ofLinked = new HashMap<>();
    Map<Long, Destination> ofEntity = new HashMap<>();
    for (Part part :
        parts.values().stream()
            .sorted(
                Comparator.comparingLong((Part one) -> -one.mentions)
                    .thenComparingLong(one -> one.entity))
            .toList()) {
      int root = linked.find(part.index);
      Destination host = ofEntity.get(part.entity);
      Destination to = ofLinked.get(root);
      boolean largest = to == null;
      if (largest) {
        boolean stays =
            host != null && !ConstraintResolver.separates(host.cannotLinks, cannotLinks.get(root));
        to = stays ? host : new Destination();
        to.cannotLinks.addAll(cannotLinks.get(root));
        ofLinked.put(root, to);
      }
      if (host == null) {
        host = largest || bringsEntity(part) ? to : new Destination();
        ofEntity.put(part.entity, host);
        if (host.entity == EntityIds.NONE) {
          host.entity = part.entity;
        } else {
          moves.add(new Move(part.entity, null, host));
        }
      }
      if (to != host) {
        moves.add(new Move(part.entity, part, to));
      }
    }
  }

  /**
   * Some of the "same" that have to give way to the heap, if any in a group with a merge has to.
   * {@link ChainCapacity} judges the other groups. Merges come first, since a decision on two
   * mentions may fit without them.
   */
  Set<Decision> excess() {
    Set<Decision> merges =
        tooLarge.stream().filter(Decision::isOnEntities).collect(Collectors.toSet());
    return merges.isEmpty() ? tooLarge : merges;
  }

  boolean isEmpty() {
    return moves.isEmpty();
  }

  /** Requests as many moves as the heap has room for, and returns whether those are all. */
  boolean sendRequests(Exchange exchange, Counters counters) {
    // An entity has one owner, so moves that share one, or a destination, have the same center.
    UnionFind owners = new UnionFind(moves.size());
    Map<Long, Integer> firstMoves = new LinkedHashMap<>();
    Map<Destination, Integer> numbers = new HashMap<>();
    int taken = 0;
    for (long bytes = 0; taken < moves.size(); taken++) {
      int index = taken;
      Move move = moves.get(index);
      bytes +=
          move.entities().stream()
              .filter(id -> !firstMoves.containsKey(id))
              .mapToLong(id -> batch.sizes.get(id).bytes())
              .sum();
      if (index > 0 && bytes > maxBytes) {
        break;
      }
      move.entities()
          .forEach(id -> owners.union(index, firstMoves.computeIfAbsent(id, absent -> index)));
      owners.union(index, numbers.computeIfAbsent(move.to, absent -> index));
    }
    IntToLongFunction center = move -> moves.get(owners.find(move)).entities().get(0);
    Map<Long, SendHoldersStage.Target> rests = new LinkedHashMap<>();
    firstMoves.forEach(
        (entity, move) ->
            rests.put(
                entity,
                new SendHoldersStage.Target(
                    center.applyAsLong(move), moves.size() + rests.size())));
    for (int index = 0; index < taken; index++) {
      Move move = moves.get(index);
      var target = new SendHoldersStage.Target(center.applyAsLong(index), numbers.get(move.to));
      rests.replace(move.to.entity, target);
      if (move.part == null) {
        rests.put(move.entity, target);
      } else {
        extract(move.part, target, exchange, counters);
      }
    }
    rests.forEach((entity, target) -> SendHoldersStage.requestEntity(entity, target, exchange));
    places.keySet().stream()
        .map(node -> batch.mentions.get(node.mention()))
        .filter(Objects::nonNull)
        .forEach(named -> SendHoldersStage.excludeFromClass(named.handle(), exchange));
    return taken == moves.size();
  }

  private void extract(
      Part part, SendHoldersStage.Target target, Exchange exchange, Counters counters) {
    for (Node node : part.nodes) {
      if (node.mention().isEmpty()) {
        SendHoldersStage.requestClass(node.bindings(), part.entity, target, counters);
      } else {
        SendHoldersStage.requestMention(
            batch.mentions.get(node.mention()).handle(), target, exchange);
      }
    }
  }
}
