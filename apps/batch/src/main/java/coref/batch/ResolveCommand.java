package coref.batch;

import coref.batch.labels.QuestionTable;
import coref.batch.options.ExitCodes;
import coref.batch.options.ResolveOptions;
import coref.batch.output.AssignmentFormat;
import coref.batch.output.AtomicOutputFile;
import coref.batch.output.Destination;
import coref.batch.output.LocalPaths;
import coref.batch.output.ProgressReporter;
import coref.batch.output.ResolveReport;
import coref.batch.spark.SparkSubmit;
import coref.batch.tables.NamedFile;
import coref.common.BadInputException;
import coref.inference.batch.BatchQuestions;
import coref.inference.batch.InMemoryResolver;
import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import coref.inference.batch.ObjectStore;
import coref.inference.schema.ResolutionState;
import coref.model.Model;
import coref.model.tuning.Tuning;
import coref.model.tuning.TuningChange;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "resolve",
    description = "Resolves files, with no services: in one process, or on your Spark.")
public final class ResolveCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin ResolveOptions options;

  /** The Python package runs this command by itself, from the jar for Spark. */
  public static void main(String[] args) {
    System.exit(ExitCodes.run(ExitCodes.configure(new CommandLine(new ResolveCommand())), args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.check();
    if (options.master != null) {
      List<String> all = spec.commandLine().getParseResult().originalArgs();
      List<String> arguments = all.subList(all.indexOf(spec.name()) + 1, all.size());
      return SparkSubmit.run(options.master, options.sparkSettings, arguments);
    }
    if (!options.sparkSettings.isEmpty()) {
      throw new BadInputException("--conf is a setting for Spark; add --spark MASTER");
    }
    try {
      resolveInThisProcess(inputs());
    } catch (OutOfMemoryError e) {
      throw new IOException(
          "out of memory; allow about 1.2 GiB a million mentions, as in COREF_JAVA_OPTS=-Xmx8g,"
              + " or use --spark",
          e);
    }
    return 0;
  }

  /** Finds the inputs, and makes the checks that can be made before the work. */
  private List<InputFile> inputs() throws IOException {
    List<InputFile> files = new ArrayList<>();
    for (String name : options.files) {
      files.addAll(list(name));
    }
    List<InputFile> read = new ArrayList<>(files);
    if (options.model != null) {
      read.add(modelFile());
    }
    for (String labels : options.tuning.labels) {
      read.add(LocalFile.of(localPath(labels)));
    }
    if (options.questions != null) {
      QuestionTable.requireNew(localPath(options.questions));
    }
    List<Destination> outputs = new ArrayList<>();
    for (String output : options.outputs()) {
      outputs.add(Destination.of(reachable(output)));
      if (output.endsWith("/")) {
        throw new BadInputException(
            output + ": only Spark writes a folder; name a file, or add --spark");
      }
    }
    Destination.check(outputs, read);
    options.input.check(files);
    for (int i = 0; i < files.size(); i++) {
      if (options.input.formatOf(files.get(i)).isPresent()) {
        files.set(i, NamedFile.rereadable(files.get(i)));
      }
    }
    options.input.requireDistinctIds(files);
    return files;
  }

  private static List<InputFile> list(String name) throws IOException {
    return ObjectStore.isAddress(name)
        ? ObjectStore.find().list(name)
        : List.copyOf(LocalFile.list(Path.of(reachable(name))));
  }

  private InputFile modelFile() throws IOException {
    InputFile file = list(options.model).get(0);
    if (file.inFolder()) {
      throw new BadInputException(options.model + " is a folder; give --model a file");
    }
    return file;
  }

  /** Labels and questions are files that somebody edits. */
  private static Path localPath(String name) {
    if (LocalPaths.isUrl(name)) {
      throw new BadInputException(name + " is a URL; give a file on this machine");
    }
    return Path.of(name);
  }

  private static String reachable(String name) {
    if (LocalPaths.isUrl(name) && !ObjectStore.isAddress(name)) {
      throw new BadInputException(
          name
              + " is a URL, and only Spark reads file systems other than s3:// or writes to them; add --spark, as in --spark 'local[*]'");
    }
    return name;
  }

  private void resolveInThisProcess(List<InputFile> files) throws IOException {
    PrintWriter err = spec.commandLine().getErr();
    TuningChange change = options.readTuning(name -> LocalFile.of(Path.of(name)), err);
    Model model = options.model == null ? null : ResolveOptions.readModel(modelFile(), change);
    try (InMemoryResolver job =
            new InMemoryResolver(options.shards, options.threads, options.settings(), model);
        ProgressReporter progress = new ProgressReporter(err)) {
      options.input.profileRanges(files, err::println);
      job.tune(change.applyTo(Tuning.NONE));
      job.observe(stage -> progress.setActivity(stage.name()));
      ResolutionState resolution = job.resolve(options.input.asSource(files, err::println));
      progress.setActivity("writing");
      if (options.savedModel != null) {
        Destination.of(options.savedModel).write(out -> out.write(job.model().toBytes()));
      }
      if (options.report != null) {
        Destination.of(options.report)
            .write(out -> ResolveReport.write(job, job.conflicts().iterator(), out));
      }
      if (options.questions != null) {
        var drawn = new BatchQuestions(job).draw(QuestionTable.USUAL_ROWS, options.seed);
        AtomicOutputFile.write(Path.of(options.questions), out -> QuestionTable.write(drawn, out));
      }
      if (options.confidence) {
        job.computeConfidences();
      }
      Destination.of(options.out)
          .write(
              out ->
                  AssignmentFormat.of(options.out).write(job::forEachRow, options.confidence, out));
      options.summarize(resolution, err);
    }
  }
}
