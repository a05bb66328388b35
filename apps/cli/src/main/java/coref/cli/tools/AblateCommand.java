package coref.cli.tools;

import coref.common.BadInputException;
import coref.dataflow.Counters;
import coref.dataflow.codec.Hashes;
import coref.inference.batch.FileMentionInput;
import coref.inference.batch.InMemoryResolver;
import coref.inference.batch.LocalFile;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.moves.OwnedEntities;
import coref.inference.moves.WorkCounter;
import coref.inference.sampler.Sampler;
import coref.inference.sampler.SamplerSettings;
import coref.inference.schema.ResolutionState;
import coref.inference.subentities.MoveUnit;
import coref.inference.subentities.UnpackedEntity;
import coref.model.Model;
import coref.model.mentions.MentionFiles;
import coref.tools.bench.Baseline;
import coref.tools.evaluation.AssignmentFile;
import coref.tools.evaluation.ClusteringEvaluation;
import coref.tools.evaluation.QualityScores.PrecisionRecall;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "ablate",
    hidden = true,
    description =
        "Score and F1 after each round, for the search and the paper's baselines, as CSV.")
public final class AblateCommand implements Runnable {
  private static final double[] TEMPERATURES = {0.125, 0.25, 0.5, 1, 2, 4, 8, 16};
  private static final double[] REHEATED_FROM = {0, 1, 3, 8};
  private static final int REHEATED_SWEEPS = 5;
  private static final long WORK_PER_MENTION = 200;

  @Spec CommandSpec spec;

  @Parameters(index = "0", paramLabel = "FILE", description = "Mentions, as NDJSON.")
  Path file;

  @Parameters(index = "1", paramLabel = "TRUTH.tsv", description = "Each mention's true entity.")
  Path truthFile;

  @Option(
      names = "--baselines",
      split = ",",
      description = "Of ${COMPLETION-CANDIDATES}. Default: all.")
  List<Baseline> baselines = List.of(Baseline.values());

  @Option(names = "--shards", description = "Default: ${DEFAULT-VALUE}.")
  int shards = 64;

  @Option(names = "--seconds", description = "CPU time for each. Default: ${DEFAULT-VALUE}.")
  double seconds = 30;

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  long seed;

  // Shows how often proposals are accepted: uniform ones 0.02% of the time. Off, since it replaces
  // the comparison of baselines. Turn it on after changing a proposal. See
  // journal/moves-and-placement.md.
  @Option(names = "--acceptance", description = "Prints acceptance against temperature instead.")
  boolean acceptance;

  // Shows what the idle search adds; temperature changed its score by .02% at most. 0 by default,
  // so that the baselines compare the ordinary search alone. Raise it after changing the idle
  // search. See journal/idle-search.md.
  @Option(names = "--idle-passes", description = "Of the idle search, after one has settled.")
  int idlePasses;

  // Shows what annealing gains: up to .25% of the score, on five sets of seven. Off, since it
  // replaces the comparison of baselines. Turn it on to choose a temperature. See
  // journal/idle-search.md.
  @Option(
      names = "--annealing",
      description = "Prints what annealing adds to greedy moves, at each temperature, instead.")
  boolean annealing;

  @Override
  public void run() {
    Map<String, Long> truth = new HashMap<>();
    new AssignmentFile(truthFile).forEach((id, entity) -> truth.put(id, Hashes.of(entity)));
    Model model;
    // One model for all. Finding it also warms the compiler, which would otherwise tax the first.
    try (InMemoryResolver resolver =
        new InMemoryResolver(shards, 1, InferenceSettings.STANDARD, null)) {
      resolver.resolve(new FileMentionInput(List.of(LocalFile.of(file))));
      model = resolver.model();
    }
    PrintWriter out = spec.commandLine().getOut();
    if (acceptance) {
      printAcceptance(model, out);
    } else if (annealing) {
      printAnnealing(model, truth, out);
    } else {
      out.println(
          "baseline,round,cpu_s,proposals,accepted,moved_mentions,score,precision,recall,f1");
      baselines.forEach(baseline -> printRounds(baseline, model, truth, out));
    }
    out.flush();
  }

