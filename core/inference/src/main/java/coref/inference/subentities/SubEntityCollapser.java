package coref.inference.subentities;

import coref.common.ThreadPools;
import coref.inference.schema.EntityMembers.MemberPage;
import coref.model.Model;
import coref.model.Summary;
import coref.model.comparison.FixedPoint;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Collapses a large entity into a few sub-entities, so that moving or changing it does not cost
 * time in its size.
 *
 * <p>It is leader clustering from a few {@linkplain #takeSeeds seeds}: each unit joins the
 * sub-entity that it suits best, and one that suits none by a wide margin starts another. So the
 * boundaries between sub-entities lie where the entity is weakest, and later evidence can still
 * split it there.
 */
public final class SubEntityCollapser {
  /** An entity of up to this many units is left as it is. */
  public static final int MAX_UNITS = 20;

  private static final int MAX_SUB_ENTITIES = 8;

  /**
   * Up to so many, entities that a "same" has joined share no sub-entity, so that it can be undone.
   */
  private static final int MAX_KEPT_APART = 16;

  /** Fewer than all, so that an entity {@linkplain #isFull is full} only if it is in doubt. */
  private static final int MAX_SEEDS = 6;

  /** So many of the mentions stand for all when seeds are chosen. */
  private static final int SEED_CANDIDATES = 24;

  /** What a further seed has to explain, for each that there is already. */
  private static final long MIN_EXPLAINED = 5L * FixedPoint.NAT;

  private static final int MAX_KEYS = 512;
  private static final int PAGE_HANDLES = 4096;
  private static final long MARGIN = 3L * FixedPoint.NAT;

  private SubEntityCollapser() {}

  /** Whether an entity of these units is stored as it is. */
  public static boolean areBelowLimit(List<MoveUnit> units) {
    int collapsed = 0;
    for (MoveUnit unit : units) {
      collapsed += unit.isCollapsed() ? 1 : 0;
    }
    return units.size() <= MAX_UNITS && collapsed <= MAX_SUB_ENTITIES;
  }

  /** Whether there was no room for another sub-entity, so that one may hold unrelated mentions. */
  public static boolean isFull(List<MoveUnit> units) {
    return units.stream().filter(MoveUnit::isCollapsed).count() >= MAX_SUB_ENTITIES;
  }

  /**
   * The units to store for the entity. It takes over the summaries of those that were collapsed.
   *
   * @param pageWriter stores a page of handles, and returns its id
   */
  public static List<MoveUnit> collapse(
      long entity, List<MoveUnit> units, Model model, ToLongFunction<long[]> pageWriter) {
    if (areBelowLimit(units)) {
      return units;
    }
    // Large and well-described units go first, so that the sparse ones join them.
    List<MoveUnit> ordered = new ArrayList<>(units);
    ordered.sort(
        Comparator.comparingLong(MoveUnit::size)
            .thenComparingInt(unit -> unit.keys().length)
            .reversed());
    List<SubEntity> subEntities = new ArrayList<>();
    for (MoveUnit seed : takeSeeds(ordered)) {
      SubEntity own = new SubEntity(seed.isCollapsed() ? seed.summary() : model.empty());
      own.add(seed);
      subEntities.add(own);
    }
    for (MoveUnit unit : ordered) {
      ThreadPools.checkInterrupted();
      SubEntity best = null;
      long most = subEntities.size() < MAX_SUB_ENTITIES ? MARGIN : Long.MIN_VALUE;
      for (SubEntity subEntity : subEntities) {
        if (subEntities.size() < MAX_KEPT_APART && subEntity.summary.wasJoinedTo(unit.summary())) {
          continue;
        }
        long gain = subEntity.summary.gainAbove(unit.summary(), most);
        if (gain > most) {
          most = gain;
          best = subEntity;
        }
      }
      if (best == null) {
        best = new SubEntity(unit.isCollapsed() ? unit.summary() : model.empty());
        subEntities.add(best);
      }
      best.add(unit);
    }
    return subEntities.stream().map(subEntity -> subEntity.toUnit(entity, pageWriter)).toList();
  }

  /**
   * Takes out the units that each start a sub-entity, however well they suit the others: the first
   * few that are collapsed already, and then each time the mention that explains most of what the
   * seeds so far do not. So relatives who share a home, but not an employer, can be parted later.
   */
  private static List<MoveUnit> takeSeeds(List<MoveUnit> units) {
    List<MoveUnit> seeds = new ArrayList<>(List.of(units.remove(0)));
    while (seeds.size() < MAX_SEEDS && !units.isEmpty() && units.get(0).isCollapsed()) {
      seeds.add(units.remove(0));
    }
    MoveUnit[] drawn = seeds.size() == MAX_SEEDS ? new MoveUnit[0] : candidates(units, seeds);
    int count = drawn.length;
    long[] explained = new long[count];
    long[][] gains = new long[count][count];
    for (int i = 0; i < count; i++) {
      Summary summary = drawn[i].summary();
      explained[i] = bestGain(summary, seeds);
      for (int j = 0; j <= i; j++) {
        gains[i][j] = summary.gain(drawn[j].summary());
        gains[j][i] = gains[i][j];
      }
    }
    while (seeds.size() < MAX_SEEDS) {
      int best = explainingMost(gains, explained, MIN_EXPLAINED * seeds.size());
      if (best < 0) {
        break;
      }
      units.remove(drawn[best]);
      seeds.add(drawn[best]);
      Arrays.setAll(explained, i -> Math.max(explained[i], gains[best][i]));
    }
    return seeds;
  }

  /** A few of the mentions: half drawn evenly, and half that are least like the seeds. */
  private static MoveUnit[] candidates(List<MoveUnit> units, List<MoveUnit> seeds) {
    record Other(MoveUnit unit, long unexplained) {}
    List<MoveUnit> mentions = units.stream().filter(unit -> !unit.isCollapsed()).toList();
    if (mentions.size() <= SEED_CANDIDATES) {
      return mentions.toArray(MoveUnit[]::new);
    }
    List<MoveUnit> drawn = new ArrayList<>();
    List<Other> others = new ArrayList<>();
    int step = 1 + 2 * mentions.size() / SEED_CANDIDATES;
    for (int i = 0; i < mentions.size(); i++) {
      Summary summary = mentions.get(i).summary();
      if (i % step == 0) {
        drawn.add(mentions.get(i));
      } else {
        others.add(new Other(mentions.get(i), summary.gain(summary) - bestGain(summary, seeds)));
      }
    }
    others.sort(Comparator.comparingLong(Other::unexplained).reversed());
    others.stream().limit(SEED_CANDIDATES / 2).forEach(other -> drawn.add(other.unit));
    return drawn.toArray(MoveUnit[]::new);
  }

  private static long bestGain(Summary mention, List<MoveUnit> seeds) {
    return seeds.stream().mapToLong(seed -> seed.summary().gain(mention)).max().orElseThrow();
  }

  /**
   * The mention that the others would gain most by having as a seed, or -1 if that is too little.
   */
  private static int explainingMost(long[][] gains, long[] explained, long least) {
    int best = -1;
    long most = least;
    for (int seed = 0; seed < gains.length; seed++) {
      long more = 0;
      for (int i = 0; i < explained.length; i++) {
        more += Math.max(0, gains[seed][i] - explained[i]);
      }
      if (more > most) {
        most = more;
        best = seed;
      }
    }
    return best;
  }

  private static final class SubEntity {
    private final Summary summary;
    private final List<MemberPage> pages = new ArrayList<>();
    private final LongArrayList handles = new LongArrayList();
    private final LongLinkedOpenHashSet keys = new LongLinkedOpenHashSet();
    private final Long2IntLinkedOpenHashMap mentionKeys = new Long2IntLinkedOpenHashMap();
    private long unpublished;

    SubEntity(Summary summary) {
      this.summary = summary;
    }

    void add(MoveUnit unit) {
      if (unit.summary() != summary) {
        summary.add(unit.summary());
      }
      unpublished += unit.unpublished();
      pages.addAll(unit.pages());
      if (!unit.isCollapsed()) {
        handles.add(unit.handle());
      }
      for (long key : unit.keys()) {
        if (!unit.isCollapsed()) {
          mentionKeys.addTo(key, 1);
        } else if (keys.size() < MAX_KEYS) {
          keys.add(key);
        }
      }
    }

    /**
     * Keys that were collapsed before are kept, and the commonest new ones fill what room is left.
     */
    MoveUnit toUnit(long entity, ToLongFunction<long[]> pageWriter) {
      LongArrayList offered = new LongArrayList(mentionKeys.keySet());
      offered.sort((long a, long b) -> mentionKeys.get(b) - mentionKeys.get(a));
      for (int i = 0; i < offered.size() && keys.size() < MAX_KEYS; i++) {
        keys.add(offered.getLong(i));
      }
      for (int from = 0; from < handles.size(); from += PAGE_HANDLES) {
        int to = Math.min(handles.size(), from + PAGE_HANDLES);
        pages.add(
            new MemberPage(
                pageWriter.applyAsLong(handles.subList(from, to).toLongArray()), to - from));
      }
      return MoveUnit.collapsed(entity, pages, summary, keys.toLongArray(), unpublished);
    }
  }
}
