package coref.store.compaction;

import coref.dataflow.RowReader;
import coref.dataflow.Table;
import coref.dataflow.TableSet;
import coref.store.lsm.LayerStack;
import coref.store.lsm.SegmentCache;
import coref.store.lsm.ShardView;
import coref.store.segment.DamagedSegment;
import coref.store.segment.FilteredCursor;
import coref.store.segment.Layer;
import coref.store.segment.LayerRow;
import coref.store.segment.MergedCursor;
import coref.store.segment.RowCursor;
import coref.store.snapshot.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * All that can be read of a shard's record. A lost segment gives the blocks that are left of it. In
 * its holes, a key has its row of the last snapshot without that segment, or else the newest
 * beneath. Either may be one that the segment had replaced or deleted. A patch is left out unless
 * the row that it applies to is known.
 */
public final class SurvivingRows implements AutoCloseable {
  private final List<Segment> record;
  private final SegmentCache folder;
  private final Set<Table> omitted;
  private final Map<Segment, Layer> opened = new HashMap<>();
  private final List<Runnable> closers = new ArrayList<>();
  private final List<Layer> stored = new ArrayList<>();
  private final LayerStack rows;

  /**
   * @param record oldest first
   * @param lost by blob
   * @param omitted tables that are left out
   */
  public SurvivingRows(
      List<Segment> record, Map<Long, LostSegment> lost, Set<Table> omitted, SegmentCache folder)
      throws IOException {
    this.record = record;
    this.folder = folder;
    this.omitted = omitted;
    try {
      for (Segment segment : record) {
        stored.add(open(segment, lost.get(segment.blob())));
      }
      for (int i = 0; i < record.size(); i++) {
        Segment segment = record.get(i);
        if (stored.get(i) instanceof DamagedSegment damaged
            && !damaged.isIdentified()
            && seemsMisplaced(damaged, before(damaged, lost.get(segment.blob())))) {
          stored.set(i, DamagedSegment.allHoles(segment.firstKey(), segment.lastKey()));
          opened.put(segment, stored.get(i));
        }
      }
      List<Layer> layers = new ArrayList<>();
      for (int i = 0; i < record.size(); i++) {
        layers.add(withoutOrphanPatches(stored, i));
        if (stored.get(i) instanceof DamagedSegment damaged) {
          layers.add(olderRows(damaged, record.subList(0, i), lost.get(record.get(i).blob())));
        }
      }
      rows = new LayerStack(layers);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  LayerStack rows() {
    return rows;
  }

  /** Whether rows of this table may be lost. */
  public boolean hasHoles(Table table) {
    return stored.stream()
        .anyMatch(
            it -> it instanceof DamagedSegment damaged && !damaged.inDoubt(table.id()).isEmpty());
  }

  /** Whether a damaged file does not name its segment, and so may hold older rows of another. */
  public boolean hasUnidentifiedFile() {
    return stored.stream()
        .anyMatch(
            it ->
                it instanceof DamagedSegment damaged
                    && !damaged.isIdentified()
                    && !damaged.tables().isEmpty());
  }

  /** Visits each row that a lost one may have replaced, in the order of keys for each segment. */
  public void scanInDoubt(Table table, RowReader.Visitor visitor) {
    for (int i = 0; i < stored.size(); i++) {
      if (stored.get(i) instanceof DamagedSegment damaged) {
        List<Layer> above = stored.subList(i + 1, stored.size());
        RowReader.Visitor unlessSettled =
            (key, row) ->
                above.stream().anyMatch(it -> decides(it, table.id(), key))
                    || visitor.visit(key, row);
        damaged
            .inDoubt(table.id())
            .forEach((first, last) -> rows.scan(table, first, last, unlessSettled));
      }
    }
  }

  /**
   * The blob of the newest lost segment that may have had a later row than the one that is left.
   */
  public Optional<Long> holeAbove(Table table, long key) {
    for (int i = stored.size() - 1; i >= 0; i--) {
      if (isInDoubt(stored.get(i), table.id(), key)) {
        return Optional.of(record.get(i).blob());
      }
      if (rowOf(stored.get(i), table.id(), key) != null) {
        break;
      }
    }
    return Optional.empty();
  }

  /** What intact segments of an older snapshot have, or null. The table must have no patches. */
  public byte[] rowIn(List<Segment> older, Table table, long key) {
    try {
      for (int i = older.size() - 1; i >= 0; i--) {
        Segment segment = older.get(i);
        if (segment.firstKey() <= key && key <= segment.lastKey()) {
          LayerRow row = rowOf(open(segment, null), table.id(), key);
          if (row != null) {
            return Layer.isTombstone(row.row()) ? null : row.row();
          }
        }
      }
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads intact segments of an older snapshot, until this is closed. */
  public RowReader rowsIn(List<Segment> older) throws IOException {
    List<Layer> layers = new ArrayList<>();
    for (Segment segment : older) {
      layers.add(open(segment, null));
    }
    return new LayerStack(layers);
  }

  /** Whether it has the key's row, or has the key listed itself. */
  private static boolean decides(Layer layer, int table, long key) {
    return isInDoubt(layer, table, key) || rowOf(layer, table, key) != null;
  }

  private static boolean isInDoubt(Layer layer, int table, long key) {
    return layer instanceof DamagedSegment damaged && !damaged.isIdentified()
        ? damaged.firstKey() <= key && key <= damaged.lastKey()
        : isHole(layer, table, key);
  }

  /**
   * A file that has no row for its keys, or just those of another segment, adds nothing. If it is a
   * misplaced copy, it would hide rows that can be read.
   */
  private boolean seemsMisplaced(DamagedSegment file, List<Layer> before) {
    return file.tables().stream().noneMatch(it -> file.cursor(it.id(), 0, Long.MAX_VALUE).next())
        || Stream.concat(stored.stream(), before.stream())
            .filter(it -> !(it instanceof DamagedSegment damaged) || damaged.isIdentified())
            .anyMatch(file::repeats);
  }

  /** The segments of the last snapshot without the lost one that have any of its keys. */
  private List<Layer> before(DamagedSegment damaged, LostSegment loss) throws IOException {
    List<Layer> before = new ArrayList<>();
    for (Segment segment : loss.before()) {
      if (segment.firstKey() <= damaged.lastKey() && segment.lastKey() >= damaged.firstKey()) {
        // No status lists the loss of one that only that snapshot needs, so none waits for a node.
        if (!opened.containsKey(segment)) {
          openSurvivors(segment, node -> true);
        }
        before.add(opened.get(segment));
      }
    }
    return before;
  }

  private Layer open(Segment segment, LostSegment loss) throws IOException {
    if (!opened.containsKey(segment)) {
      if (loss == null) {
        ShardView view = folder.open(List.of(segment));
        closers.add(view::close);
        opened.put(segment, view.layers().get(0));
      } else {
        openSurvivors(segment, loss.goneNodes()::contains);
      }
    }
    return opened.get(segment);
  }

  private void openSurvivors(Segment segment, Predicate<String> isGone) throws IOException {
    DamagedSegment left = folder.openSurvivors(segment, isGone);
    closers.add(left::close);
    opened.put(segment, left);
  }

  private static boolean isHole(Layer layer, int table, long key) {
    return layer instanceof DamagedSegment damaged && damaged.isHole(table, key);
  }

  private static LayerRow rowOf(Layer layer, int table, long key) {
    return layer.firstKey() <= key && key <= layer.lastKey() ? layer.get(table, key) : null;
  }

  private Layer withoutOrphanPatches(List<Layer> stack, int at) {
    Layer layer = stack.get(at);
    return new View(
        layer,
        withoutOmitted(layer.tables()),
        layer.cleared(),
        (table, first, last) ->
            new FilteredCursor(
                List.of(layer.cursor(table, first, last)).iterator(),
                row -> !row.isPatch() || hasBase(stack.subList(0, at), table, row.key())));
  }

  private List<Table> withoutOmitted(List<Table> tables) {
    return tables.stream().filter(table -> !omitted.contains(table)).toList();
  }

  private static boolean hasBase(List<Layer> beneath, int table, long key) {
    for (int i = beneath.size() - 1; i >= 0 && !isHole(beneath.get(i), table, key); i--) {
      LayerRow older = rowOf(beneath.get(i), table, key);
      if (older != null && !older.isPatch()) {
        return true;
      }
    }
    return false;
  }

  /**
   * What the snapshot before has in the holes. A segment beneath may be of the same epoch as the
   * lost one, so a row there that the snapshot has never seen is newer, and stays.
   */
  private Layer olderRows(DamagedSegment damaged, List<Segment> beneath, LostSegment loss)
      throws IOException {
    List<Layer> before = before(damaged, loss);
    List<Layer> layers =
        IntStream.range(0, before.size()).mapToObj(i -> withoutOrphanPatches(before, i)).toList();
    List<Long> blobs = loss.before().stream().map(Segment::blob).toList();
    LayerStack then = new LayerStack(layers);
    List<Layer> since =
        beneath.stream().filter(it -> !blobs.contains(it.blob())).map(opened::get).toList();
    return new View(
        damaged,
        then.tables(),
        TableSet.NONE,
        (id, first, last) -> {
          Table table = then.tables().stream().filter(it -> it.id() == id).findAny().orElse(null);
          return table == null
              ? new MergedCursor(List.of())
              : new FilteredCursor(
                  damaged.holes(id).entrySet().stream()
                      .filter(hole -> hole.getKey() <= last && hole.getValue() >= first)
                      .map(
                          hole ->
                              then.cursor(
                                  table,
                                  Math.max(first, hole.getKey()),
                                  Math.min(last, hole.getValue()),
                                  true))
                      .iterator(),
                  row -> since.stream().noneMatch(it -> isNew(it, before, id, row.key())));
        });
  }

  private static boolean isNew(Layer layer, List<Layer> before, int table, long key) {
    LayerRow row = rowOf(layer, table, key);
    return row != null
        && before.stream()
            .map(it -> rowOf(it, table, key))
            .noneMatch(
                old -> old != null && (old.isPatch() || Arrays.equals(old.row(), row.row())));
  }

  private interface Cursors {
    RowCursor open(int table, long first, long last);
  }

  /** Other rows, for the keys of a layer. It is made to be scanned. */
  private record View(Layer bounds, List<Table> tables, TableSet cleared, Cursors cursors)
      implements Layer {
    @Override
    public LayerRow get(int table, long key) {
      RowCursor row = cursor(table, key, key);
      return row.next() ? row : null;
    }

    @Override
    public RowCursor cursor(int table, long first, long last) {
      return cursors.open(table, first, last);
    }

    @Override
    public long firstKey() {
      return bounds.firstKey();
    }

    @Override
    public long lastKey() {
      return bounds.lastKey();
    }

    @Override
    public long bytes(int table, long first, long last) {
      return bounds.bytes(table, first, last);
    }
  }

  @Override
  public void close() {
    closers.forEach(Runnable::run);
  }
}
