package coref.store.snapshot;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * A shard's stack, written as the changes to the stack of the snapshot before.
 *
 * <pre>
 * delta = steps(varint) (new-entries first-copied(varint) copied(varint))*
 * </pre>
 */
public record StackDelta(List<Step> steps) {
  /** Some new entries, and then a run of the earlier stack's. */
  private record Step(List<Segment> added, int firstCopied, int copied) {}

  public static StackDelta between(List<Segment> before, List<Segment> after) {
    Long2IntOpenHashMap places = new Long2IntOpenHashMap(before.size());
    for (int place = 0; place < before.size(); place++) {
      places.put(keyOf(before.get(place)), place);
    }
    ToIntFunction<Segment> placeOf =
        entry -> {
          int place = places.getOrDefault(keyOf(entry), -1);
          return place >= 0 && before.get(place).equals(entry) ? place : -1;
        };
    List<Step> steps = new ArrayList<>();
    for (int at = 0; at < after.size(); ) {
      int firstAdded = at;
      while (at < after.size() && placeOf.applyAsInt(after.get(at)) < 0) {
        at++;
      }
      int first = at < after.size() ? placeOf.applyAsInt(after.get(at)) : 0;
      int most = Math.min(after.size() - at, before.size() - first);
      int copied = 0;
      while (copied < most && after.get(at + copied).equals(before.get(first + copied))) {
        copied++;
      }
      steps.add(new Step(after.subList(firstAdded, at), first, copied));
      at += copied;
    }
    return new StackDelta(steps);
  }

  /** It tells the entries of a stack apart, and is far cheaper than hashing all their fields. */
  private static long keyOf(Segment entry) {
    return Hashes.of(entry.blob(), entry.firstKey());
  }

  public List<Segment> applyTo(List<Segment> before) {
    List<Segment> after = new ArrayList<>();
    for (Step step : steps) {
      after.addAll(step.added);
      after.addAll(before.subList(step.firstCopied, step.firstCopied + step.copied));
    }
    return List.copyOf(after);
  }

  public void writeTo(ByteWriter out) {
    out.varint(steps.size());
    for (Step step : steps) {
      Segment.write(step.added, out);
      out.varint(step.firstCopied).varint(step.copied);
    }
  }

  public static StackDelta read(ByteReader in) {
    List<Step> steps = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      steps.add(new Step(Segment.read(in), in.count(), in.count()));
    }
    return new StackDelta(steps);
  }
}
