package coref.store.snapshot;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
    Map<Segment, Integer> places = new HashMap<>();
    for (int place = 0; place < before.size(); place++) {
      places.put(before.get(place), place);
    }
    List<Step> steps = new ArrayList<>();
    for (int at = 0; at < after.size(); ) {
      int firstAdded = at;
      while (at < after.size() && !places.containsKey(after.get(at))) {
        at++;
      }
      int first = at < after.size() ? places.get(after.get(at)) : 0;
      int copied = 0;
      while (at + copied < after.size()
          && places.getOrDefault(after.get(at + copied), -1) == first + copied) {
        copied++;
      }
      steps.add(new Step(after.subList(firstAdded, at), first, copied));
      at += copied;
    }
    return new StackDelta(steps);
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
