package coref.inference.stages.constraints;

import coref.model.Decision;
import coref.model.Decision.Kind;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Divides the decided mentions into must-link groups, and says which decisions contradict each
 * other. That depends on the standing decisions, their order and the mentions' types alone.
 *
 * <p>Every "different" holds, since a false merge does the greater harm. Each "same", the oldest
 * first, joins the groups of its mentions, except those between which a "different" lies. So two
 * groups that share a "same" can never be in one entity.
 */
final class ConstraintResolver {
  private static final int MAX_LISTED = 16;

  /**
   * Mentions that the decisions do not tell apart: one that a decision on two mentions names, or
   * else the <em>class</em> of all others with this type and these bindings.
   *
   * @param mention its id, which is empty for a class
   * @param bindings ascending
   */
  record Node(String mention, boolean person, LongList bindings) {
    static final Comparator<Node> ORDER =
        Comparator.comparing(Node::mention)
            .thenComparing(Node::person)
            .thenComparing(Node::bindings);

    Node asClass() {
      return new Node("", person, bindings);
    }

    LongStream merges() {
      return bindings.longStream().filter(Bindings::isOfSame).map(Bindings::decisionOf);
    }
  }

  /** A must-link group, with its ends of every "different". */
  private static final class Group {
    final LongSet cannotLinks = new LongOpenHashSet(0);
    final List<Node> nodes = new ArrayList<>(1);
    Node least;
  }

  private final Map<Node, Group> groups = new HashMap<>();
  private final Map<String, Node> named = new HashMap<>();
  private final Map<Long, List<Node>> byMerge = new HashMap<>();
  private final Map<String, List<Decision>> byMention = new HashMap<>();
  private final Map<Long, Decision> byNumber = new HashMap<>();
  private final Map<Decision, List<Decision>> against = new HashMap<>();

  /**
   * @param nodes with each one, all that a "same" joins to it
   * @param decisions all that stand on them, the oldest first
   */
  ConstraintResolver(Collection<Node> nodes, List<Decision> decisions) {
    for (Decision decision : decisions) {
      byNumber.put(decision.number(), decision);
      decision
          .mentions()
          .forEach(id -> byMention.computeIfAbsent(id, absent -> new ArrayList<>(1)).add(decision));
    }
    nodes.forEach(this::addAlone);
    List<Decision> sames = decisions.stream().filter(one -> one.kind() == Kind.SAME).toList();
    for (Decision same : sames) {
      for (boolean person : List.of(true, false)) {
        join(
            same,
            nodesOf(same).stream()
                .filter(node -> node.person == person)
                .map(groups::get)
                .distinct()
                .toList());
      }
    }
    if (!against.isEmpty()) {
      MustLinkPaths paths =
          new MustLinkPaths(sames.stream().filter(this::isPairOfOneType).toList());
      for (Decision different : decisions) {
        if (different.kind() == Kind.DIFFERENT && !different.isOnEntities()) {
          paths
              .between(different.first(), different.second(), MAX_LISTED)
              .forEach(link -> addContradiction(different, link));
        }
      }
    }
  }

  private void addAlone(Node node) {
    Group group = new Group();
    group.least = node;
    group.nodes.add(node);
    cannotLinksOf(node).forEach(group.cannotLinks::add);
    groups.put(node, group);
    named.put(node.mention, node);
    node.merges()
        .forEach(merge -> byMerge.computeIfAbsent(merge, absent -> new ArrayList<>()).add(node));
  }

  /** Each group joins the first before it from which no "different" separates it. */
  private void join(Decision same, List<Group> parts) {
    Map<Group, long[]> conflicts = conflictsAmong(parts);
    conflicts.values().stream()
        .flatMapToLong(Arrays::stream)
        .map(Bindings::decisionOf)
        .sorted()
        .distinct()
        .forEach(number -> addContradiction(byNumber.get(number), same));
    List<Group> joined = new ArrayList<>();
    for (Group part : parts.stream().sorted(precedence(conflicts)).toList()) {
      int at = 0;
      while (at < joined.size() && separates(joined.get(at).cannotLinks, part.cannotLinks)) {
        at++;
      }
      if (at == joined.size()) {
        joined.add(part);
      } else {
        joined.set(at, union(joined.get(at), part));
      }
    }
  }

