package coref.batch;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import coref.batch.tables.ParquetOutput;
import coref.inference.batch.Resolver;
import coref.inference.batch.Suspect;
import coref.inference.rounds.Counts;
import coref.inference.rounds.Settings;
import coref.inference.rounds.Source;
import coref.inference.rows.Ids;
import coref.inference.rows.Resolution;
import coref.inference.stage.Sharding;
import coref.inference.stage.Tally;
import coref.model.BadInputException;
import coref.model.MentionJson;
import coref.model.Model;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "resolve", description = "Resolves files in one process, with no services.")
public final class ResolveCommand implements Callable<Integer> {
  private static final int SUSPECTS = 20;

  @Spec CommandSpec spec;
  @Mixin InputOptions input;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = InputOptions.FILES)
  List<Path> files;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "OUT.tsv",
      description = "The assignment: TSV, or Parquet if the name ends in .parquet.")
  Path out;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The answer does not depend on it. Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "How many workers share the entities. Default: ${DEFAULT-VALUE}.")
  int shards = 64;

  @Option(names = "--seed", paramLabel = "S", description = "Default: ${DEFAULT-VALUE}.")
  long seed;

  @Option(
      names = "--model",
      paramLabel = "M",
      description = "A saved model. Without it one is fitted, with no labels.")
  Path model;

  @Option(names = "--save-model", paramLabel = "M", description = "Saves the model that was used.")
  Path savedModel;

  @Option(
      names = "--report",
      paramLabel = "R.json",
      description = "Counts, conflicts, and the entities that look most suspect.")
  Path report;

  @Override
  public Integer call() throws IOException {
    if (threads < 1 || shards < 1 || shards > Sharding.BUCKETS) {
      throw new BadInputException(
          "--threads must be 1 or more, and --shards from 1 to " + Sharding.BUCKETS);
    }
    Stream.of(out, savedModel, report).forEach(file -> OutputFile.check(file, files));
    input.check(files);
    input.requireDistinctIds(files);
    PrintWriter err = spec.commandLine().getErr();
    Source source = input.asSource(files, err::println);
    try (Resolver resolver =
            new Resolver(shards, threads, Settings.STANDARD.withSeed(seed), load());
        Progress progress = new Progress(err)) {
      resolver.observe(stage -> progress.doing(stage.name()));
      Resolution resolution = resolver.resolve(source);
      progress.doing("writing");
      if (savedModel != null) {
        OutputFile.write(savedModel, stream -> stream.write(resolver.model().toBytes()));
      }
      if (report != null) {
        OutputFile.write(report, stream -> stream.write(report(resolver)));
      }
      OutputFile.write(out, stream -> writeAssignments(resolver, stream));
      err.printf("%d mentions name %d entities%n", resolution.mentions(), resolution.entities());
      if (resolution.conflicts() > 0) {
        err.printf(
            "%d mentions were left out, since a different one has the same id and revision; --report lists them%n",
            resolution.conflicts());
      }
    } catch (OutOfMemoryError e) {
      throw new IOException(
          "out of memory; allow about 1.2 GiB a million mentions, as in COREF_JAVA_OPTS=-Xmx8g", e);
    }
    return 0;
  }

  private Model load() throws IOException {
    if (model == null) {
      return null;
    }
    if (!Files.isRegularFile(model)) {
      throw new BadInputException(model + ": no such file; check the path");
    }
    try {
      return Model.fromBytes(Files.readAllBytes(model));
    } catch (BadInputException e) {
      throw new BadInputException(model + ": " + e.getMessage());
    }
  }

  private void writeAssignments(Resolver resolver, OutputStream stream) throws IOException {
    if (ParquetOutput.isAskedFor(out)) {
      try (ParquetOutput table = ParquetOutput.ofAssignments(stream)) {
        resolver.forEachAssignment((id, entity) -> table.add(id, Ids.format(entity)));
      }
      return;
    }
    PrintWriter lines = new PrintWriter(stream, false, StandardCharsets.UTF_8);
    resolver.forEachAssignment((id, entity) -> lines.write(id + '\t' + Ids.format(entity) + '\n'));
    if (lines.checkError()) {
      throw new IOException("could not write the assignment; is the disk full?");
    }
  }

  private static byte[] report(Resolver resolver) throws IOException {
    ObjectMapper json = new ObjectMapper();
    Resolution resolution = resolver.resolution();
    Tally totals = resolver.totals();
    ObjectNode report =
        json.createObjectNode()
            .put("mentions", resolution.mentions())
            .put("entities", resolution.entities())
            .put("score", resolution.score())
            .put("model", resolution.model().version())
            .put("rounds", resolver.rounds().size())
            .put("proposals", totals.get(Counts.PROPOSALS))
            .put("accepted", totals.get(Counts.ACCEPTED))
            .put("moved_mentions", totals.get(Counts.MOVED_MENTIONS));
    report.putPOJO("by_round", resolver.rounds().stream().map(Tally::sums).toList());
    ArrayNode suspects = report.putArray("suspects");
    for (Suspect suspect : Suspect.of(resolver, SUSPECTS)) {
      suspects
          .addObject()
          .put("entity", Ids.format(suspect.entity()))
          .put("size", suspect.size())
          .put("discord", Math.round(100 * suspect.discord()) / 100.0)
          .putPOJO("names", suspect.names());
    }
    ArrayNode conflicts = report.putArray("conflicts");
    resolver.conflicts().stream()
        .map(lost -> new RawValue(new String(MentionJson.toBytes(lost), StandardCharsets.UTF_8)))
        .forEach(conflicts::addRawValue);
    return json.writerWithDefaultPrettyPrinter().writeValueAsBytes(report);
  }
}
