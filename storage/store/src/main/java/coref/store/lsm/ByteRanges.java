package coref.store.lsm;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** A set of offsets in a file. */
final class ByteRanges {
  /** From one offset up to, but not including, another. */
  record ByteRange(long from, long end) {}

  /** From the start of each range to its end. No two touch. */
  private final NavigableMap<Long, Long> ends = new TreeMap<>();

  void add(long from, long end) {
    Map.Entry<Long, Long> before = ends.floorEntry(from);
    long start = before != null && before.getValue() >= from ? before.getKey() : from;
    Map<Long, Long> touched = ends.subMap(start, true, end, true);
    long stop = touched.values().stream().reduce(end, Math::max);
    touched.clear();
    ends.put(start, stop);
  }

  long size() {
    return ends.entrySet().stream().mapToLong(it -> it.getValue() - it.getKey()).sum();
  }

  /** What it has between these offsets, in order. */
  List<ByteRange> within(long from, long end) {
    long first = Objects.requireNonNullElse(ends.floorKey(from), from);
    return ends.subMap(first, end).entrySet().stream()
        .map(it -> new ByteRange(Math.max(from, it.getKey()), Math.min(end, it.getValue())))
        .filter(it -> it.from < it.end)
        .toList();
  }

  /** What it lacks between these offsets, in order. */
  List<ByteRange> gaps(long from, long end) {
    List<ByteRange> gaps = new ArrayList<>();
    long at = from;
    for (ByteRange range : within(from, end)) {
      gaps.add(new ByteRange(at, range.from));
      at = range.end;
    }
    gaps.add(new ByteRange(at, end));
    return gaps.stream().filter(it -> it.from < it.end).toList();
  }
}
