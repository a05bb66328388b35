import coref.inference.batch.BatchQuestions;
import coref.inference.batch.FileMentionInput;
import coref.inference.batch.InMemoryResolver;
import coref.inference.batch.LocalFile;
import coref.inference.confidence.Finding;
import coref.inference.confidence.QuestionDraw;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.EntityIds;
import coref.model.Decision;
import coref.model.Model;
import coref.model.tuning.Answer;
import coref.model.tuning.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Measures confidence, suggestions, strictness and learning on fully labelled sets, for
 * docs/analysts.md. The truth stands in for the analyst.
 *
 * <pre>java -cp 'apps/cli/target/jars/*' bench/confidence/Measure.java SET...</pre>
 */
public final class Measure {
  private static final double[] BANDS = {0, 0.7, 0.9, 0.99, 1};
  private static final int ANSWERS = 300;
  private static final int DRAWS = 3;

  private record Outcome(double stated, boolean right) {}

  private final Path set;
  private final Map<String, String> truth = new HashMap<>();

  private Measure(Path set) throws IOException {
    this.set = set;
    for (String line : Files.readAllLines(set.resolve("truth.tsv"))) {
      truth.put(line.split("\t")[0], line.split("\t")[1]);
    }
  }

  public static void main(String[] sets) throws IOException {
    for (String set : sets) {
      Measure measure = new Measure(Path.of(set));
      try (InMemoryResolver job = measure.resolve(null)) {
        measure.confidence(job);
        List<Finding> findings = new ArrayList<>();
        job.forEachEntity((all, id) -> findings.addAll(new BatchQuestions(job).findings(id)));
        measure.suggestions(job, findings);
        measure.print("strictness 0 " + measure.quality(job));
        for (int nats : new int[] {-4, 4, 8}) {
          Tuning strict = Tuning.NONE.withStrictness(nats);
          measure.print("strictness " + nats + " " + measure.quality(job.model().with(strict)));
        }
        measure.learning(job, findings);
      }
    }
  }

  private InMemoryResolver resolve(Model model) throws IOException {
    Path file = set.resolve("mentions.ndjson");
    file = Files.exists(file) ? file : set.resolve("base.ndjson");
    InMemoryResolver job = new InMemoryResolver(64, 3, InferenceSettings.STANDARD, model);
    job.resolve(new FileMentionInput(List.of(LocalFile.of(file))));
    return job;
  }

  private void print(String line) {
    System.out.println(set.getFileName() + " " + line);
  }

  /** By found entity and by label: how many mentions. */
  private Map<String, Map<String, Long>> overlaps(InMemoryResolver job) {
    Map<String, Map<String, Long>> overlaps = new HashMap<>();
    job.forEachRow(
        (id, entity, confidence) ->
            overlaps
                .computeIfAbsent(entity, absent -> new HashMap<>())
                .merge(truth.get(id), 1L, Long::sum));
    return overlaps;
  }

  private static Map<String, Long> trueSizes(Map<String, Map<String, Long>> overlaps) {
    Map<String, Long> sizes = new HashMap<>();
    overlaps.values().forEach(own -> own.forEach((label, n) -> sizes.merge(label, n, Long::sum)));
    return sizes;
  }

  private static long size(Map<String, Long> labels) {
    return labels.values().stream().mapToLong(n -> n).sum();
  }

  private void confidence(InMemoryResolver job) {
    job.computeConfidences();
    Map<String, Map<String, Long>> overlaps = overlaps(job);
    List<Outcome> all = new ArrayList<>();
    List<Outcome> collapsed = new ArrayList<>();
    job.forEachRow(
        (id, entity, confidence) -> {
          if (confidence != null) {
            Map<String, Long> labels = overlaps.get(entity);
            long own = labels.get(truth.get(id));
            all.add(new Outcome(confidence, own > 1 && own == Collections.max(labels.values())));
            if (size(labels) > 20) {
              collapsed.add(all.get(all.size() - 1));
            }
          }
        });
    print("mentions " + summary(all));
    print("collapsed " + summary(collapsed));
    for (int band = 1; band < BANDS.length; band++) {
      double low = BANDS[band - 1];
      double high = BANDS[band];
      List<Outcome> in = all.stream().filter(o -> o.stated >= low && o.stated < high).toList();
      double stated = in.stream().mapToDouble(Outcome::stated).average().orElse(0);
      print(
          "band %.2f count %d stated %.3f right %.3f"
              .formatted(low, in.size(), stated, 1 - wrong(in) / in.size()));
    }
  }

