import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.pass.PassKind;
import coref.inference.pass.PassSpec;
import coref.inference.schema.EntityIds;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.fitting.ModelFitter;
import coref.inference.stages.fitting.RefitTrial;
import coref.model.Model;
import coref.model.SourceClassifier;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import coref.tools.evaluation.DayEvaluation;
import coref.tools.evaluation.EvaluationSlice;
import java.util.List;

/**
 * The quality gate after a base and three days, for models that saw only the first part of the
 * base. A case "15:12" keeps a model of the first 15th, made for 12 times that. A case "12" loads
 * the base in 15 epochs as a service does: its first model is made for 12 of them, and it ends in a
 * refit.
 *
 * <pre>java -cp 'apps/cli/target/jars/*' bench/vast/FirstModel.java MENTIONS SEED CASE...</pre>
 */
public final class FirstModel {
  private static final int DAYS = 3;
  private static final int EPOCHS = 15;
  private static final int SHARDS = 12;
  private static final int THREADS = 3;

  private static SyntheticCorpus corpus;
  private static long base;

  public static void main(String[] args) {
    base = Long.parseLong(args[0]);
    corpus =
        new SyntheticCorpus(CorpusSpec.of(CorpusProfile.ORDINARY, Long.parseLong(args[1]), base));
    System.out.println(
        "case; precision, recall and F1 overall, and of the entities joined or split");
    try (InMemoryResolver resolver =
        new InMemoryResolver(64, THREADS, InferenceSettings.STANDARD, null)) {
      resolver.resolve(
          (part, parts, consumer) -> {
            for (int day = 0; day <= DAYS; day++) {
              mentions(day, 0, corpus.size(day)).read(part, parts, consumer);
            }
          });
      print("from scratch", resolver);
    }
    for (String name : List.of(args).subList(2, args.length)) {
      String[] numbers = name.split(":");
      if (numbers.length == 2) {
        keep(name, Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
      } else {
        load(name, Integer.parseInt(name));
      }
    }
  }

  private static void keep(String name, int oneIn, int times) {
    Model model = ModelFitter.fit(sample(base / oneIn, times));
    try (InMemoryResolver resolver =
        new InMemoryResolver(SHARDS, THREADS, InferenceSettings.STANDARD, model)) {
      resolver.resolve(mentions(0, 0, base));
      addDays(resolver);
      print(
          "%s, regret %.3f".formatted(name, RefitTrial.of(model, sample(base, 1)).regret()),
          resolver);
    }
  }

  private static void load(String name, int ahead) {
    InferenceSettings settings =
        InferenceSettings.STANDARD.withSliceMentions(base / EPOCHS / SHARDS);
    try (InMemoryResolver resolver = new InMemoryResolver(SHARDS, THREADS, settings, null)) {
      for (int epoch = 0; epoch < EPOCHS; epoch++) {
        MentionInput cut = mentions(0, base * epoch / EPOCHS, base * (epoch + 1) / EPOCHS);
        resolver.advance(
            PassSpec.of(
                cut, epoch == 0 ? new PassKind.LoadStart(ahead * base / EPOCHS) : PassKind.ORDINARY));
      }
      resolver.resolve(mentions(0, 0, 0));
      addDays(resolver);
      print(name, resolver);
    }
  }

  private static void addDays(InMemoryResolver resolver) {
    for (int day = 1; day <= DAYS; day++) {
      resolver.resolve(mentions(day, 0, corpus.size(day)));
    }
  }

  private static TrainingSampleBySource sample(long first, int times) {
    TrainingSample sample = new TrainingSample(1);
    mentions(0, 0, first).read(0, 1, sample::offer);
    sample.extrapolate(times);
    return new TrainingSampleBySource(SourceClassifier.ONE, List.of(sample));
  }

  private static MentionInput mentions(int day, long from, long to) {
    long size = to - from;
    return (part, parts, consumer) ->
        corpus.forEach(
            day,
            from + size * part / parts,
            from + size * (part + 1) / parts,
            labeled -> consumer.accept(labeled.mention()));
  }

  private static void print(String name, InMemoryResolver resolver) {
    DayEvaluation evaluation = new DayEvaluation(corpus, 1, DAYS);
    resolver.forEachAssignment(
        (mention, entity) -> evaluation.add(mention, EntityIds.format(entity)));
    System.out.printf("%-20s", name);
    for (EvaluationSlice slice : List.of(EvaluationSlice.OVERALL, EvaluationSlice.REVISED)) {
      var found = evaluation.scores().get(slice).bCubed();
      System.out.printf("   %.4f %.4f %.4f", found.precision(), found.recall(), found.f1());
    }
    System.out.println();
  }
}
