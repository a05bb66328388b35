package coref.inference.stages.constraints;

import static java.util.stream.Collectors.toCollection;

import coref.dataflow.Exchange;
import coref.inference.schema.EntityIds;
import coref.inference.stages.constraints.LocateMentionsStage.LocatedMention;
import coref.inference.stages.decisions.ChainSize;
import coref.inference.stages.decisions.UnionFind;
import coref.model.Decision;
import coref.model.factors.Bindings;
import coref.model.factors.ConstraintFactor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which of a batch's mentions one step takes out of their entities, and where they go.
 *
 * <p>A short chain is taken out whole, and the search finds its place. A long one is
 * <em>anchored</em> in the entity that has most of it. Only those of its mentions are taken out
 * that are elsewhere, or whose constraints change, and they are put into that entity. An entity
 * anchors one group at most, or else the two halves of a revoked "same" would stay together.
 *
 * <p>A step takes out a limited amount of text, and leaves the rest to further steps. If it cuts a
 * group short that has no anchor, what it takes becomes an entity, and the anchor of the next step.
 * Anchors are rewritten whole and at the same time, so a step has only as many as the heap holds.
 */
final class RegroupPlan {
  /** The mentions of one must-link group in one entity. */
  private record Part(int group, long entity) {}

  private final List<LocatedMention> mentions;
  private final List<long[]> constraints;

  /** The chains of "same" on two mentions. The {@link GatherPlan} joins those that merges link. */
  private final UnionFind groups;

  /** For each group. */
  private final long[] anchors;

  private final IntList extracted = new IntArrayList();
  private final IntSet unfinishedGroups = new IntOpenHashSet();

  /**
   * The groups that are set apart from an entity. Those leave whole, since it may be their anchor.
   */
  private final IntSet setApart = new IntOpenHashSet();

  /**
   * @param constraints the new ones of each mention
   * @param finished the mentions whose groups earlier steps have completed
   * @param stepBytes a step ends once it has more text than this, and so much makes an anchor
   * @param chainBytes the most text that the anchors of a step may have, if they are several
   */
  RegroupPlan(
      List<LocatedMention> mentions,
      List<long[]> constraints,
      List<Decision> inForce,
      Set<String> finished,
      long stepBytes,
      long chainBytes) {
    this.mentions = mentions;
    this.constraints = constraints;
    this.groups = ChainSize.chains(mentions.stream().map(LocatedMention::id).toList(), inForce);
    for (int i = 0; i < mentions.size(); i++) {
      if (Arrays.stream(mentions.get(i).bindings()).anyMatch(Bindings::isSetApart)) {
        setApart.add(groups.find(i));
      }
    }
    Map<Part, Long> parts = bytesOfParts();
    this.anchors = findAnchors(parts, stepBytes);
    Map<Integer, IntList> toMove = new LinkedHashMap<>();
    for (int i = 0; i < mentions.size(); i++) {
      if (!finished.contains(mentions.get(i).id()) && !isInPlace(i)) {
        toMove.computeIfAbsent(groups.find(i), group -> new IntArrayList()).add(i);
      }
    }
    long inStep = 0;
    long inAnchors = 0;
    for (Map.Entry<Integer, IntList> group : toMove.entrySet()) {
      long ofAnchor = parts.getOrDefault(new Part(group.getKey(), anchors[group.getKey()]), 0L);
      inAnchors += ofAnchor;
      boolean waits =
          inStep > stepBytes || (ofAnchor > 0 && inAnchors > Math.max(ofAnchor, chainBytes));
      long ofGroup = 0;
      for (int mention : group.getValue()) {
        if (waits || (ofGroup > stepBytes && !setApart.contains(group.getKey().intValue()))) {
          unfinishedGroups.add(group.getKey().intValue());
        } else {
          extracted.add(mention);
          ofGroup += mentions.get(mention).bytes();
        }
      }
      inStep += ofGroup;
    }
    extracted.sort(null);
  }

  private Map<Part, Long> bytesOfParts() {
    Map<Part, Long> bytes = new LinkedHashMap<>();
    for (int i = 0; i < mentions.size(); i++) {
      if (ConstraintFactor.pairEnds(constraints.get(i)).length > 0
          && !setApart.contains(groups.find(i))) {
        Part part = new Part(groups.find(i), mentions.get(i).entity());
        bytes.merge(part, (long) mentions.get(i).bytes(), Long::sum);
      }
    }
    return bytes;
  }

  private long[] findAnchors(Map<Part, Long> bytes, long minBytes) {
    long[] found = new long[mentions.size()];
    Arrays.fill(found, EntityIds.NONE);
    LongSet taken = new LongOpenHashSet();
    bytes.entrySet().stream()
        .filter(part -> part.getValue() > minBytes)
        .sorted(Map.Entry.<Part, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .forEachOrdered(
            part -> {
              if (found[part.group] == EntityIds.NONE && taken.add(part.entity)) {
                found[part.group] = part.entity;
              }
            });
    return found;
  }

  private boolean isInPlace(int mention) {
    return anchorOf(mention) == mentions.get(mention).entity()
        && mentions.get(mention).has(constraints.get(mention));
  }

  private long anchorOf(int mention) {
    return anchors[groups.find(mention)];
  }

  /** The mentions whose groups are anchored, and the entities in which they have to end. */
  Map<String, Long> anchors() {
    Map<String, Long> byMention = new HashMap<>();
    for (int i = 0; i < mentions.size(); i++) {
      if (anchorOf(i) != EntityIds.NONE) {
        byMention.put(mentions.get(i).id(), anchorOf(i));
      }
    }
    return byMention;
  }

  boolean isLastStep() {
    return unfinishedGroups.isEmpty();
  }

  /** The mentions whose groups are complete after this step. */
  Set<String> finished() {
    return IntStream.range(0, mentions.size())
        .filter(mention -> !unfinishedGroups.contains(groups.find(mention)))
        .mapToObj(mention -> mentions.get(mention).id())
        .collect(toCollection(LinkedHashSet::new));
  }

  /** An entity has one owner, so groups that draw on the same entity have the same center. */
  void sendRequests(Exchange exchange) {
    UnionFind centers = new UnionFind(mentions.size());
    Map<Long, Integer> entities = new HashMap<>();
    for (int i : extracted) {
      for (long entity : entitiesOf(i)) {
        centers.union(i, entities.computeIfAbsent(entity, first -> i));
      }
      centers.union(i, groups.find(i));
    }
    Map<Integer, Long> centerOf = new HashMap<>();
    for (int i : extracted) {
      LocatedMention mention = mentions.get(i);
      long center = centerOf.computeIfAbsent(centers.find(i), root -> entitiesOf(i).get(0));
      int group = groups.find(i);
      exchange.send(
          RegroupRequest.CHANNEL,
          mention.handle(),
          new RegroupRequest(
              constraints.get(i),
              new RegroupRequest.Group(group, anchorOf(i), !unfinishedGroups.contains(group)),
              center));
      for (long entity : entitiesOf(i)) {
        if (entities.remove(entity) != null) {
          exchange.send(RegroupRequest.ENTITY_REQUESTS, entity, center);
        }
      }
    }
  }

  /** The anchor comes first, since a large entity is best sampled at its home. */
  private List<Long> entitiesOf(int mention) {
    long from = mentions.get(mention).entity();
    return anchorOf(mention) == EntityIds.NONE ? List.of(from) : List.of(anchorOf(mention), from);
  }
}
