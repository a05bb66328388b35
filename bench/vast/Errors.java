import coref.inference.batch.FileMentionInput;
import coref.inference.batch.InMemoryResolver;
import coref.inference.batch.LocalFile;
import coref.inference.context.InferenceSettings;
import coref.model.Model;
import coref.model.Summary;
import coref.model.comparison.FixedPoint;
import coref.model.mentions.Mention;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Says what keeps a true entity's pieces apart, and what holds a false merge together, as shares of
 * the B-cubed recall and precision. Examples go to standard error.
 *
 * <pre>java -cp 'apps/cli/target/jars/*' bench/vast/Errors.java FOLDER MODEL</pre>
 */
public final class Errors {
  private static final double EXAMPLES_PER_MENTION = 0.001;

  private final Map<String, Double> lost = new TreeMap<>();
  private final Random random = new Random(1);
  private final Model model;

  private Errors(Model model) {
    this.model = model;
  }

  public static void main(String[] args) throws IOException {
    Errors errors = new Errors(Model.fromBytes(Files.readAllBytes(Path.of(args[1]))));
    Map<String, String> truth = new HashMap<>();
    for (String line : Files.readAllLines(Path.of(args[0], "truth.tsv"))) {
      truth.put(line.split("\t")[0], line.split("\t")[1]);
    }
    Map<String, List<List<Mention>>> pieces = new HashMap<>();
    try (var job = new InMemoryResolver(16, 4, InferenceSettings.STANDARD, errors.model)) {
      job.resolve(new FileMentionInput(List.of(LocalFile.of(Path.of(args[0], "base.ndjson")))));
      job.forEachEntity(
          (handles, entity) -> {
            Map<String, List<Mention>> parts =
                LongStream.of(handles)
                    .mapToObj(handle -> job.shardFor(handle).mention(handle))
                    .collect(Collectors.groupingBy(mention -> truth.get(mention.id())));
            errors.blame("precision", new ArrayList<>(parts.values()));
            parts.forEach(
                (label, part) -> pieces.computeIfAbsent(label, none -> new ArrayList<>()).add(part));
          });
    }
    pieces.values().forEach(own -> errors.blame("recall", own));
    errors.lost.forEach((cause, sum) -> System.out.printf("%.4f %s%n", sum / truth.size(), cause));
  }

  /** Divides what these parts lose among all but the largest, each of which is set against that. */
  private void blame(String measure, List<List<Mention>> parts) {
    parts.sort(Comparator.comparingInt(part -> -part.size()));
    double all = parts.stream().mapToInt(List::size).sum();
    double loss = all - parts.stream().mapToDouble(part -> Math.pow(part.size(), 2) / all).sum();
    Summary largest = parts.size() == 1 ? null : sum(parts.get(0));
    for (List<Mention> part : parts.subList(1, parts.size())) {
      Map<String, Long> terms = largest.termsOfGain(sum(part));
      String cause = measure + ", " + part.get(0).type().label() + ": " + cause(terms);
      double share = loss * part.size() / (all - parts.get(0).size());
      lost.merge(measure, share, Double::sum);
      lost.merge(cause, share, Double::sum);
      if (random.nextDouble() < EXAMPLES_PER_MENTION * share) {
        terms.values().removeIf(term -> term == 0);
        System.err.printf("%n%s; %d and %d; %s%n", cause, parts.get(0).size(), part.size(), terms);
        print("< ", parts.get(0));
        print("> ", part);
      }
    }
  }

  private static String cause(Map<String, Long> terms) {
    long gain = terms.values().stream().mapToLong(term -> term).sum();
    String verdict = gain > 0 ? "gains" : gain > -4 * FixedPoint.NAT ? "loses narrowly" : "loses";
    for (String field : List.of("name", "birth_date", "identifier")) {
      if (terms.get(field) < -FixedPoint.NAT) {
        return "the " + field + " conflicts; " + verdict;
      }
    }
    if (terms.get("birth_date") + terms.get("identifier") > 3 * FixedPoint.NAT) {
      return "a date or identifier agrees; " + verdict;
    }
    boolean shares = terms.get("attributes_and_context") > 6 * FixedPoint.NAT;
    return (shares ? "values are shared; " : "little but the name is shared; ") + verdict;
  }

  private Summary sum(List<Mention> mentions) {
    Summary sum = model.empty();
    mentions.forEach(mention -> sum.add(model.summarize(mention)));
    return sum;
  }

  private static void print(String mark, List<Mention> mentions) {
    mentions.stream().limit(3).forEach(one -> System.err.println(mark + one.name() + " " + one.attrs()));
  }
}
