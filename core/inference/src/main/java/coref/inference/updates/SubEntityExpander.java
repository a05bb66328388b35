package coref.inference.updates;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.context.InferenceSettings;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.EntityIds;
import coref.inference.schema.EntityMembers.MemberPage;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.SubEntityCollapser;
import coref.inference.subentities.UnpackedEntity;
import coref.model.Summary;
import coref.model.comparison.FixedPoint;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Expands collapsed sub-entities, so that the search can split them. The sampler moves a collapsed
 * sub-entity only as a whole, and so cannot correct a false merge inside one. Its owner marks such
 * mentions, and {@link coref.inference.stages.attach.SendExpansionsStage}, or else the next epoch,
 * treats them as revised: each starts alone again. The marks are sent with a round's {@link
 * EntityUpdates}, and need no stage of their own.
 *
 * <p>A large expansion takes one worker seconds, and seldom changes anything. In a large cluster
 * even a small one costs all workers some stages. So in a small epoch its marks are only
 * <i>queued</i>: they stay in the table and have no effect, until a later epoch {@linkplain
 * #release releases} them. See journal/queued-expansions.md.
 */
public final class SubEntityExpander {

  /** For one entity at a time, since its home is sent each of them. */
  private static final int MAX_MENTIONS = 1 << 14;

  /** An expansion of more mentions than this is large. */
  private static final int MAX_MENTIONS_AT_ONCE = 1 << 10;

  /** Errors in the data make fewer than one in this many mentions contradict their entity. */
  private static final int MENTIONS_PER_DATA_ERROR = 8;

  /**
   * A former name is one conflicting value, and errors in the data add one in some dozens of
   * mentions.
   */
  private static final int MIN_CONFLICTING_VALUES = 3;

  private static final int MENTIONS_PER_CONFLICTING_VALUE = 64;

  /** A large entity often sheds up to one in this many of its mentions, and is right otherwise. */
  private static final int MENTIONS_PER_STRAY = 32;

  /** The most entities that one shard expands at a time. The largest go first. */
  private static final int MAX_ENTITIES_PER_SHARD = 4;

  /** About what a value weighs that few entities have. */
  private static final long TELLING = 5L * FixedPoint.NAT;

  /** From so many mentions on, that is not enough: see {@link #telling}. */
  private static final int MIN_DOUBTFUL_SIZE = 128;

  /**
   * The row of a mark. That of a queued one is a positive byte. That of a mention to be transferred
   * is the id of its target.
   */
  private static final byte[] EXPAND = {0};

  private static final byte[] QUEUED = {1};

  /** A mention's row in {@link InferenceTables#MENTIONS_TO_EXPAND}. */
  public static final Channel<byte[]> MENTION_MARKS = Channel.ofBytes("mention_marks");

  /** The same for the first so many mentions of a page. */
  public record PageMark(long count, byte[] mark) {
    public static final Channel<PageMark> CHANNEL =
        Channel.of(
            "page_marks",
            (it, out) -> out.varint(it.count).bytes(it.mark),
            in -> new PageMark(in.varint(), in.bytes()));
  }

  private SubEntityExpander() {}

  /**
   * Whether the unit is collapsed, and some of its mentions may belong with an outsider: that has
   * telling values that most of the unit's mentions lack.
   */
  public static boolean isDividedBy(MoveUnit unit, Summary outsider) {
    return unit.isCollapsed()
        && unit.size() <= MAX_MENTIONS
        && unit.summary().sharedWithMinority(outsider) >= telling(unit.size(), outsider);
  }

  /**
   * The larger a sub-entity is, the more values of its minorities anyone shares by chance, and the
   * dearer it is to expand. An outsider with no birth date or identifier is mostly just a vague
   * mention of the same party.
   */
  private static long telling(long mentions, Summary outsider) {
    int doublings = Long.SIZE - Long.numberOfLeadingZeros(mentions / MIN_DOUBTFUL_SIZE);
    return TELLING + doublings * (outsider.hasDateOrIdentifier() ? 1L : 3L) * FixedPoint.NAT;
  }

  /** False if no unit of the entity {@link #isDividedBy} the outsider. It unpacks none. */
  public static boolean mayBeDividedBy(Summary entity, Summary outsider) {
    return entity.maxSharedWithMinority(outsider) >= TELLING;
  }

  /** The collapsed units that are divided by a new mention which was kept out of their entity. */
  public static List<MoveUnit> unitsDividedByNewMentions(List<UnpackedEntity> after) {
    List<MoveUnit> divided = new ArrayList<>();
    for (UnpackedEntity entity : after) {
      for (MoveUnit unit : entity.units()) {
        if (unit.isCollapsed()
            && after.stream()
                .filter(other -> !other.units().contains(unit))
                .flatMap(other -> other.units().stream())
                .anyMatch(
                    one -> one.entity() == EntityIds.NONE && isDividedBy(unit, one.summary()))) {
          divided.add(unit);
        }
      }
    }
    return divided;
  }

  /** Whether many mentions contradict the sub-entity that they are collapsed in, in many ways. */
  public static boolean hidesContradictions(List<MoveUnit> units) {
    return isContradictory(units)
        && units.stream().mapToLong(unit -> unit.summary().conflictingValues()).sum()
            >= MIN_CONFLICTING_VALUES + size(units) / MENTIONS_PER_CONFLICTING_VALUE;
  }

  private static boolean isContradictory(List<MoveUnit> units) {
    return units.stream().mapToLong(unit -> unit.summary().conflictingMentions()).sum()
        >= size(units) / MENTIONS_PER_DATA_ERROR;
  }

  /**
   * Whether an entity that was collapsed anew under another model may hold more true entities than
   * its sub-entities show. A very large entity always has the most sub-entities allowed, so their
   * number says nothing.
   */
  public static boolean isDoubtfulAfterRefit(StoredEntity entity) {
    List<MoveUnit> units = entity.units();
    return isFull(units)
        || (entity.size() > SubEntityCollapser.MAX_UNITS
            && (isContradictory(units) || entity.summary().hasRivalName()));
  }

  /**
   * If an entity had the most sub-entities allowed and has split between them, by more than a few
   * strays, its collapsed units; otherwise none. Those units may still mix several true entities,
   * and after the split nothing would show that.
   */
  public static List<MoveUnit> unitsIfSplitWhenFull(
      StoredEntity before, List<UnpackedEntity> after) {
    if (before.size() <= SubEntityCollapser.MAX_UNITS) {
      return List.of();
    }
    List<MoveUnit> collapsed = new ArrayList<>();
    long largest = 0;
    for (UnpackedEntity successor : after) {
      List<MoveUnit> inherited =
          successor.units().stream()
              .filter(unit -> unit.isCollapsed() && unit.entity() == before.id())
              .toList();
      collapsed.addAll(inherited);
      largest = Math.max(largest, size(inherited));
    }
    boolean split = size(collapsed) - largest > size(collapsed) / MENTIONS_PER_STRAY;
    return split && isFull(collapsed) ? collapsed : List.of();
  }

  /** Whether the units have no room for another sub-entity, and can be expanded at once. */
  public static boolean isFull(List<MoveUnit> units) {
    return SubEntityCollapser.isFull(units) && size(units) <= MAX_MENTIONS;
  }

  private static long size(List<MoveUnit> units) {
    return units.stream().mapToLong(MoveUnit::size).sum();
  }

  /** Whether they have too many collapsed mentions to be expanded while new ones wait. */
  public static boolean isLarge(List<MoveUnit> units) {
    return size(units.stream().filter(MoveUnit::isCollapsed).toList()) > MAX_MENTIONS_AT_ONCE;
  }

  /** Marks the collapsed mentions, of the most divided sub-entities first, and returns how many. */
  public static long mark(List<MoveUnit> units, boolean queued, Exchange exchange) {
    byte[] mark = queued ? QUEUED : EXPAND;
    Comparator<MoveUnit> mostDividedFirst =
        Comparator.comparingDouble(
            unit -> -(double) unit.summary().conflictingMentions() / unit.size());
    long marked = 0;
    for (MoveUnit unit : units.stream().sorted(mostDividedFirst).toList()) {
      for (MemberPage page : unit.pages()) {
        if (marked + page.size() <= MAX_MENTIONS) {
          exchange.send(PageMark.CHANNEL, page.id(), new PageMark(page.size(), mark));
          marked += page.size();
        }
      }
    }
    return marked;
  }

  /** Marks mentions that are to join another entity, and returns how many. */
  public static long markForTransfer(StoredEntity entity, long target, Exchange exchange) {
    byte[] mark = new ByteWriter().fixed64(target).toBytes();
    long most = entity.mentionsPerStep();
    long marked = 0;
    for (MoveUnit unit : entity.units()) {
      if (!unit.isCollapsed() && marked < most) {
        exchange.send(MENTION_MARKS, unit.handle(), mark);
        marked++;
      }
      for (int i = 0; i < unit.pages().size() && marked < most; i++) {
        MemberPage page = unit.pages().get(i);
        long count = Math.min(page.size(), most - marked);
        exchange.send(PageMark.CHANNEL, page.id(), new PageMark(count, mark));
        marked += count;
      }
    }
    return marked;
  }

  /** The entity that the mention is marked to join, or {@link EntityIds#NONE}. */
  public static long targetOf(long handle, Shard shard) {
    byte[] mark = shard.get(InferenceTables.MENTIONS_TO_EXPAND, handle);
    return mark == null || mark.length == EXPAND.length
        ? EntityIds.NONE
        : new ByteReader(mark).fixed64();
  }

  public static boolean isMarked(long handle, Shard shard) {
    byte[] mark = shard.get(InferenceTables.MENTIONS_TO_EXPAND, handle);
    return mark != null && !isQueued(mark);
  }

  private static boolean isQueued(byte[] mark) {
    return mark.length == EXPAND.length && mark[0] > 0;
  }

  /** The marked mentions of a shard, ascending, without those that are only queued. */
  public static LongSortedSet marked(Shard shard) {
    return new LongRBTreeSet(handlesWith(mark -> !isQueued(mark), shard));
  }

  private static LongList handlesWith(Predicate<byte[]> wanted, Shard shard) {
    LongList handles = new LongArrayList();
    shard.scan(
        InferenceTables.MENTIONS_TO_EXPAND,
        (handle, mark) -> !wanted.test(mark) || handles.add(handle));
    return handles;
  }

  /**
   * Turns queued marks into ordinary ones, and returns how many stay queued. An entity may have
   * been queued on several days, and its home takes little more than one expansion at a time.
   */
  public static long release(ShardLookup lookup, Shard shard) {
    long share = MAX_MENTIONS / shard.sharding().shards() + 1;
    long most = share + (long) (4 * Math.sqrt((double) share));
    Long2LongOpenHashMap released = new Long2LongOpenHashMap();
    long left = 0;
    for (long handle : handlesWith(SubEntityExpander::isQueued, shard)) {
      if (released.addTo(lookup.assignment(handle).entity(), 1) < most) {
        shard.put(InferenceTables.MENTIONS_TO_EXPAND, handle, EXPAND);
      } else {
        left++;
      }
    }
    return left;
  }

  /**
   * Those that are wanted, but of each entity only as much text as its home can take from all
   * shards.
   */
  public static LongSortedSet markedWithinBudget(
      Shard shard, ShardLookup lookup, InferenceSettings settings, LongPredicate wanted) {
    long maxBytes = settings.textBytes() / MAX_ENTITIES_PER_SHARD / shard.sharding().shards();
    long maxDecidedBytes = settings.movableBytes() / 2 / shard.sharding().shards();
    Long2LongOpenHashMap bytes = new Long2LongOpenHashMap();
    LongSortedSet handles = new LongRBTreeSet();
    for (long handle : marked(shard)) {
      long entity = lookup.assignment(handle).entity();
      if (!wanted.test(handle)) {
        continue;
      }
      int length = shard.get(InferenceTables.MENTIONS, handle).length;
      // Those that decisions name are regrouped afterwards, which should take a single step.
      boolean fits =
          shard.get(InferenceTables.CONSTRAINTS, handle) == null
              ? bytes.addTo(entity, length) < maxBytes
              : bytes.addTo(EntityIds.NONE, length) < maxDecidedBytes;
      if (fits) {
        handles.add(handle);
      }
    }
    return handles;
  }

  /**
   * Forgets the marks, once {@link coref.inference.stages.attach.SummarizeMentionsStage} has acted
   * on them for the last time. The queued ones stay.
   */
  public static void clearDone(Shard shard) {
    LongList done = handlesWith(mark -> !isQueued(mark), shard);
    if (!done.isEmpty() && handlesWith(SubEntityExpander::isQueued, shard).isEmpty()) {
      shard.clear(InferenceTables.MENTIONS_TO_EXPAND);
    } else {
      done.forEach((long handle) -> unmark(handle, shard));
    }
  }

  /** Forgets all marks, the queued ones too. */
  public static void clear(Shard shard) {
    if (!handlesWith(any -> true, shard).isEmpty()) {
      shard.clear(InferenceTables.MENTIONS_TO_EXPAND);
    }
  }

  /** A mark says nothing of another body. */
  public static void unmarkRevised(Shard shard) {
    for (long handle : marked(shard)) {
      if (shard.get(InferenceTables.CHANGES, handle) != null) {
        unmark(handle, shard);
      }
    }
  }

  public static void unmark(long handle, Shard shard) {
    shard.delete(InferenceTables.MENTIONS_TO_EXPAND, handle);
  }

  /** Passes marks on from pages to their mentions, and stores those that have arrived. */
  public static void apply(ShardLookup lookup, Shard shard, Exchange exchange) {
    exchange.forEach(
        PageMark.CHANNEL,
        (page, marked) ->
            Arrays.stream(lookup.page(page))
                .limit(marked.count)
                .forEach(handle -> exchange.send(MENTION_MARKS, handle, marked.mark)));
    exchange.forEach(
        MENTION_MARKS,
        (handle, mark) -> {
          if (!isQueued(mark) || shard.get(InferenceTables.MENTIONS_TO_EXPAND, handle) == null) {
            shard.put(InferenceTables.MENTIONS_TO_EXPAND, handle, mark);
          }
        });
  }
}
