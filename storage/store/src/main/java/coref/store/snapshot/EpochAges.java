package coref.store.snapshot;

import static java.util.stream.Collectors.joining;

import java.util.Map;
import java.util.TreeMap;

/**
 * For how long some epochs have been published at least, in nanoseconds that distributors have
 * counted on their monotonic clocks. It is stored beside the epoch pointer, so that the next one
 * goes on counting the retention. Losing it only keeps old snapshots longer.
 */
public record EpochAges(Map<Long, Long> nanos) {
  public static final EpochAges NONE = new EpochAges(Map.of());

  /** A line for each epoch. */
  public String toText() {
    return nanos.entrySet().stream()
        .map(age -> age.getKey() + " " + age.getValue() + "\n")
        .collect(joining());
  }

  public static EpochAges fromText(String text) {
    Map<Long, Long> nanos = new TreeMap<>();
    text.lines()
        .map(line -> line.split(" ", -1))
        .forEach(fields -> nanos.put(Long.valueOf(fields[0]), Long.valueOf(fields[1])));
    return new EpochAges(nanos);
  }
}
