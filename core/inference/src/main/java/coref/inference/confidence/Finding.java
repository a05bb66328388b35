package coref.inference.confidence;

import coref.dataflow.codec.Hashes;
import coref.inference.schema.EntityMembers;
import coref.inference.subentities.MoveUnit;
import coref.model.tuning.Question;
import coref.model.tuning.Tuning;
import java.util.List;

/** A doubt, and the two sets of mentions that it is about. Of a cut, the second is the smaller. */
public record Finding(Doubt doubt, Side first, Side second) {
  /** Some of an entity's mentions, or with null for {@code members} all of them. */
  public record Side(long entity, long size, EntityMembers members) {
    static Side of(long entity, List<MoveUnit> units) {
      EntityMembers members =
          new EntityMembers(
              units.stream()
                  .filter(unit -> !unit.isCollapsed())
                  .mapToLong(MoveUnit::handle)
                  .toArray(),
              units.stream().flatMap(unit -> unit.pages().stream()).toList());
      return new Side(entity, members.size(), members);
    }
  }

  /** Takes the tuning that it was found under. */
  public Question question(Tuning tuning) {
    return Question.of(doubt.type(), subject(), doubt.terms(), tuning);
  }

  int subject() {
    return (int) Hashes.of(first.entity, second.entity);
  }

  public List<Side> sides() {
    return List.of(first, second);
  }

  /**
   * Whether a list of all entities' findings has this one. Both entities may find a merge, and the
   * smaller one's counts, since the blocking index lists the largest entities of a key.
   */
  public boolean isListed() {
    return first.entity == second.entity
        || (first.size == second.size ? first.entity < second.entity : first.size < second.size);
  }
}
