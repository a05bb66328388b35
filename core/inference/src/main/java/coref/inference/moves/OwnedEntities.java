package coref.inference.moves;

import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.model.Model;
import coref.model.Summary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The whole entities that one worker owns: a partition of units, numbered in the order given.
 * Nobody else holds any of them, so every delta is exact without a lock.
 */
public final class OwnedEntities {
  private final Model model;
  private final List<MoveUnit> units = new ArrayList<>();
  private final OwnedEntity[] entityOf;
  private final int[] position;
  private int count;

  /** An entity while it is sampled. */
  public static final class OwnedEntity {
    public final IntArrayList units = new IntArrayList(4);

    /** While the entity has one unit it borrows that unit's summary, which is never changed. */
    public Summary summary;

    boolean sharesSummary;

    // Scratch fields of CandidateSampler and WorkQueue.
    int drawn;
    int votedIn;
    float votes;
    public boolean awaitsMerges;
    public boolean awaitsSplits;
    public long sizeWhenVisited;
    public long conflictsWhenVisited;
  }

  /** Takes ownership of the entities' summaries, and changes them. */
  public OwnedEntities(Model model, List<UnpackedEntity> entities) {
    this.model = model;
    entities.forEach(entity -> units.addAll(entity.units()));
    entityOf = new OwnedEntity[units.size()];
    position = new int[units.size()];
    int next = 0;
    for (UnpackedEntity unpacked : entities) {
      OwnedEntity entity = new OwnedEntity();
      for (int i = 0; i < unpacked.units().size(); i++) {
        addToEntity(next++, entity);
      }
      entity.sharesSummary = unpacked.shared();
      entity.summary = unpacked.summary();
      entity.conflictsWhenVisited = entity.summary.conflictingMentions();
      entity.sizeWhenVisited = entity.summary.size();
    }
    count = entities.size();
  }

  public int units() {
    return units.size();
  }

  /** How many entities. */
  int count() {
    return count;
  }

  public MoveUnit unit(int unit) {
    return units.get(unit);
  }

  /** The sum of the entities' scores. */
  public long score() {
    long score = 0;
    for (int unit = 0; unit < units(); unit++) {
      score += position[unit] == 0 ? entityOf[unit].summary.score() : 0;
    }
    return score;
  }

  /** Each entity's units, ascending, in the order of their first units. */
  public List<int[]> partition() {
    List<int[]> entities = new ArrayList<>(count);
    boolean[] listed = new boolean[units()];
    for (int unit = 0; unit < listed.length; unit++) {
      if (!listed[unit]) {
        int[] members = entityOf[unit].units.toIntArray();
        Arrays.sort(members);
        for (int member : members) {
          listed[member] = true;
        }
        entities.add(members);
      }
    }
    return entities;
  }

  /** The entities of the {@link #partition}. */
  public List<UnpackedEntity> entities() {
    List<UnpackedEntity> entities = new ArrayList<>(count);
    for (int[] members : partition()) {
      List<MoveUnit> entity = new ArrayList<>(members.length);
      for (int member : members) {
        entity.add(units.get(member));
      }
      OwnedEntity sampled = entityOf[members[0]];
      entities.add(new UnpackedEntity(entity, sampled.summary, sampled.sharesSummary));
    }
    return entities;
  }

  public OwnedEntity entityOf(int unit) {
    return entityOf[unit];
  }

  Summary summaryOf(int unit) {
    return units.get(unit).summary();
  }

  /**
   * The summary of some units of one entity, for reading only: that of a single unit is not copied.
   */
  Summary sum(IntList some) {
    if (some.size() == 1) {
      return summaryOf(some.getInt(0));
    }
    Summary sum = model.empty();
    IntList rest = restIfFewer(some);
    if (rest != null) {
      sum.add(entityOf[some.getInt(0)].summary);
      rest.forEach(unit -> sum.remove(summaryOf(unit)));
    } else {
      some.forEach(unit -> sum.add(summaryOf(unit)));
    }
    return sum;
  }

  /** What their entity would lose if these units left it. It is the same if all the others do. */
  long gainOfSubset(IntList some) {
    IntList rest = restIfFewer(some);
    return entityOf[some.getInt(0)].summary.gainOfSubset(sum(rest == null ? some : rest));
  }

  /** The other units of their entity, if there are any, but fewer. Otherwise null. */
  private IntList restIfFewer(IntList some) {
    IntList all = entityOf[some.getInt(0)].units;
    int count = all.size() - some.size();
    if (count == 0 || count >= some.size()) {
      return null;
    }
    boolean[] isAmong = new boolean[all.size()];
    some.forEach(unit -> isAmong[position[unit]] = true);
    IntList rest = new IntArrayList(count);
    for (int i = 0; i < isAmong.length; i++) {
      if (!isAmong[i]) {
        rest.add(all.getInt(i));
      }
    }
    return rest;
  }

  /** How many mentions some units have. */
  long size(IntList some) {
    long size = 0;
    for (int i = 0; i < some.size(); i++) {
      size += units.get(some.getInt(i)).size();
    }
    return size;
  }

  /** A summary of one unit that may be added to. */
  Summary copyOf(int unit) {
    Summary copy = model.empty();
    copy.add(summaryOf(unit));
    return copy;
  }

  /** Whether the move would break a decision that is obeyed now. */
  public boolean breaksDecision(Move move) {
    OwnedEntity source = entityOf[move.units.getInt(0)];
    if (!source.summary.isConstrained()) {
      return false;
    }
    Summary moved = move.units.size() == source.units.size() ? source.summary : sum(move.units);
    return source.summary.mustStayWith(moved)
        || (move.target != null && move.target.summary.mustStayApartFrom(moved));
  }

  /** Moves units of one entity into another, or into a new one if that is null. Returns it. */
  public OwnedEntity move(IntList moved, OwnedEntity target) {
    OwnedEntity source = entityOf[moved.getInt(0)];
    boolean whole = moved.size() == source.units.size();
    Summary summary = whole ? source.summary : sum(moved);
    if (whole) {
      count--;
    } else {
      source.summary.remove(summary);
    }
    if (target == null) {
      count++;
      target = new OwnedEntity();
      target.summary = summary;
      target.sharesSummary = whole ? source.sharesSummary : moved.size() == 1;
    } else {
      if (target.sharesSummary) {
        target.summary = copyOf(target.units.getInt(0));
        target.sharesSummary = false;
      }
      target.summary.add(summary);
    }
    for (int i = 0; i < moved.size(); i++) {
      int unit = moved.getInt(i);
      int last = source.units.popInt();
      if (last != unit) {
        source.units.set(position[unit], last);
        position[last] = position[unit];
      }
      addToEntity(unit, target);
    }
    return target;
  }

  private void addToEntity(int unit, OwnedEntity entity) {
    entityOf[unit] = entity;
    position[unit] = entity.units.size();
    entity.units.add(unit);
  }
}
