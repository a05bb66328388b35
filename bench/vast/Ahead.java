import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.stages.fitting.ModelFitter;
import coref.inference.stages.fitting.RefitTrial;
import coref.model.Model;
import coref.model.SourceClassifier;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.dataflow.codec.Hashes;
import coref.model.features.ParsedName;
import coref.model.text.WordNormalizer;
import coref.model.mentions.Mention;
import coref.tools.corpus.LabeledMention;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a load loses by keeping the model of its first epoch, made for so many times that epoch. It
 * resolves some whole clans, and all entities that three days join or split.
 *
 * <pre>java -cp 'apps/cli/target/jars/*' bench/vast/Ahead.java EPOCHS TIMES...</pre>
 */
public final class Ahead {
  private static final long EPOCH = 1_600_000;
  private static final int DAYS = 3;
  private static final long IN_CLANS = 250_000;

  private final List<LabeledMention> kept = Collections.synchronizedList(new ArrayList<>());
  private final Set<Long> revised = new HashSet<>();

  public static void main(String[] args) {
    Ahead ahead = new Ahead();
    List<byte[]> parts = ahead.cut(Integer.parseInt(args[0]));
    TrainingSample whole = merged(parts);
    System.out.println("model, regret; precision, recall and F1 of the clans, and of the revised");
    ahead.print("all", ModelFitter.fit(whole), whole);
    for (int i = 1; i < args.length; i++) {
      TrainingSample first = merged(parts.subList(0, 1));
      first.extrapolate(Integer.parseInt(args[i]));
      ahead.print("x " + args[i], ModelFitter.fit(first), whole);
    }
  }

  /** Gives the sample of each epoch and day. */
  private List<byte[]> cut(int epochs) {
    SyntheticCorpus corpus =
        new SyntheticCorpus(CorpusSpec.of(CorpusProfile.ORDINARY, 77, epochs * EPOCH));
    for (int day = 1; day <= DAYS; day++) {
      corpus.forEachEntity(day, revised::add);
    }
    revised.removeIf(entity -> !SyntheticCorpus.isRevised(entity));
    List<byte[]> parts =
        IntStream.range(0, epochs + DAYS)
            .parallel()
            .mapToObj(
                part -> {
                  int day = Math.max(0, part - epochs + 1);
                  long from = day == 0 ? part * EPOCH : 0;
                  TrainingSample sample = new TrainingSample(1);
                  corpus.forEach(
                      day,
                      from,
                      day == 0 ? from + EPOCH : corpus.size(day),
                      labeled -> {
                        sample.offer(labeled.mention());
                        if (isRevised(labeled)
                            || clan(labeled.mention()) % (epochs * EPOCH / IN_CLANS) == 0) {
                          kept.add(labeled);
                        }
                      });
                  return sample.toBytes();
                })
            .toList();
    kept.sort(Comparator.comparing(labeled -> labeled.mention().id()));
    return parts;
  }

  private void print(String name, Model model, TrainingSample whole) {
    Map<String, Long> found = new HashMap<>();
    try (InMemoryResolver resolver =
        new InMemoryResolver(16, 4, InferenceSettings.STANDARD, model)) {
      resolver.resolve(
          (part, parts, consumer) -> {
            for (int i = part; i < kept.size(); i += parts) {
              consumer.accept(kept.get(i).mention());
            }
          });
      resolver.forEachAssignment(found::put);
    }
    Function<LabeledMention, Long> entity = labeled -> found.get(labeled.mention().id());
    System.out.printf(
        "%-6s %.3f   %s   %s%n",
        name,
        RefitTrial.of(model, new TrainingSampleBySource(SourceClassifier.ONE, List.of(whole)))
            .regret(),
        bCubed(entity, labeled -> !isRevised(labeled)),
        bCubed(entity, this::isRevised));
  }

  private String bCubed(Function<LabeledMention, Long> found, Predicate<LabeledMention> slice) {
    Function<LabeledMention, List<Long>> pair =
        labeled -> List.of(labeled.entity(), found.apply(labeled));
    Function<LabeledMention, Double> both = sizes(pair);
    Function<LabeledMention, Double> predicted = sizes(found);
    Function<LabeledMention, Double> truth = sizes(LabeledMention::entity);
    List<LabeledMention> some = kept.stream().filter(slice).toList();
    double precision =
        some.stream().mapToDouble(m -> both.apply(m) / predicted.apply(m)).sum() / some.size();
    double recall =
        some.stream().mapToDouble(m -> both.apply(m) / truth.apply(m)).sum() / some.size();
    return "%.4f %.4f %.4f"
        .formatted(precision, recall, 2 * precision * recall / (precision + recall));
  }

  private Function<LabeledMention, Double> sizes(Function<LabeledMention, ?> group) {
    Map<Object, Long> sizes =
        kept.stream().collect(Collectors.groupingBy(group, Collectors.counting()));
    return labeled -> (double) sizes.get(group.apply(labeled));
  }

  private boolean isRevised(LabeledMention labeled) {
    return revised.contains(labeled.entity());
  }

  private static TrainingSample merged(List<byte[]> parts) {
    TrainingSample sample = new TrainingSample(1);
    parts.forEach(sample::merge);
    return sample;
  }

  private static long clan(Mention mention) {
    return Hashes.of(
        WordNormalizer.phoneticCode(
            ParsedName.of(mention).surname(mention.type() == Mention.Type.PERSON)),
        5);
  }
}
