package coref.cli.tools;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import coref.cli.options.ClientOptions;
import coref.cli.options.OptionChecks;
import coref.client.CorefClient;
import coref.common.BadInputException;
import coref.model.Model;
import coref.model.mentions.MentionFiles;
import coref.tools.bench.ServiceSearchLoss;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.evaluation.AssignmentFile;
import coref.tools.evaluation.FileSearchLoss;
import coref.tools.evaluation.SearchLoss;
import coref.tools.evaluation.SearchLossMeter;
import coref.tools.evaluation.TruthSample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "search-loss",
    hidden = true,
    description = {
      "Draws whole true entities, and tells how much recall the search lost, and how much the model.",
      "The truth is a file, or the options of a generated corpus. It asks a running service, unless it is given what `resolve` wrote."
    })
public final class SearchLossCommand implements Callable<Integer> {
  static final class FileOptions {
    @Option(names = "--predicted", required = true, paramLabel = "PREDICTED.tsv")
    Path predicted;

    @Option(
        names = "--model",
        required = true,
        paramLabel = "M",
        description = "From resolve --save-model.")
    Path model;

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The mentions, as NDJSON.")
    List<Path> files;
  }

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  @Option(names = "--truth", paramLabel = "TRUTH.tsv", description = "Each mention's true entity.")
  Path truth;

  @ArgGroup(exclusive = false)
  CorpusSpecOptions corpus;

  @ArgGroup(exclusive = false)
  FileOptions resolved;

  @Option(
      names = "--sample",
      paramLabel = "N",
      description = "About how many mentions to draw. Default: ${DEFAULT-VALUE}.")
  int sample = ServiceSearchLoss.SAMPLE;

  // Gives scripts all fields in a fixed form. Off, since people read the text more easily. Turn it
  // on if a program reads the output. No gain was measured, and the journal has no entry on it.
  @Option(names = "--json", description = "Prints one JSON object.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((truth == null) == (corpus == null) || (truth == null && resolved != null)) {
      throw new BadInputException(
          "Give --truth; or, for a service that holds a generated corpus, --mentions and its other options.");
    }
    OptionChecks.check("--sample", sample, 1, 10_000_000);
    SearchLoss loss = resolved == null ? ofService() : ofFiles();
    ObjectMapper mapper =
        new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    String text = json ? mapper.writeValueAsString(loss) : loss.describe();
    spec.commandLine().getOut().printf("%s%n", text).flush();
    return 0;
  }

  private SearchLoss ofService() throws IOException, InterruptedException {
    CorefClient client = service.client(Duration.ofMinutes(1));
    long held = client.latest().required("mentions").asLong();
    return ServiceSearchLoss.measure(
        client,
        truth == null
            ? TruthSample.of(new SyntheticCorpus(corpus.recipe()), held, sample)
            : TruthSample.of(new AssignmentFile(truth), sample));
  }

  private SearchLoss ofFiles() throws IOException {
    return FileSearchLoss.measure(
        new SearchLossMeter(Model.fromBytes(Files.readAllBytes(resolved.model))),
        TruthSample.of(new AssignmentFile(truth), sample),
        new AssignmentFile(resolved.predicted)::forEach,
        consumer -> resolved.files.forEach(file -> MentionFiles.read(file, consumer)));
  }
}
