package coref.cli;

import com.fasterxml.jackson.databind.JsonNode;
import coref.model.BadInputException;
import coref.server.client.Exporter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "export", description = "Copies one snapshot into a folder, for `coref verify`.")
final class ExportCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "A new folder, or one with an earlier export, which is replaced.")
  Path out;

  @Option(names = "--epoch", paramLabel = "E", description = "By default the newest.")
  Long epoch;

  @Option(names = "--part", paramLabel = "I", description = "Only this slice, counted from 0.")
  Integer part;

  @Option(names = "--parts", paramLabel = "N", description = "How many slices there are.")
  Integer parts;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((part == null) != (parts == null)) {
      throw new BadInputException("--part and --parts go together; give both, or neither.");
    }
    if (epoch != null) {
      Ranges.check("--epoch", epoch, 0, Long.MAX_VALUE);
    }
    Exporter exporter = new Exporter(service.client(PATIENCE), out);
    String which = epoch == null ? "latest" : epoch.toString();
    JsonNode snapshot =
        part == null ? exporter.write(which, 0, 1) : exporter.write(which, part, parts);
    String what = part == null ? "Exported" : "Exported part " + part + " of " + parts;
    spec.commandLine()
        .getOut()
        .println(StatusCommand.describe(snapshot) + " " + what + " to " + out);
    return 0;
  }
}
