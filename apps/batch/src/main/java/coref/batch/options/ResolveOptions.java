package coref.batch.options;

import coref.batch.output.AssignmentFormat;
import coref.common.BadInputException;
import coref.dataflow.Sharding;
import coref.inference.batch.InputFile;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.ResolutionState;
import coref.model.Model;
import coref.model.tuning.LearningEffect;
import coref.model.tuning.TuningChange;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of {@code coref resolve}, which the jar for {@code spark-submit} takes too. */
public final class ResolveOptions {
  public static final int USUAL_SHARDS = 64;

  @Mixin public InputOptions input;
  @Mixin public TuningOptions tuning;

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = {InputOptions.FILES, "A folder stands for the files below it."})
  public List<String> files;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "OUT.tsv",
      description = {
        "The assignment: TSV, unless the name ends in .csv, .ndjson, .jsonl or .parquet.",
        "On Spark, a slash after the name asks for a folder with one file for each shard."
      })
  public String out;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Without Spark. The answer does not depend on it. Default: one for each core.")
  public int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "How many workers share the entities. Default: ${DEFAULT-VALUE}.")
  public int shards = USUAL_SHARDS;

  @Option(names = "--seed", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  public long seed;

  @Option(
      names = "--model",
      paramLabel = "M",
      description = "A saved model. Without it one is fitted, with no labels.")
  public String model;

  @Option(names = "--save-model", paramLabel = "M", description = "Saves the model that was used.")
  public String savedModel;

  // Says which rows to check. Off, since programs read two columns, and it adds about a tenth to
  // the CPU time. Turn it on when people review the result. See journal/confidence.md.
  @Option(
      names = "--confidence",
      description =
          "Adds a column: how likely the mention belongs to its entity. Empty if it stands alone.")
  public boolean confidence;

  @Option(
      names = "--questions",
      paramLabel = "Q.csv",
      description =
          "Draws close calls at random, for analysts to answer and --labels to read. Not on Spark.")
  public String questions;

  @Option(
      names = "--report",
      paramLabel = "R.json",
      description = "Counts, conflicts, and the entities that look most suspect.")
  public String report;

  @Option(
      names = "--spark",
      paramLabel = "MASTER",
      description =
          "Runs on Spark, with the same answer: spark://HOST:PORT, yarn, local[N] and so on."
              + " Uses the Spark of SPARK_HOME, or else the spark-submit on the PATH, or else"
              + " coref's own.")
  public String master;

  @Option(
      names = "--conf",
      paramLabel = "KEY=VALUE",
      description = "A setting for Spark, such as spark.executor.memory=8g.")
  public Map<String, String> sparkSettings = new LinkedHashMap<>();

  /** Refuses numbers that are out of range. */
  public void check() {
    var unused = AssignmentFormat.of(out);
    if (threads < 1 || shards < 1 || shards > Sharding.BUCKETS) {
      throw new BadInputException(
          "--threads must be 1 or more, and --shards from 1 to " + Sharding.BUCKETS);
    }
  }

  /** The names of the files that are to be written. */
  public List<String> outputs() {
    return Stream.of(out, savedModel, report, questions).filter(Objects::nonNull).toList();
  }

  public InferenceSettings settings() {
    return InferenceSettings.STANDARD.withSeed(seed);
  }

  /** Reads any answers, and tells the user what they teach. */
  public TuningChange readTuning(TuningOptions.FileFinder files, PrintWriter err)
      throws IOException {
    TuningChange change = tuning.read(files);
    if (change.answers() != null) {
      err.println(LearningEffect.of(change.answers()).describe());
    }
    return change;
  }

  /** A saved model keeps its tuning, but for what the options change. */
  public static Model readModel(InputFile file, TuningChange change) throws IOException {
    try (InputStream in = file.open(0)) {
      Model saved = Model.fromBytes(in.readAllBytes());
      return saved.with(change.applyTo(saved.tuning()));
    } catch (BadInputException e) {
      throw new BadInputException(file + ": " + e.getMessage());
    }
  }

  /** Tells the user the outcome. It fails if a mention has lost, and no report keeps it. */
  public void summarize(ResolutionState resolution, PrintWriter err) throws IOException {
    err.printf("%d mentions name %d entities%n", resolution.mentions(), resolution.entities());
    if (resolution.conflicts() > 0 && report == null) {
      throw new IOException(
          "%d mentions were left out of the result, since a different one has the same id. Give each its own id, or pass --report to have them listed"
              .formatted(resolution.conflicts()));
    }
    if (resolution.conflicts() > 0) {
      err.printf(
          "%d mentions were left out, since a different one has the same id; the report lists them%n",
          resolution.conflicts());
    }
  }
}
