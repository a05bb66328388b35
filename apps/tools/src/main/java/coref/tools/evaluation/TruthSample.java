package coref.tools.evaluation;

import coref.dataflow.codec.Hashes;
import coref.tools.corpus.SyntheticCorpus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Whole true entities, drawn by a hash of their labels. Each is a list of its mentions' ids. */
public final class TruthSample {
  /** A larger entity is left out: one of them would outweigh hundreds of others. */
  public static final int MAX_ENTITY_MENTIONS = 500;

  private static final long MENTIONS_PER_TASK = 1 << 20;

  private final Map<String, List<String>> byLabel = new HashMap<>();

  private TruthSample() {}

  /** About so many mentions of the first {@code among} of a corpus. Uses every core. */
  public static List<List<String>> of(SyntheticCorpus corpus, long among, long wanted) {
    TruthSample sample = new TruthSample();
    long oneIn = Math.max(1, among / wanted);
    LongStream.rangeClosed(0, among / MENTIONS_PER_TASK)
        .parallel()
        .forEach(
            task -> {
              long from = task * MENTIONS_PER_TASK;
              corpus.forEachId(
                  from,
                  Math.min(among, from + MENTIONS_PER_TASK),
                  entity -> isDrawn(entity, oneIn),
                  (id, entity) -> sample.add(id, Long.toString(entity)));
            });
    return sample.entities();
  }

  /** About so many mentions of a truth file, which is read twice. */
  public static List<List<String>> of(AssignmentFile truth, long wanted) {
    long[] lines = {0};
    truth.forEach((id, label) -> lines[0]++);
    long oneIn = Math.max(1, lines[0] / wanted);
    TruthSample sample = new TruthSample();
    truth.forEach(
        (id, label) -> {
          if (isDrawn(Hashes.of(label), oneIn)) {
            sample.add(id, label);
          }
        });
    return sample.entities();
  }

  private static boolean isDrawn(long label, long oneIn) {
    return Hashes.of(label, MAX_ENTITY_MENTIONS) % oneIn == 0;
  }

  private synchronized void add(String id, String label) {
    List<String> ids = byLabel.computeIfAbsent(label, absent -> new ArrayList<>());
    if (ids.size() <= MAX_ENTITY_MENTIONS) {
      ids.add(id);
    }
  }

  private List<List<String>> entities() {
    return byLabel.values().stream()
        .filter(ids -> ids.size() <= MAX_ENTITY_MENTIONS)
        .map(ids -> ids.stream().sorted().toList())
        .toList();
  }
}
