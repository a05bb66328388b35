package coref.cli.tools;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.model.mentions.MentionJson;
import coref.tools.corpus.CorpusPart;
import coref.tools.corpus.LabeledMention;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.evaluation.DistributedEvaluation;
import coref.tools.evaluation.DistributedEvaluation.PartitionSums;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "evaluate-shares",
    hidden = true,
    description = {
      "Evaluates an assignment of a generated corpus that is too large for one machine.",
      "bench/ladder/check runs these steps. See docs/corpus.md."
    })
public final class EvaluateSharesCommand {
  private static final ObjectMapper JSON = new ObjectMapper();

  static final class MachineOptions {
    @Option(names = "--part", required = true, paramLabel = "I", description = "Counted from 0.")
    int part;

    @Option(names = "--parts", required = true, paramLabel = "N", description = "The machines.")
    int parts;
  }

  @Spec CommandSpec spec;

  @Command(description = "Step 1, on each machine: deals its assignments into OUT/share-N.")
  void split(
      @Mixin CorpusSpecOptions corpus,
      @Mixin MachineOptions machine,
      @Option(names = "--out", required = true, paramLabel = "OUT") Path out,
      @Parameters(arity = "1..*", paramLabel = "ASSIGNMENTS.tsv") List<Path> files)
      throws IOException {
    new DistributedEvaluation(new SyntheticCorpus(corpus.recipe()))
        .split(files, new CorpusPart(machine.part, machine.parts), out);
  }

  @Command(description = "Step 2, for each share, with the files from all machines: prints sums.")
  void score(@Mixin MachineOptions machine, @Parameters(paramLabel = "SHARE") Path folder)
      throws IOException {
    PartitionSums share =
        DistributedEvaluation.score(folder, new CorpusPart(machine.part, machine.parts));
    print(JSON.writeValueAsString(share));
  }

  @Command(description = "Step 3: adds the files of sums, and prints the scores as JSON.")
  void add(
      @Mixin CorpusSpecOptions corpus,
      @Option(
              names = "--crowd",
              paramLabel = "OUT.ndjson",
              description = "Gets the mentions of the worst entity, if it has over 20 true ones.")
          Path crowdFile,
      @Parameters(arity = "1..*", paramLabel = "SUMS.json") List<Path> files)
      throws IOException {
    List<PartitionSums> shares = new ArrayList<>();
    for (Path file : files) {
      shares.add(JSON.readValue(file.toFile(), PartitionSums.class));
    }
    DistributedEvaluation evaluation =
        new DistributedEvaluation(new SyntheticCorpus(corpus.recipe()));
    PartitionSums worst = DistributedEvaluation.withLargestCrowd(shares);
    print(
        EvaluateCommand.json(
            evaluation.add(shares),
            DistributedEvaluation.worstMerge(shares),
            worst.largestCrowd()));
    if (crowdFile != null) {
      try (OutputStream out = Files.newOutputStream(crowdFile)) {
        for (LabeledMention labeled : evaluation.crowdOf(worst)) {
          out.write(MentionJson.toBytes(labeled.mention()));
          out.write('\n');
        }
      }
    }
  }

  private void print(String line) {
    spec.commandLine().getOut().printf("%s%n", line).flush();
  }
}
