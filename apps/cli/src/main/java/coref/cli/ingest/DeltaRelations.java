package coref.cli.ingest;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import coref.batch.registers.Edge;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.mentions.Relation;
import coref.model.mentions.RelationJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Works out which relations the mentions have after a delta, as a load of the whole data set would
 * leave them. It hears all of the delta, and then {@linkplain #plan plans} by what is stored. A
 * relation with an id is a record of its own, and one without belongs to its party's record. See
 * journal/relations-in-a-delta.md.
 */
final class DeltaRelations implements InputObserver {
  private static final Comparator<Relation> ORDER =
      Comparator.comparing(Relation::other).thenComparing(Relation::toString);

  /** The parties that the delta sends, as JSON, which takes little memory. */
  private final Map<String, byte[]> sent = new HashMap<>();

  private final Map<String, List<Edge>> changed = new TreeMap<>();
  private final Set<String> deleted = new HashSet<>();
  private final Set<String> deletedRelations = new HashSet<>();

  /** By mention, all that it is to state. Those that it lacks keep what they have. */
  private final Map<String, Set<Relation>> planned = new TreeMap<>();

  private final StoredRecords stored;
  private final boolean sharesIds;
  private long leftOut;

  DeltaRelations(StoredRecords stored, boolean sharesIds) {
    this.stored = stored;
    this.sharesIds = sharesIds;
  }

  @Override
  public void mention(Mention party) {
    deleted.remove(party.id());
    sent.put(party.id(), MentionJson.toBytes(party));
  }

  @Override
  public void deletion(String id) {
    sent.remove(id);
    changed.remove(id);
    deleted.add(id);
  }

  @Override
  public void changedRelations(Map<String, List<Edge>> byId) {
    changed.putAll(byId);
    byId.keySet().forEach(deleted::remove);
  }

  /** What its ids have before their first colon, which may be empty. */
  String source() {
    return Mention.feedOf(
        Iterables.getFirst(Iterables.concat(sent.keySet(), changed.keySet(), deleted), ""));
  }

  /** Sends some of the delta's parties as they stand, and waits until a snapshot has them. */
  interface Sender {
    void sendNow(Set<String> ids) throws IOException, InterruptedException;
  }

  /** A withdrawn party returns in its highest revision, which can be read only once it is back. */
  private void fetchNamed(Sender sender) throws IOException, InterruptedException {
    stored.fetch(
        Sets.union(sent.keySet(), Sets.union(changed.keySet(), deleted)),
        it -> RelationJson.isStatedBy(it) || isCorrected(it) || isStranger(it));
    Set<String> returning =
        new HashSet<>(Maps.filterValues(stored.withdrawn(), revision -> revision > 0).keySet());
    returning.retainAll(sent.keySet());
    if (!returning.isEmpty()) {
      sender.sendNow(returning);
      stored.fetch(returning, it -> true);
    }
  }

  /** Call it when a snapshot has all that was sent before. */
  void plan(Sender sender) throws IOException, InterruptedException {
    fetchNamed(sender);
    List<Edge> homeless = new ArrayList<>();
    changed.values().forEach(homeless::addAll);
    for (Mention holder : new TreeMap<>(stored.mentions()).values()) {
      Set<Relation> kept = keptOf(holder);
      if (deleted.contains(holder.id())) {
        kept.stream()
            .filter(it -> it.id() != null)
            .forEach(it -> homeless.add(new Edge(holder.id(), it)));
        kept.removeIf(it -> it.id() != null);
      }
      // A corrected body may return, and must not bring back what has changed since.
      if (!deleted.contains(holder.id()) || isCorrected(holder)) {
        planned.put(holder.id(), kept);
      }
    }
    stored.fetch(unknownEndsOf(homeless), it -> true);
    homeless.forEach(this::place);
  }

  /** A delta's row has no revision, and so loses to a mention that was given one. */
  private static boolean isCorrected(Mention mention) {
    return mention.revision() > 0;
  }

  /** A row that names another party becomes a conflict, and the stored body stays. */
  private boolean isStranger(Mention mention) {
    return !sharesIds
        && sent.containsKey(mention.id())
        && PartyComparison.areStrangers(rowOf(mention.id()), mention);
  }

  private boolean isReplaced(Mention mention) {
    return sent.containsKey(mention.id()) && !isCorrected(mention) && !isStranger(mention);
  }

  private Mention rowOf(String id) {
    byte[] row = sent.get(id);
    return MentionJson.parse(row, 0, row.length);
  }

  /** Those relations of a party of the delta that have no id. */
  private Set<Relation> ownOf(String id) {
    Set<Relation> own = new HashSet<>(RelationJson.of(rowOf(id)));
    own.removeIf(it -> it.id() != null);
    return own;
  }

  private Set<Relation> keptOf(Mention holder) {
    boolean isReplaced = isReplaced(holder);
    Set<Relation> kept = isReplaced ? ownOf(holder.id()) : new HashSet<>();
    for (Relation relation : RelationJson.of(holder)) {
      if (deleted.contains(relation.id())) {
        deletedRelations.add(relation.id());
      } else if (relation.id() == null ? !isReplaced : !changed.containsKey(relation.id())) {
        kept.add(relation);
      }
    }
    return kept;
  }

  private Set<String> unknownEndsOf(List<Edge> edges) {
    Set<String> ends = new HashSet<>();
    edges.forEach(edge -> ends.addAll(List.of(edge.holder(), edge.relation().other())));
    ends.removeIf(id -> sent.containsKey(id) || deleted.contains(id) || planned.containsKey(id));
    return ends;
  }

  /** What an erased party would hold is dropped with it. */
  private void place(Edge edge) {
    if (!stored.isErased(edge.holder()) && !give(edge) && !give(edge.reversed())) {
      leftOut++;
    }
  }

  private boolean give(Edge edge) {
    Mention old = stored.mentions().get(edge.holder());
    if (deleted.contains(edge.holder()) || (old == null && !sent.containsKey(edge.holder()))) {
      return false;
    }
    Set<Relation> own =
        planned.computeIfAbsent(edge.holder(), id -> old == null ? ownOf(id) : keptOf(old));
    if (own.size() < RelationJson.MAX_PER_MENTION) {
      own.add(edge.relation());
    }
    return own.contains(edge.relation());
  }

  /** A party of the delta, as it is to be sent. */
  Mention completed(Mention party) {
    Mention old = stored.mentions().get(party.id());
    if (deleted.contains(party.id()) || (old != null && !isReplaced(old))) {
      return party;
    }
    return withRelations(
        party, planned.containsKey(party.id()) ? planned.get(party.id()) : ownOf(party.id()));
  }

  /**
   * The stored mentions that have to be sent again, since their relations change.
   *
   * @param ofDeleted whether to give those that the delta deletes, or the others. They have to be
   *     stored last, or else a kill could lose a relation on its way to the other end
   */
  List<Mention> rewritten(boolean ofDeleted) {
    List<Mention> others = new ArrayList<>();
    planned.forEach(
        (id, relations) -> {
          Mention old = stored.mentions().get(id);
          if (old != null
              && deleted.contains(id) == ofDeleted
              && !isReplaced(old)
              && !relations.equals(Set.copyOf(RelationJson.of(old)))) {
            others.add(withRelations(old, relations));
          }
        });
    return others;
  }

  private static Mention withRelations(Mention mention, Set<Relation> relations) {
    return RelationJson.with(mention, relations.stream().sorted(ORDER).toList());
  }

  /** The ids of the stored relations that the delta deletes. */
  Set<String> deletedRelations() {
    return deletedRelations;
  }

  /** For the user. */
  List<String> notes() {
    List<String> notes = new ArrayList<>();
    if (changed.size() + deletedRelations.size() > 0) {
      notes.add(
          "Relations added or changed: %d, deleted: %d."
              .formatted(changed.size(), deletedRelations.size()));
    }
    if (leftOut > 0) {
      notes.add(
          "Relations left out, since neither end is a person or company with room for it: "
              + leftOut
              + ".");
    }
    return notes;
  }
}
