package coref.query.links;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * What one request has read of the links. A filing is kept as the set of its entities, since its
 * pairs may be millions.
 */
final class TieGraph {
  /**
   * One reading of a filing. It links each entity for which it was read to each of its members.
   * Other pairs are left out, since a filter may have depended on the former.
   */
  static final class Filing {
    private final String doc;
    private final LongSet readFor = new LongOpenHashSet(2);
    private final LongSet members = new LongOpenHashSet(4);

    Filing(String doc) {
      this.doc = doc;
    }

    String doc() {
      return doc;
    }

    LongSet readFor() {
      return readFor;
    }

    private LongSet linkedTo(long entity) {
      return readFor.contains(entity) ? members : readFor;
    }
  }

  private static final class Node {
    final List<Filing> filings = new ArrayList<>(1);

    /** By the other entity: the relations that were read for this one. */
    Long2ObjectMap<List<StatedRelation>> relations;

    /** The entities for which a relation with this one was read. */
    LongSet relatedBy;

    /** Its relations with mentions that the snapshot lacks, and that are not erased. */
    Tie dangling;

    boolean namesErased;
  }

  private static final Node UNKNOWN = new Node();

  private final Long2ObjectMap<Node> nodes = new Long2ObjectOpenHashMap<>();

  void addOwnFiling(long entity, Filing filing) {
    filing.readFor.add(entity);
    addMember(entity, filing);
  }

  void addMember(long entity, Filing filing) {
    if (filing.members.add(entity)) {
      node(entity).filings.add(filing);
    }
  }

  void addRelation(long entity, long other, StatedRelation relation) {
    if (entity == other) {
      return;
    }
    Node own = node(entity);
    Node theirs = node(other);
    own.relations = own.relations == null ? new Long2ObjectOpenHashMap<>(2) : own.relations;
    theirs.relatedBy = theirs.relatedBy == null ? new LongOpenHashSet(2) : theirs.relatedBy;
    own.relations.computeIfAbsent(other, absent -> new ArrayList<>(1)).add(relation);
    theirs.relatedBy.add(entity);
  }

  void addDangling(long entity, StatedRelation relation) {
    Node own = node(entity);
    own.dangling = own.dangling == null ? new Tie() : own.dangling;
    own.dangling.add(relation);
  }

  /** Notes that the entity states a relation with an erased mention, and nothing about it. */
  void addErased(long entity) {
    node(entity).namesErased = true;
  }

  /** Whether the entity states a relation with a mention that the snapshot lacks, erased or not. */
  boolean namesMissing(long entity) {
    Node node = nodes.getOrDefault(entity, UNKNOWN);
    return node.namesErased || node.dangling != null;
  }

  /** The entity's relations with mentions that the snapshot lacks, and that are not erased. */
  Tie danglingOf(long entity) {
    Tie dangling = nodes.getOrDefault(entity, UNKNOWN).dangling;
    return dangling == null ? new Tie() : dangling;
  }

  private Node node(long entity) {
    return nodes.computeIfAbsent(entity, absent -> new Node());
  }

  /** By the other entity, the ties that were read for this one. */
  Long2ObjectMap<Tie> tiesOf(long entity) {
    Node node = nodes.getOrDefault(entity, UNKNOWN);
    Long2ObjectMap<Tie> ties = new Long2ObjectOpenHashMap<>();
    for (Filing filing : node.filings) {
      if (filing.readFor.contains(entity)) {
        for (long other : filing.members) {
          ties.computeIfAbsent(other, absent -> new Tie()).filings().add(filing.doc);
        }
      }
    }
    if (node.relations != null) {
      node.relations.forEach(
          (other, all) -> all.forEach(ties.computeIfAbsent(other, absent -> new Tie())::add));
    }
    ties.remove(entity);
    return ties;
  }

  /** All that was read about the two, for whichever of them, as the first sees it. */
  Tie between(long entity, long other) {
    Tie tie = new Tie();
    for (Filing filing : nodes.getOrDefault(entity, UNKNOWN).filings) {
      if (filing.linkedTo(entity).contains(other)) {
        tie.filings().add(filing.doc);
      }
    }
    relations(entity, other).forEach(tie::add);
    relations(other, entity).forEach(relation -> tie.add(relation.reversed()));
    return tie;
  }

  private List<StatedRelation> relations(long entity, long other) {
    Node node = nodes.getOrDefault(entity, UNKNOWN);
    return node.relations == null ? List.of() : node.relations.getOrDefault(other, List.of());
  }

  /** Those that are linked to any of these, by a tie that was read for either end. */
  LongSet neighboursOf(LongCollection entities) {
    LongSet neighbours = new LongOpenHashSet();
    Set<LongSet> added = Collections.newSetFromMap(new IdentityHashMap<>());
    for (long entity : entities) {
      Node node = nodes.getOrDefault(entity, UNKNOWN);
      for (Filing filing : node.filings) {
        if (added.add(filing.linkedTo(entity))) {
          neighbours.addAll(filing.linkedTo(entity));
        }
      }
      if (node.relations != null) {
        neighbours.addAll(node.relations.keySet());
      }
      if (node.relatedBy != null) {
        neighbours.addAll(node.relatedBy);
      }
    }
    entities.forEach((long entity) -> neighbours.remove(entity));
    return neighbours;
  }
}
