package coref.batch.spark;

import coref.batch.options.ExitCodes;
import coref.batch.options.ResolveOptions;
import coref.batch.output.AssignmentFormat;
import coref.batch.output.ProgressReporter;
import coref.batch.output.ResolveReport;
import coref.batch.spark.HadoopFiles.HadoopFile;
import coref.common.BadInputException;
import coref.inference.batch.BatchJob;
import coref.inference.batch.FileMentionInput;
import coref.inference.batch.InputFile;
import coref.inference.schema.ResolutionState;
import coref.model.Model;
import coref.model.tuning.Tuning;
import coref.model.tuning.TuningChange;
import coref.spark.StageFailedException;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.spark.api.java.JavaSparkContext;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * {@code coref resolve} as a Spark application. It runs the same stages as one process does, and so
 * writes the same bytes. The driver sees the stages' counters and a bounded sample for the fit.
 */
@Command(
    name = "coref resolve",
    mixinStandardHelpOptions = true,
    description = "Resolves files on Spark: spark-submit --master MASTER coref-spark.jar FILE...")
public final class SparkResolve implements Callable<Integer> {
  /**
   * A task holds its shard's mail and rows. It cannot do with less than this many times its text.
   */
  private static final int MIN_HEAP_PER_INPUT_BYTE = 3;

  private static final String MORE_MEMORY_ADVICE =
      "Raise --shards, or spark.executor.memory (spark.driver.memory with a local master). Allow"
          + " each running task 1.2 GiB for a million mentions of its shard.";

  @Spec CommandSpec spec;
  @Mixin ResolveOptions options;

  private boolean hadExecutor;

  public static void main(String[] args) {
    int code = ExitCodes.run(ExitCodes.configure(new CommandLine(new SparkResolve())), args);
    // YARN takes any call of exit, in a driver that runs on the cluster, for a failure.
    if (code != 0) {
      System.exit(code);
    }
  }

  @Override
  public Integer call() throws Exception {
    options.check();
    if (options.questions != null) {
      throw new BadInputException(
          "--questions needs all entities in one process; draw them from a part of the corpus, with --model and without --spark");
    }
    try (JavaSparkContext spark = SparkConnection.open(options.master, options.sparkSettings)) {
      try {
        run(spark, HadoopFiles.of(spark));
      } catch (IOException | RuntimeException e) {
        if (!hadExecutor) {
          SparkConnection.requireAccepted(spark);
        }
        throw e;
      }
    } catch (Exception e) { // Scala throws checked exceptions without declaring them.
      throw unwrap(e);
    }
    return 0;
  }

  private void run(JavaSparkContext spark, HadoopFiles files)
      throws IOException, InterruptedException {
    PrintWriter err = spec.commandLine().getErr();
    List<InputFile> inputs = new ArrayList<>();
    for (String name : options.files) {
      inputs.addAll(files.list(name));
    }
    options.input.check(inputs);
    List<InputFile> read = new ArrayList<>(inputs);
    TuningChange change = options.readTuning(name -> files.list(name).get(0), err);
    Tuning tuning = change.applyTo(Tuning.NONE);
    Model model = null;
    if (options.model != null) {
      read.add(files.list(options.model).get(0));
      model = ResolveOptions.readModel(read.get(inputs.size()), change);
    }
    for (String labels : options.tuning.labels) {
      read.addAll(files.list(labels));
    }
    StagedOutput.requireDistinct(files, options.outputs(), read);
    try (StagedOutput out = StagedOutput.create(files, options.out);
        StagedOutput savedModel = StagedOutput.create(files, options.savedModel);
        StagedOutput report = StagedOutput.create(files, options.report);
        ProgressReporter progress = new ProgressReporter(err)) {
      progress.setActivity("waiting for an executor");
      long heap = SparkConnection.probe(spark, inputs.get(0), out);
      hadExecutor = true;
      options.input.profileRanges(inputs, err::println);
      progress.setActivity("converting the inputs");
      List<InputFile> ndjson =
          SparkInputs.asNdjson(spark, inputs, options.input, out, err::println);
      requireHeap(heap, ndjson.stream().mapToLong(InputFile::size).sum());

      SparkBatchWorkers workers = new SparkBatchWorkers(spark, options.shards);
      BatchJob job = new BatchJob(workers, new BroadcastModels(spark), options.settings(), model);
      job.tune(tuning);
      job.observe(stage -> progress.setActivity(stage.name()));
      ResolutionState resolution = job.resolve(new FileMentionInput(ndjson));

      progress.setActivity("writing");
      if (savedModel != null) {
        savedModel.commit(savedModel.write(stream -> stream.write(job.model().toBytes())));
      }
      if (report != null) {
        report.commit(
            report.write(
                stream ->
                    ResolveReport.write(
                        job, SparkOutputs.conflicts(workers.shards(), resolution), stream)));
      }
      if (options.confidence) {
        job.computeConfidences();
      }
      writeAssignment(spark, workers, resolution, out);
      options.summarize(resolution, err);
    }
  }

  private void requireHeap(long heap, long inputBytes) throws IOException {
    long needed = MIN_HEAP_PER_INPUT_BYTE * inputBytes / options.shards;
    if (heap < needed) {
      throw new IOException(
          "an executor has %d MiB of memory, and one of %d shards needs at least %d. %s"
              .formatted(heap >> 20, options.shards, needed >> 20, MORE_MEMORY_ADVICE));
    }
  }

  private void writeAssignment(
      JavaSparkContext spark,
      SparkBatchWorkers workers,
      ResolutionState resolution,
      StagedOutput out)
      throws IOException {
    spark.setJobDescription("Write the assignment");
    AssignmentFormat format = AssignmentFormat.of(options.out);
    if (StagedOutput.isFolder(options.out)) {
      out.commitAsFolder(
          SparkOutputs.writeParts(workers.shards(), resolution, format, options.confidence, out),
          format.extension());
    } else {
      List<HadoopFile> parts =
          SparkOutputs.writeParts(
              workers.shards(), resolution, AssignmentFormat.TSV, options.confidence, out);
      out.commit(SparkOutputs.merge(spark, parts, format, options.confidence, out));
    }
  }

  /** Spark wraps what a task threw in pages of its own. */
  private static Exception unwrap(Exception failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof BadInputException bad) {
        return bad;
      }
    }
    String reason =
        failure instanceof IOException || failure instanceof StageFailedException
            ? failure.getMessage()
            : SparkConnection.reason(failure);
    boolean memory = failure instanceof StageFailedException stage && stage.isOutOfMemory();
    return new IOException(
        reason.replaceFirst("\\.?$", ". ")
            + (memory ? MORE_MEMORY_ADVICE + " " : "")
            + "No assignment was written.",
        failure);
  }
}
