package coref.store.segment;

import coref.dataflow.Table;
import coref.dataflow.TableSet;
import coref.store.segment.SegmentBytes.Salt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * The blocks of a segment that pass their checks. The others are <em>holes</em>: keys of which it
 * is not known what the segment said. Without its list of tables, its {@link Landmarks} stand in,
 * or its {@link CutContents}, and a table of which they do not tell is one hole.
 *
 * <p>With a {@link Salt}, whatever passes a check is this segment's. An older file is
 * <em>identified</em> only by the list of tables at its end, or by landmarks that add up to its
 * length. Otherwise its rows may be another segment's.
 */
public final class DamagedSegment implements Layer, AutoCloseable {
  private static final BiConsumer<Long, Long> IGNORED = (from, end) -> {};

  /** From the first key of a hole to its last, by table. */
  private final Map<Integer, NavigableMap<Long, Long>> holes = new HashMap<>();

  private final Runnable closeFile;
  private final long firstKey;
  private final long lastKey;

  private final SegmentReader reader;
  private final boolean isIdentified;

  /** Reads the whole file, which it closes in the end. Only these keys count. */
  public DamagedSegment(FileBytes file, int salt, long firstKey, long lastKey) {
    this(file.withSalt(salt), file::close, firstKey, lastKey, IGNORED);
  }

  private DamagedSegment(
      SegmentBytes file,
      Runnable closeFile,
      long firstKey,
      long lastKey,
      BiConsumer<Long, Long> sound) {
    this.closeFile = closeFile;
    this.firstKey = firstKey;
    this.lastKey = lastKey;
    SegmentReader listed = open(file);
    boolean isSalted = file.salt() != Salt.NONE;
    boolean hasForeignParts =
        !isSalted && listed != null && !listed.agreesWith(Landmarks.find(file, IGNORED));
    if (listed != null) {
      reader = listed;
      isIdentified = true;
      sound.accept(SegmentReader.startOfContents(file), file.length());
    } else {
      Landmarks marks = Landmarks.find(file, sound);
      Landmarks found =
          !isSalted && marks.headers().isEmpty() ? CutContents.find(file).orElse(marks) : marks;
      reader = new SegmentReader(file, found);
      isIdentified = isSalted || marks.fileLength().equals(OptionalLong.of(file.length()));
      found
          .unknown()
          .ids()
          .forEach(table -> holes.put(table, new TreeMap<>(Map.of(firstKey, lastKey))));
    }
    tables()
        .forEach(
            table -> holes.put(table.id(), reader.damagedKeys(table.id(), sound, hasForeignParts)));
  }

  /** One of which nothing is left. */
  public static DamagedSegment allHoles(long firstKey, long lastKey) {
    return new DamagedSegment(SegmentBytes.wrap(new byte[0]), () -> {}, firstKey, lastKey, IGNORED);
  }

  /**
   * Gives the start and the end of all that passes a check: the list of tables, landmarks, indexes
   * and blocks.
   */
  public static void findSoundBytes(SegmentBytes file, BiConsumer<Long, Long> sound) {
    new DamagedSegment(file, () -> {}, 0, Long.MAX_VALUE, sound).close();
  }

  /** Like {@link #findSoundBytes}, with what a reader that has the list of tables does not need. */
  public static void findAllSoundBytes(SegmentBytes file, BiConsumer<Long, Long> sound) {
    findSoundBytes(file, sound);
    Landmarks.find(file, sound);
    try {
      new SegmentReader(file).close();
      sound.accept(0L, (long) SegmentReader.HEADER_BYTES);
    } catch (CorruptSegmentException e) {
      // Its start is damaged, or the list whose check covers the version.
    }
  }

  public static boolean hasListOfTables(SegmentBytes file) {
    SegmentReader listed = open(file);
    if (listed != null) {
      listed.close();
    }
    return listed != null;
  }

  /** Whether it has a list of tables, and no byte before that has been added or taken out. */
  public static boolean endsAsListed(SegmentBytes file) {
    SegmentReader listed = open(file);
    if (listed == null) {
      return false;
    }
    try {
      return listed.hasLastIndex();
    } finally {
      listed.close();
    }
  }