  /** Each group's ends of the "different" between it and the others. */
  private static Map<Group, long[]> conflictsAmong(List<Group> parts) {
    // The ends of the largest are only looked up, or a long chain would take quadratic time.
    Group largest =
        parts.stream().max(Comparator.comparingInt(part -> part.cannotLinks.size())).orElse(null);
    LongSet ends = new LongOpenHashSet();
    parts.stream().filter(part -> part != largest).forEach(part -> ends.addAll(part.cannotLinks));
    long[] ofLargest =
        ends.longStream()
            .map(Bindings::otherSide)
            .filter(end -> largest.cannotLinks.contains(end))
            .toArray();
    ends.addAll(LongList.of(ofLargest));
    Map<Group, long[]> conflicts = new HashMap<>();
    for (Group part : parts) {
      conflicts.put(
          part,
          part == largest
              ? ofLargest
              : part.cannotLinks
                  .longStream()
                  .filter(end -> ends.contains(Bindings.otherSide(end)))
                  .toArray());
    }
    return conflicts;
  }

  /**
   * The last are left out of a merge: mentions that were set apart, and then single mentions, above
   * all those that would keep many others out.
   */
  private Comparator<Group> precedence(Map<Group, long[]> conflicts) {
    LongPredicate setsApart =
        end -> Bindings.isSetApart(end) && byNumber.get(Bindings.decisionOf(end)).isOnEntities();
    return Comparator.comparing(
            (Group group) -> Arrays.stream(conflicts.get(group)).anyMatch(setsApart))
        .thenComparing(group -> !group.least.mention.isEmpty())
        .thenComparingInt(group -> -group.nodes.size())
        .thenComparingInt(group -> conflicts.get(group).length)
        .thenComparing(group -> group.least, Node.ORDER);
  }

  private Group union(Group one, Group other) {
    if (one.nodes.size() < other.nodes.size()) {
      return union(other, one);
    }
    other.nodes.forEach(node -> groups.put(node, one));
    one.nodes.addAll(other.nodes);
    one.cannotLinks.addAll(other.cannotLinks);
    one.least = Collections.min(List.of(one.least, other.least), Node.ORDER);
    return one;
  }

  private void addContradiction(Decision different, Decision same) {
    list(same, different);
    // To remove a stray from a merged entity is no disagreement that anybody has to look into.
    if (!different.isOnEntities()) {
      list(different, same);
    }
  }

  private void list(Decision decision, Decision opponent) {
    List<Decision> opponents = against.computeIfAbsent(decision, absent -> new ArrayList<>());
    if (opponents.size() < MAX_LISTED && !opponents.contains(opponent)) {
      opponents.add(opponent);
    }
  }

  private boolean isPairOfOneType(Decision decision) {
    List<Node> nodes = nodesOf(decision);
    return !decision.isOnEntities()
        && nodes.size() == 2
        && nodes.get(0).person == nodes.get(1).person;
  }

  /** Whether the two sets have opposite ends of a "different". */
  static boolean separates(LongSet one, LongSet other) {
    return one.size() > other.size()
        ? separates(other, one)
        : one.longStream().anyMatch(end -> other.contains(Bindings.otherSide(end)));
  }

  /** Its ends of every "different". */
  LongStream cannotLinksOf(Node node) {
    LongStream ofPairs =
        byMention.getOrDefault(node.mention, List.of()).stream()
            .mapToLong(pair -> pair.constraintEnd(node.mention));
    return LongStream.concat(ofPairs, node.bindings.longStream())
        .filter(end -> !Bindings.isOfSame(end));
  }

  /** The nodes that a merge binds, or that a decision on two mentions names. */
  List<Node> nodesOf(Decision decision) {
    return decision.isOnEntities()
        ? byMerge.getOrDefault(decision.number(), List.of())
        : decision.mentions().stream().map(named::get).filter(Objects::nonNull).toList();
  }

  /** The node that stands for its must-link group. */
  Node groupOf(Node node) {
    return groups.get(node).least;
  }

  /**
   * Whether this is a "different" on two mentions that all other decisions treat alike. Those can
   * exchange their groups, and the same decisions hold.
   */
  boolean isSymmetric(Decision decision) {
    return decision.kind() == Kind.DIFFERENT
        && isPairOfOneType(decision)
        && decision.mentions().stream().allMatch(id -> byMention.get(id).size() == 1)
        && nodesOf(decision).stream()
                .map(
                    node ->
                        LongArrayList.toList(
                            node.bindings
                                .longStream()
                                .map(
                                    end ->
                                        Bindings.isOfSame(end) ? Bindings.decisionOf(end) : end)))
                .distinct()
                .count()
            == 1;
  }

  /** Of a decision on two mentions. */
  boolean isInForce(Decision pair) {
    return pair.kind() == Kind.DIFFERENT
        || (isPairOfOneType(pair)
            && nodesOf(pair).stream().map(groups::get).distinct().count() == 1);
  }

  /** Some of the decisions that it contradicts. */
  List<Decision> against(Decision decision) {
    return against.getOrDefault(decision, List.of());
  }
}
