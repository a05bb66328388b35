package coref.cli.tools;

import coref.cli.evaluation.LabelEvaluation;
import coref.cli.evaluation.LabelOptions;
import coref.cli.evaluation.LabelReport;
import coref.cli.evaluation.ScoreFormat;
import coref.cli.options.ClientOptions;
import coref.common.BadInputException;
import coref.tools.corpus.CorpusFolder;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.evaluation.AssignmentFile;
import coref.tools.evaluation.ClusteringEvaluation;
import coref.tools.evaluation.DayEvaluation;
import coref.tools.evaluation.EvaluationSlice;
import coref.tools.evaluation.FalseMerge;
import coref.tools.evaluation.FileEvaluation;
import coref.tools.evaluation.QualityScores;
import coref.tools.evaluation.QualityScores.PrecisionRecall;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "evaluate",
    customSynopsis = {
      "coref evaluate [OPTIONS] TRUTH.tsv PREDICTED.tsv",
      "   or: coref evaluate [OPTIONS] --labels FILE [PREDICTED.tsv]"
    },
    description = "Precision, recall and F1, against the whole truth or your own labels.")
public final class EvaluateCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;
  @Mixin LabelOptions labels;

  @Parameters(
      arity = "0..2",
      paramLabel = "FILE",
      description = {
        "TRUTH.tsv has each mention's true entity, and PREDICTED.tsv is the assignment to score.",
        "With --labels and no file, the service's latest snapshot is scored."
      })
  List<Path> files = new ArrayList<>();

  // Lets a part of a corpus be scored. Off, since a prediction that lost mentions must not pass.
  // Turn it on if they were left out on purpose, as in journal/the-model.md. No gain was measured.
  @Option(
      names = "--subset",
      description = "Scores only the predicted mentions, such as a base without its days.")
  boolean subset;

  // Gives scripts all fields in a fixed form. Off, since people read the text more easily. Turn it
  // on if a program reads the output. No gain was measured, and the journal has no entry on it.
  @Option(names = "--json", description = "Prints one JSON object instead of a table.")
  boolean json;

  @Option(
      names = "--day",
      paramLabel = "D",
      description =
          "For a generated corpus that is assigned up to day D (0 for the base alone): also scores"
              + " that day, what it touched and revised, the hot name and the giant.")
  Integer day;

  @Option(
      names = "--max-true-entities",
      paramLabel = "N",
      description = "Exits with 1 if one entity holds more than N true entities.")
  Long maxTrueEntities;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    if (maxTrueEntities != null && (maxTrueEntities < 1 || labels.file != null)) {
      throw new BadInputException("--max-true-entities takes 1 or more, and needs TRUTH.tsv");
    }
    FalseMerge crowd = FalseMerge.NONE;
    if (labels.file == null) {
      crowd = compareWithTruth(out);
    } else {
      compareWithLabels(out);
    }
    out.flush();
    if (maxTrueEntities == null || crowd.trueEntities() <= maxTrueEntities) {
      return 0;
    }
    spec.commandLine()
        .getErr()
        .printf(
            "One entity holds %d true entities, and --max-true-entities allows %d.%n",
            crowd.trueEntities(), maxTrueEntities)
        .flush();
    return 1;
  }

  private void compareWithLabels(PrintWriter out) throws IOException, InterruptedException {
    if (files.size() > 1 || day != null) {
      throw new BadInputException("--labels takes the place of TRUTH.tsv, and has no --day");
    }
    LabelEvaluation evaluation = new LabelEvaluation(labels.read());
    if (files.isEmpty()) {
      evaluation.predictBy(service.client(TIMEOUT));
    } else {
      evaluation.predictBy(new AssignmentFile(files.get(0)));
    }
    LabelReport report = evaluation.report(subset);
    out.println(json ? report.json() : report.text());
  }

  /** Returns the entity with the most true entities. */
  private FalseMerge compareWithTruth(PrintWriter out) {
    if (files.size() != 2) {
      throw new BadInputException("give TRUTH.tsv and PREDICTED.tsv, or --labels FILE");
    }
    Path truth = files.get(0);
    Path predicted = files.get(1);
    if (day == null) {
      ClusteringEvaluation evaluation = FileEvaluation.read(truth, predicted, subset);
      QualityScores scores = evaluation.scores();
      FalseMerge worst = evaluation.worstMerge();
      FalseMerge crowd = evaluation.largestCrowd();
      out.println(json ? json(scores, json(worst, crowd)) : table(scores) + lines(worst, crowd));
      return crowd;
    }
    SyntheticCorpus corpus = CorpusFolder.read(truth.toAbsolutePath().getParent());
    DayEvaluation evaluation = new DayEvaluation(corpus, day, day);
    new AssignmentFile(predicted).forEach(evaluation::add);
    out.println(describe(evaluation.scores(), json));
    return evaluation.largestCrowd();
  }

  static String describe(Map<EvaluationSlice, QualityScores> slices, boolean json) {
    StringJoiner all = json ? new StringJoiner(",", "{", "}") : new StringJoiner("\n\n");
    slices.forEach(
        (slice, scores) ->
            all.add(
                json
                    ? '"' + slice.label() + "\":" + json(scores, "")
                    : slice.label() + ": " + table(scores)));
    return all.toString();
  }

  /** The same as JSON, with the worst false merge among the overall scores. */
  static String json(
      Map<EvaluationSlice, QualityScores> slices, FalseMerge worst, FalseMerge crowd) {
    StringJoiner all = new StringJoiner(",", "{", "}");
    slices.forEach(
        (slice, scores) -> {
          String more = slice == EvaluationSlice.OVERALL ? json(worst, crowd) : "";
          all.add('"' + slice.label() + "\":" + json(scores, more));
        });
    return all.toString();
  }

  private static String table(QualityScores scores) {
    return format(
        scores,
        "%d mentions, %d true entities, %d predicted%n"
            + "          precision    recall        F1%npairwise  %s%nB-cubed   %s",
        ScoreFormat::row);
  }

  private static String json(QualityScores scores, String more) {
    return format(
        scores,
        "{\"mentions\":%d,\"true_entities\":%d,\"predicted_entities\":%d,"
            + "\"pairwise\":%s,\"b_cubed\":%s"
            + more
            + "}",
        ScoreFormat::json);
  }

  private static String json(FalseMerge worst, FalseMerge crowd) {
    return String.format(
        Locale.ROOT,
        ",\"worst_false_merge\":{\"mentions\":%d,\"true_entities\":%d,\"misplaced\":%d},"
            + "\"most_true_entities\":%d",
        worst.mentions(),
        worst.trueEntities(),
        worst.misplaced(),
        Math.max(1, crowd.trueEntities()));
  }

  private static String lines(FalseMerge worst, FalseMerge crowd) {
    if (worst.misplaced() == 0) {
      return System.lineSeparator() + "worst false merge: none";
    }
    return String.format(
        Locale.ROOT,
        "%nworst false merge: %d mentions of %d true entities, %d outside the largest"
            + "%nmost true entities in one: %d, with %d mentions",
        worst.mentions(),
        worst.trueEntities(),
        worst.misplaced(),
        crowd.trueEntities(),
        crowd.mentions());
  }

  private static String format(
      QualityScores scores, String whole, Function<PrecisionRecall, String> measure) {
    return String.format(
        Locale.ROOT,
        whole,
        scores.mentions(),
        scores.trueEntities(),
        scores.predictedEntities(),
        measure.apply(scores.pairwise()),
        measure.apply(scores.bCubed()));
  }
}