  /** The length that the file was written with, if its landmarks tell. */
  public static OptionalLong lengthByLandmarks(SegmentBytes file) {
    return Landmarks.find(file, IGNORED).fileLength();
  }

  /**
   * Null without the list of tables. The file's start may be gone: the list's check covers the
   * version.
   */
  private static SegmentReader open(SegmentBytes file) {
    for (int version = SegmentWriter.versionFor(file.salt());
        version >= SegmentReader.OLDEST_VERSION;
        version--) {
      try {
        return new SegmentReader(file, version);
      } catch (CorruptSegmentException e) {
        // It may be of an older version.
      }
    }
    return null;
  }

  /** From the first key of each of the table's holes to its last, among the keys that count. */
  public NavigableMap<Long, Long> holes(int table) {
    NavigableMap<Long, Long> within = new TreeMap<>();
    holes
        .getOrDefault(table, new TreeMap<>())
        .forEach(
            (first, last) -> {
              if (first <= lastKey && last >= firstKey) {
                within.put(Math.max(first, firstKey), Math.min(last, lastKey));
              }
            });
    return within;
  }

  public boolean isIdentified() {
    return isIdentified;
  }

  /** The keys whose rows may be lost: the holes, or all keys unless the file is identified. */
  public NavigableMap<Long, Long> inDoubt(int table) {
    return isIdentified ? holes(table) : new TreeMap<>(Map.of(firstKey, lastKey));
  }

  /** Whether the layer has exactly the same rows, outside of the holes. */
  public boolean repeats(Layer other) {
    for (Table table : tables()) {
      int id = table.id();
      RowCursor mine = cursor(id, firstKey, lastKey);
      RowCursor theirs =
          new FilteredCursor(
              stretches(id, other.firstKey(), other.lastKey())
                  .map(it -> other.cursor(id, it[0], it[1]))
                  .iterator(),
              row -> true);
      while (mine.next()) {
        if (!theirs.next()
            || mine.key() != theirs.key()
            || !Arrays.equals(mine.row(), theirs.row())) {
          return false;
        }
      }
      if (theirs.next()) {
        return false;
      }
    }
    return true;
  }

  public boolean isHole(int table, long key) {
    if (key < firstKey || key > lastKey) {
      return false;
    }
    Map.Entry<Long, Long> hole = holes.containsKey(table) ? holes.get(table).floorEntry(key) : null;
    return hole != null && key <= hole.getValue();
  }

  @Override
  public long firstKey() {
    return firstKey;
  }

  @Override
  public long lastKey() {
    return lastKey;
  }

  @Override
  public List<Table> tables() {
    return reader.tables();
  }

  @Override
  public TableSet cleared() {
    return reader.cleared();
  }

  @Override
  public LayerRow get(int table, long key) {
    return key < firstKey || key > lastKey || isHole(table, key) ? null : reader.get(table, key);
  }

  @Override
  public RowCursor cursor(int table, long first, long last) {
    return new FilteredCursor(
        stretches(table, first, last).map(it -> reader.cursor(table, it[0], it[1])).iterator(),
        row -> true);
  }

  /** The first and the last key of each stretch between the holes, among these keys. */
  private Stream<long[]> stretches(int table, long first, long last) {
    List<long[]> stretches = new ArrayList<>();
    long from = firstKey;
    for (Map.Entry<Long, Long> hole : holes(table).entrySet()) {
      stretches.add(new long[] {from, hole.getKey() - 1});
      from = hole.getValue() + 1;
    }
    stretches.add(new long[] {from, lastKey});
    // The key after the highest is negative.
    return stretches.stream()
        .filter(it -> it[0] >= 0)
        .map(it -> new long[] {Math.max(first, it[0]), Math.min(last, it[1])})
        .filter(it -> it[0] <= it[1]);
  }

  @Override
  public long bytes(int table, long first, long last) {
    return 0;
  }

  @Override
  public void close() {
    reader.close();
    closeFile.run();
  }
}
