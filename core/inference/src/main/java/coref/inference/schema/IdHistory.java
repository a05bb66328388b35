package coref.inference.schema;

import coref.dataflow.RowReader;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How many mentions an id has named in each snapshot, and which entities have them now: its row of
 * {@link InferenceTables#ID_HISTORIES}. An id whose mentions have never changed needs no row. The
 * row has only counts, which each mention's {@link FormerIds} keep true.
 *
 * <pre>
 * row   = the key 2^63 - 1, changes (varint), then three lists, each with its length
 *       | the key 2^63 - 2^24, changes and the views, if mentions have only ever arrived
 * view  = its first epoch less that of the view before, and the same for its size (signed)
 * share = first, end + 1 or 0 if it is open, a tag of role and place, the entity (key) unless the
 *         tag says "this id", "nobody" or "tied", and the count
 * alias = a retired id (key), and how many of this entity's mentions it has named
 * </pre>
 */
public final class IdHistory {
  /** The end of a share whose mentions the id still names. */
  public static final int OPEN = Integer.MAX_VALUE;

  /**
   * In place of an entity: the neighbours of these mentions, which are gone, have parted evenly, or
   * were merged with others of the id.
   */
  public static final long TIED = -2;

  /** Up to this size, every snapshot that differs is a view of its own. */
  private static final long MAX_EXACT_SIZE = 64;

  /** A larger view lasts until one in so many of its mentions has come or gone. */
  private static final long MENTIONS_PER_CHANGE = 8;

  /** No id is this key, with which a row of an older format could begin. It takes five bytes. */
  private static final long ONLY_ARRIVALS = Sharding.shortKey(Long.MAX_VALUE);

  private static final int MAX_ALIASES = 64;
  private static final int HERE = 0;
  private static final int NOBODY = 1;
  private static final int ELSEWHERE = 2;
  private static final int IN_A_TIE = 3;
  private static final int PLACES = 4;

  /**
   * A run of snapshots. Only the mentions that the id named in all of them count for an entity,
   * against the largest size, so an entity that has half of the view has half of each snapshot.
   *
   * @param size 0 while the id was retired
   */
  public record View(long start, long size) {}

  /** What a mention's period under the id stands for. */
  public enum Role {
    /** Its first period, by which each mention is counted once. */
    FIRST,
    /** It had left the id before, and came back. */
    REPEATED,
    /** It has since been erased, or corrected to another party. */
    GONE
  }

  /**
   * The mentions that count in the views from {@code first} to before {@code end}, and for this
   * entity, which may be {@link EntityIds#NONE} or {@link #TIED}.
   */
  public record Share(long entity, int first, int end, Role role) {
    private static int compare(Share one, Share other) {
      int order = Long.compare(one.entity, other.entity);
      order = order != 0 ? order : Integer.compare(one.first, other.first);
      order = order != 0 ? order : Integer.compare(one.end, other.end);
      return order != 0 ? order : one.role.compareTo(other.role);
    }

    public boolean countsIn(int view) {
      return first <= view && view < end;
    }

    public Share in(long other) {
      return new Share(other, first, end, role);
    }
  }

  private final long id;
  private final List<View> views = new ArrayList<>();
  private final NavigableMap<Share, Long> shares = new TreeMap<>(Share::compare);
  private final Map<Long, Long> aliases = new TreeMap<>();

  /** How many mentions have come or gone during the last view. */
  private long changes;

  public IdHistory(long id) {
    this.id = id;
  }

  /** It has no views if the id has no row. */
  public static IdHistory of(RowReader home, long id) {
    byte[] row = home.get(InferenceTables.ID_HISTORIES, id);
    return row == null ? new IdHistory(id) : fromRow(id, row);
  }

  /** A row from before format 10 gives no views. The upgrade counts them anew. */
  public static IdHistory fromRow(long id, byte[] row) {
    IdHistory history = new IdHistory(id);
    ByteReader in = new ByteReader(row);
    long form = in.key();
    if (form != FormerIds.MARKER && form != ONLY_ARRIVALS) {
      return history;
    }
    history.changes = in.varint();
    View view = new View(0, 0);
    for (int left = in.items(); left > 0; left--) {
      view = new View(view.start + in.signed(), view.size + in.signed());
      history.views.add(view);
    }
    if (form == ONLY_ARRIVALS) {
      for (int i = 0; i < history.views.size(); i++) {
        history.shares.put(new Share(id, i, OPEN, Role.FIRST), history.growthIn(i));
      }
      return history;
    }
    for (int left = in.items(); left > 0; left--) {
      history.shares.put(readShare(id, in), in.varint());
    }
    for (int left = in.items(); left > 0; left--) {
      history.aliases.put(in.key(), in.varint());
    }
    return history;
  }

  private static Share readShare(long id, ByteReader in) {
    int first = in.count();
    int end = in.count() - 1;
    int tag = in.count();
    long entity =
        switch (tag % PLACES) {
          case HERE -> id;
          case NOBODY -> EntityIds.NONE;
          case IN_A_TIE -> TIED;
          default -> in.key();
        };
    return new Share(entity, first, end < 0 ? OPEN : end, Role.values()[tag / PLACES]);
  }

  @SuppressWarnings("EnumOrdinal") // The order of the roles is part of the format.
  public byte[] toRow() {
    boolean onlyArrivals = hasOnlyArrivals();
    ByteWriter row = new ByteWriter().key(onlyArrivals ? ONLY_ARRIVALS : FormerIds.MARKER);
    row.varint(changes).varint(views.size());
    View before = new View(0, 0);
    for (View view : views) {
      row.signed(view.start - before.start).signed(view.size - before.size);
      before = view;
    }
    if (onlyArrivals) {
      return row.toBytes();
    }
    row.varint(shares.size());
    shares.forEach(
        (share, count) -> {
          int place = placeOf(share.entity);
          row.varint(share.first).varint(share.end == OPEN ? 0 : share.end + 1L);
          row.varint((long) share.role.ordinal() * PLACES + place);
          (place == ELSEWHERE ? row.key(share.entity) : row).varint(count);
        });
    row.varint(aliases.size());
    aliases.forEach((alias, named) -> row.key(alias).varint(named));
    return row.toBytes();
  }

  /** Whether the shares follow from the views: each view has one, with the mentions that came. */
  private boolean hasOnlyArrivals() {
    if (!aliases.isEmpty() || shares.size() != views.size()) {
      return false;
    }
    int view = 0;
    for (Map.Entry<Share, Long> share : shares.entrySet()) {
      if (!share.getKey().equals(new Share(id, view, OPEN, Role.FIRST))
          || share.getValue() != growthIn(view++)) {
        return false;
      }
    }
    return true;
  }

  private long growthIn(int view) {
    return views.get(view).size - (view == 0 ? 0 : views.get(view - 1).size);
  }

  private int placeOf(long entity) {
    if (entity < 0) {
      return entity == TIED ? IN_A_TIE : NOBODY;
    }
    return entity == id ? HERE : ELSEWHERE;
  }

  public void store(Shard home) {
    if (views.isEmpty() && aliases.isEmpty()) {
      home.delete(InferenceTables.ID_HISTORIES, id);
    } else {
      home.put(InferenceTables.ID_HISTORIES, id, toRow());
    }
  }

  public long id() {
    return id;
  }

  public List<View> views() {
    return views;
  }

  /** How many mentions each share has, in the order of the entities. Change it by {@link #add}. */
  public NavigableMap<Share, Long> shares() {
    return shares;
  }

  /** The largest retired ids that open this entity, each with {@link #named}. */
  public Map<Long, Long> aliases() {
    return aliases;
  }

  /** With 0, the retired id no longer opens this entity. */
  public void setAlias(long alias, long named) {
    aliases.compute(alias, (key, old) -> named > 0 ? named : null);
    if (aliases.size() > MAX_ALIASES) {
      aliases.entrySet().stream()
          .min(Map.Entry.comparingByValue())
          .map(Map.Entry::getKey)
          .ifPresent(aliases::remove);
    }
  }

  /** No count goes below 0, which it could after a salvage. */
  public void add(Share share, long mentions) {
    shares.compute(
        share,
        (key, old) -> {
          long sum = (old == null ? 0 : old) + mentions;
          return sum > 0 ? sum : null;
        });
  }

  /** Gives an id without views its first: it has named the same mentions up to this epoch. */
  public IdHistory orUnchanged(long size, long epoch) {
    if (views.isEmpty() && size > 0) {
      views.add(new View(epoch, size));
      add(new Share(id, 0, OPEN, Role.FIRST), size);
    }
    return this;
  }

  /** The first view that a mention counts in, if it came in this epoch. */
  public int firstViewFrom(long epoch) {
    return viewAt(epoch - 1) + 1;
  }

  /** The view that has this epoch, or -1. */
  public int viewAt(long epoch) {
    int view = views.size() - 1;
    while (view >= 0 && views.get(view).start > epoch) {
      view--;
    }
    return view;
  }

  /** A gap after the snapshots that an upgrade has inferred is no retirement. */
  public boolean wasRetiredAt(long epoch) {
    int view = viewAt(epoch);
    return view >= 0 && views.get(view).size == 0 && FormerId.isDated(views.get(view).start);
  }

  /**
   * Takes a snapshot in which the id names so many mentions, after so many have come or gone. The
   * shares of those that have gone must end with the number of views so far.
   */
  public void addSnapshot(long epoch, long size, long changed) {
    int count = views.size();
    View last = count == 0 ? new View(0, 0) : views.get(count - 1);
    changes += changed;
    if (last.size <= MAX_EXACT_SIZE || changes * MENTIONS_PER_CHANGE > last.size) {
      views.add(new View(epoch, size));
      changes = 0;
      return;
    }
    views.set(count - 1, new View(last.start, Math.max(last.size, size)));
    for (Share ended : shares.keySet().stream().filter(it -> it.end == count).toList()) {
      add(new Share(ended.entity, ended.first, count - 1, ended.role), shares.remove(ended));
    }
  }

  /** How many of the entity's mentions the id has ever named. */
  public long named(long entity) {
    return sharesOf(entity).entrySet().stream()
        .filter(it -> it.getKey().role == Role.FIRST)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  public Map<Share, Long> sharesOf(long entity) {
    return shares.subMap(
        new Share(entity, 0, 0, Role.FIRST), true, new Share(entity, OPEN, OPEN, Role.GONE), true);
  }
}
