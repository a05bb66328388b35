package coref.batch.registers;

import coref.dataflow.codec.Hashes;
import coref.model.mentions.Relation;
import coref.model.mentions.RelationJson;
import coref.model.mentions.TypeWords;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Collects a file's relations, and gives each to one of its ends that the file has. */
final class RegisterRelations {
  private final LongSet parties = new LongOpenHashSet();
  private final Set<Edge> edges = new HashSet<>();
  private final Map<String, List<Relation>> byHolder = new HashMap<>();
  private long lackingAnEnd;

  /** Notes a record, which can hold relations if its type is that of a person or a company. */
  void addRecord(String id, String type) {
    if (TypeWords.isKnown(type)) {
      parties.add(Hashes.of(id.strip()));
    }
  }

  /**
   * The other end gets the relation only if {@code holder} cannot. Nested files have a relation at
   * both ends, so repeats count once.
   */
  void add(String holder, Relation relation) {
    Edge edge = new Edge(holder, relation);
    if (edge.hasBothEnds()) {
      edges.add(edge);
    } else {
      lackingAnEnd++;
    }
  }

  /** Gives out the relations, and returns notes for the user. */
  List<String> assign() {
    long leftOut = 0;
    long dangling = 0;
    // In an order of their own, so that a file that is sorted otherwise gives the same mentions.
    List<Edge> sorted = new ArrayList<>(edges);
    sorted.sort(
        Comparator.comparing(Edge::holder)
            .thenComparing(it -> it.relation().other())
            .thenComparing(it -> it.relation().toString()));
    for (Edge edge : sorted) {
      boolean isHeld = give(edge) || give(edge.reversed());
      leftOut += isHeld ? 0 : 1;
      dangling += isHeld && !(isParty(edge.holder()) && isParty(edge.relation().other())) ? 1 : 0;
    }
    edges.clear();
    List<String> notes = new ArrayList<>();
    if (sorted.size() > leftOut) {
      notes.add("relations read: " + (sorted.size() - leftOut));
    }
    if (dangling > 0) {
      notes.add(
          "relations with one end that is no person or company of this file, which count once that id is loaded: "
              + dangling);
    }
    if (lackingAnEnd > 0) {
      notes.add("relations left out, since they lack an end: " + lackingAnEnd);
    }
    if (leftOut > 0) {
      notes.add(
          "relations left out, since neither end is a person or company of this file with room for it (put them in one file with their parties): "
              + leftOut);
    }
    return notes;
  }

  private boolean isParty(String id) {
    return parties.contains(Hashes.of(id));
  }

  private boolean give(Edge edge) {
    if (!isParty(edge.holder())) {
      return false;
    }
    List<Relation> own = byHolder.computeIfAbsent(edge.holder(), absent -> new ArrayList<>(1));
    return own.size() < RelationJson.MAX_PER_MENTION && own.add(edge.relation());
  }

  /** The party, with the relations that it holds. */
  Party addTo(Party party) {
    List<Relation> own = byHolder.get(party.first("id"));
    return own == null ? party : party.add(RelationJson.FIELD, RelationJson.format(own));
  }
}