  private static String summary(List<Outcome> outcomes) {
    Collections.shuffle(outcomes, new Random(1));
    outcomes.sort(Comparator.comparingDouble(Outcome::stated));
    double leastSure = wrong(outcomes.subList(0, outcomes.size() / 20)) / wrong(outcomes);
    return "count %d wrong %.0f gap %.3f in-least-sure %.3f"
        .formatted(outcomes.size(), wrong(outcomes), gap(outcomes), leastSure);
  }

  private static double wrong(List<Outcome> outcomes) {
    return outcomes.stream().filter(one -> !one.right).count();
  }

  private static double gap(List<Outcome> outcomes) {
    double[] gaps = new double[10];
    for (Outcome one : outcomes) {
      gaps[Math.min(9, (int) (10 * one.stated))] += one.stated - (one.right ? 1 : 0);
    }
    return Arrays.stream(gaps).map(Math::abs).sum() / outcomes.size();
  }

  /** The share of the missed recall that the entities' suggestions show. */
  private void suggestions(InMemoryResolver job, List<Finding> findings) {
    Map<String, Map<String, Long>> overlaps = overlaps(job);
    Map<String, Long> sizes = trueSizes(overlaps);
    double[] missed = {0};
    overlaps
        .values()
        .forEach(
            own -> own.forEach((label, n) -> missed[0] += n - 1.0 * n * n / sizes.get(label)));
    List<Finding> merges =
        findings.stream().filter(one -> one.doubt().kind() == Decision.Kind.SAME).toList();
    double[] shown = {0};
    for (Finding merge : merges) {
      Map<String, Long> other = overlaps.get(EntityIds.format(merge.second().entity()));
      overlaps
          .get(EntityIds.format(merge.first().entity()))
          .forEach(
              (label, n) -> shown[0] += 1.0 * n * other.getOrDefault(label, 0L) / sizes.get(label));
    }
    print(
        "suggestions for-each-entity %.2f share-of-missed %.3f"
            .formatted(1.0 * merges.size() / overlaps.size(), shown[0] / missed[0]));
    merges.stream()
        .collect(Collectors.groupingBy(merge -> merge.doubt().reason().label()))
        .forEach(
            (reason, some) -> {
              double right = some.stream().filter(merge -> answer(job, merge).same()).count();
              print("reason %s count %d right %.3f".formatted(reason, some.size(), right / some.size()));
            });
  }

  private Answer answer(InMemoryResolver job, Finding finding) {
    long labels = finding.sides().stream().map(side -> label(job, side)).distinct().count();
    return new Answer(finding.question(Tuning.NONE), labels == 1);
  }

  private String label(InMemoryResolver job, Finding.Side side) {
    Map<String, Long> counts = new HashMap<>();
    new BatchQuestions(job)
        .handles(side)
        .forEach(at -> counts.merge(truth.get(job.shardFor(at).idAt(at)), 1L, Long::sum));
    return Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  /** The gap is that of the close calls that were not asked about. */
  private void learning(InMemoryResolver job, List<Finding> findings) throws IOException {
    for (int seed = 1; seed <= DRAWS; seed++) {
      Set<Finding> asked = Set.copyOf(QuestionDraw.of(findings, ANSWERS, seed));
      Tuning learned = Tuning.NONE.learnedFrom(asked.stream().map(q -> answer(job, q)).toList());
      List<Answer> others =
          findings.stream()
              .filter(one -> one.isListed() && one.doubt().isClose() && !asked.contains(one))
              .map(one -> answer(job, one))
              .toList();
      print(
          "answers %d others %d gap-before %.3f gap-after %.3f %s"
              .formatted(
                  asked.size(),
                  others.size(),
                  gap(others, Tuning.NONE),
                  gap(others, learned),
                  quality(job.model().with(learned))));
    }
  }

  private static double gap(List<Answer> answers, Tuning tuning) {
    List<Outcome> outcomes = new ArrayList<>();
    for (Answer answer : answers) {
      double same = tuning.of(answer.question().type()).probability(answer.question());
      outcomes.add(new Outcome(same, answer.same()));
    }
    return gap(outcomes);
  }

  private String quality(Model model) throws IOException {
    try (InMemoryResolver job = resolve(model)) {
      return quality(job);
    }
  }

  /** B-cubed. */
  private String quality(InMemoryResolver job) {
    Map<String, Map<String, Long>> overlaps = overlaps(job);
    Map<String, Long> sizes = trueSizes(overlaps);
    double precision = 0;
    double recall = 0;
    for (Map<String, Long> labels : overlaps.values()) {
      for (Map.Entry<String, Long> own : labels.entrySet()) {
        double pairs = 1.0 * own.getValue() * own.getValue() / job.resolution().mentions();
        precision += pairs / size(labels);
        recall += pairs / sizes.get(own.getKey());
      }
    }
    return "precision %.4f recall %.4f f1 %.4f"
        .formatted(precision, recall, 2 * precision * recall / (precision + recall));
  }
}
