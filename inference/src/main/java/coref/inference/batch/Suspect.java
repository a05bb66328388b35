package coref.inference.batch;

import coref.model.Mention;
import coref.model.Model;
import coref.model.Summary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * An entity that may have swallowed others.
 *
 * <p>A runaway is held together by a chain of weak links, so two of its mentions taken at random
 * contradict each other, which those of a true entity rarely do, however large it is.
 *
 * @param discord the share of its sampled pairs of mentions that contradict each other
 * @param names a few of the names in it
 */
public record Suspect(long entity, long size, double discord, List<String> names) {
  private static final int SAMPLE = 12;
  private static final int SMALLEST = 4;

  /** Two mentions contradict each other if, alone, they would lose this much by being together. */
  private static final long CONTRADICTION = 5L * Model.NAT;

  /** About how many of its mentions are someone else's. */
  private double harm() {
    return size * discord;
  }

  /** The most suspect entities, the worst first. */
  public static List<Suspect> of(Resolver resolver, int limit) {
    Comparator<Suspect> order = Comparator.comparingDouble(Suspect::harm);
    PriorityQueue<Suspect> worst = new PriorityQueue<>(order);
    resolver.forEachEntity(
        (handles, entity) -> {
          double bar = worst.size() < limit ? SMALLEST - 1 : worst.element().harm();
          if (handles.length >= SMALLEST && handles.length > bar) {
            Suspect suspect = examine(entity, handles, resolver);
            if (suspect.discord > 0 && worst.add(suspect) && worst.size() > limit) {
              worst.remove();
            }
          }
        });
    return worst.stream().sorted(order.reversed()).toList();
  }

  private static Suspect examine(long entity, long[] handles, Resolver resolver) {
    Model model = resolver.model();
    SplittableRandom random = new SplittableRandom(entity);
    Set<Long> drawn = new HashSet<>();
    List<Summary> summaries = new ArrayList<>();
    Set<String> names = new TreeSet<>();
    int pairs = 0;
    int contradictions = 0;
    while (summaries.size() < Math.min(SAMPLE, handles.length)) {
      long handle = handles[random.nextInt(handles.length)];
      if (drawn.add(handle)) {
        Mention mention = resolver.at(handle).mention(handle);
        Summary summary = model.summarize(mention);
        for (Summary other : summaries) {
          pairs++;
          contradictions += summary.gain(other) < -CONTRADICTION ? 1 : 0;
        }
        summaries.add(summary);
        names.add(mention.name());
      }
    }
    return new Suspect(
        entity, handles.length, (double) contradictions / pairs, names.stream().limit(5).toList());
  }
}