  private void printRounds(
      Baseline baseline, Model model, Map<String, Long> truth, PrintWriter out) {
    try (InMemoryResolver resolver =
        new InMemoryResolver(baseline.shards(shards), 1, baseline.settings(seed), model)) {
      double spent = 0;
      boolean settled = false;
      int passes = 0;
      for (int round = 1; spent < seconds && (!settled || passes < idlePasses); round++) {
        double start = cpuSeconds();
        ResolutionState resolution =
            round == 1
                ? resolver.advance(new FileMentionInput(List.of(LocalFile.of(file))), false)
                : settled ? resolver.runIdleSearchPass(++passes, 1) : resolver.advance();
        spent += cpuSeconds() - start;
        settled = baseline.settles() && resolution.settled();
        Counters totals = resolver.totals();
        PrecisionRecall quality = quality(resolver, truth);
        out.printf(
            Locale.ROOT,
            "%s,%d,%.2f,%d,%d,%d,%d,%.4f,%.4f,%.4f%n",
            baseline.label() + (passes > 0 ? "+idle" : ""),
            round,
            spent,
            totals.get(CounterNames.PROPOSALS),
            totals.get(CounterNames.ACCEPTED),
            totals.get(CounterNames.MOVED_MENTIONS),
            resolution.score(),
            quality.precision(),
            quality.recall(),
            quality.f1());
      }
    }
  }

  private PrecisionRecall quality(InMemoryResolver resolver, Map<String, Long> truth) {
    ClusteringEvaluation evaluation = new ClusteringEvaluation();
    resolver.forEachAssignment(
        (id, entity) -> {
          if (!truth.containsKey(id)) {
            throw new BadInputException(truthFile + ": mention \"" + id + "\" is missing; add it");
          }
          evaluation.add(truth.get(id), entity);
        });
    return evaluation.scores().bCubed();
  }

  /** One worker owns everything and settles; then it samples at rising temperatures. */
  private void printAcceptance(Model model, PrintWriter out) {
    List<UnpackedEntity> singletons = new ArrayList<>();
    MentionFiles.read(
        file, m -> singletons.add(UnpackedEntity.of(MoveUnit.newMention(0, model.summarize(m)))));
    OwnedEntities entities = new OwnedEntities(model, singletons);
    Sampler settling = new Sampler(entities, SamplerSettings.STANDARD, seed, new WorkCounter());
    settling.anneal();
    settling.finishGreedily();
    out.println("temperature,acceptance,score");
    for (double temperature : TEMPERATURES) {
      WorkCounter work = new WorkCounter();
      Sampler sampler = new Sampler(entities, SamplerSettings.STANDARD, seed, work);
      for (int sweep = 0; sweep < 5; sweep++) {
        sampler.sweep(temperature);
      }
      double accepted = work.accepted() / (5.0 * entities.units());
      out.printf(Locale.ROOT, "%s,%.5f,%d%n", temperature, accepted, entities.score());
    }
  }

  /** One worker owns everything and settles greedily; then each temperature gets the same work. */
  private void printAnnealing(Model model, Map<String, Long> truth, PrintWriter out) {
    List<MoveUnit> parts = new ArrayList<>();
    List<Long> labels = new ArrayList<>();
    MentionFiles.read(
        file,
        mention -> {
          parts.add(MoveUnit.newMention(parts.size(), model.summarize(mention)));
          labels.add(truth.get(mention.id()));
        });
    out.println("temperature,score,precision,recall,f1");
    for (double temperature : REHEATED_FROM) {
      OwnedEntities entities = new OwnedEntities(model, Sampler.initializationOrder(parts));
      Sampler placing =
          new Sampler(entities, new SamplerSettings(true, true, 0, 1), seed, new WorkCounter());
      placing.initialize();
      placing.finishGreedily();
      SamplerSettings samplerSettings =
          new SamplerSettings(true, true, temperature, REHEATED_SWEEPS, temperature > 0);
      WorkCounter work = new WorkCounter();
      for (int run = 1; work.work() < WORK_PER_MENTION * parts.size(); run++) {
        Sampler sampler = new Sampler(entities, samplerSettings, seed + run, work);
        sampler.enqueueAll();
        sampler.finishGreedily();
        work.countProposal(
            parts.size() / 100 + 1); // So that it ends even if there is nothing to try.
      }
      ClusteringEvaluation evaluation = new ClusteringEvaluation();
      for (UnpackedEntity entity : entities.entities()) {
        long id = entity.units().get(0).handle();
        entity.units().forEach(unit -> evaluation.add(labels.get((int) unit.handle()), id));
      }
      PrecisionRecall quality = evaluation.scores().bCubed();
      out.printf(
          Locale.ROOT,
          "%s,%d,%.4f,%.4f,%.4f%n",
          temperature,
          entities.score(),
          quality.precision(),
          quality.recall(),
          quality.f1());
    }
  }

  private static double cpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1000.0;
  }
}
