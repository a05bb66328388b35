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
 * The whole entities that one worker owns: a partition of parts, numbered in the order given.
 * Nobody else holds any of them, so every delta is exact without a lock.
 */
public final class OwnedEntities {
  private final Model model;
  private final List<MoveUnit> parts = new ArrayList<>();
  private final OwnedEntity[] entityOf;
  private final int[] position;
  private int count;

  /** An entity while it is sampled. */
  public static final class OwnedEntity {
    public final IntArrayList parts = new IntArrayList(4);

    /** While the entity has one part it borrows that part's summary, which is never changed. */
    public Summary summary;

    boolean borrowed;

    // The notes of CandidateSampler and of WorkQueue.
    int drawn;
    int votedIn;
    float votes;
    public boolean awaitsMerges;
    public boolean awaitsSplits;
    public long sizeWhenVisited;
    public long dissentWhenVisited;
  }

  /** Takes over the sums. */
  public OwnedEntities(Model model, List<UnpackedEntity> entities) {
    this.model = model;
    entities.forEach(entity -> parts.addAll(entity.parts()));
    entityOf = new OwnedEntity[parts.size()];
    position = new int[parts.size()];
    int next = 0;
    for (UnpackedEntity whole : entities) {
      OwnedEntity entity = new OwnedEntity();
      for (int i = 0; i < whole.parts().size(); i++) {
        enlist(next++, entity);
      }
      entity.borrowed = whole.borrowed();
      entity.summary = whole.summary();
      entity.dissentWhenVisited = entity.summary.dissent();
      entity.sizeWhenVisited = entity.summary.size();
    }
    count = entities.size();
  }

  public int parts() {
    return parts.size();
  }

  /** How many entities. */
  int count() {
    return count;
  }

  public MoveUnit part(int part) {
    return parts.get(part);
  }

  /** The sum of the entities' scores. */
  public long score() {
    long score = 0;
    for (int part = 0; part < parts(); part++) {
      score += position[part] == 0 ? entityOf[part].summary.score() : 0;
    }
    return score;
  }

  /** Each entity's parts, ascending, in the order of their first parts. */
  public List<int[]> partition() {
    List<int[]> entities = new ArrayList<>(count);
    boolean[] listed = new boolean[parts()];
    for (int part = 0; part < listed.length; part++) {
      if (!listed[part]) {
        int[] members = entityOf[part].parts.toIntArray();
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
        entity.add(parts.get(member));
      }
      OwnedEntity sampled = entityOf[members[0]];
      entities.add(new UnpackedEntity(entity, sampled.summary, sampled.borrowed));
    }
    return entities;
  }

  public OwnedEntity entityOf(int part) {
    return entityOf[part];
  }

  Summary summaryOf(int part) {
    return parts.get(part).summary();
  }

  /** The summary of some parts, for reading only: that of a single part is not copied. */
  Summary sum(IntList some) {
    if (some.size() == 1) {
      return summaryOf(some.getInt(0));
    }
    Summary sum = model.empty();
    for (int i = 0; i < some.size(); i++) {
      sum.add(summaryOf(some.getInt(i)));
    }
    return sum;
  }

  /** A summary of one part that may be added to. */
  Summary copyOf(int part) {
    Summary copy = model.empty();
    copy.add(summaryOf(part));
    return copy;
  }

  /** Moves parts of one entity into another, or into a new one if that is null. Returns it. */
  public OwnedEntity move(IntList moved, OwnedEntity target) {
    OwnedEntity source = entityOf[moved.getInt(0)];
    boolean whole = moved.size() == source.parts.size();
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
      target.borrowed = whole ? source.borrowed : moved.size() == 1;
    } else {
      if (target.borrowed) {
        target.summary = copyOf(target.parts.getInt(0));
        target.borrowed = false;
      }
      target.summary.add(summary);
    }
    for (int i = 0; i < moved.size(); i++) {
      int part = moved.getInt(i);
      int last = source.parts.popInt();
      if (last != part) {
        source.parts.set(position[part], last);
        position[last] = position[part];
      }
      enlist(part, target);
    }
    return target;
  }

  private void enlist(int part, OwnedEntity entity) {
    entityOf[part] = entity;
    position[part] = entity.parts.size();
    entity.parts.add(part);
  }
}
