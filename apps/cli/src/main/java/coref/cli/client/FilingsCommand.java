package coref.cli.client;

import coref.cli.options.ClientOptions;
import coref.client.entities.FilingsClient;
import coref.model.text.DateRange;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "filings",
    description = "Prints an entity's mentions as NDJSON, or those of some dates.")
public final class FilingsCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  @Parameters(paramLabel = "ENTITY", description = "Such as e3f09a1c44.")
  String entity;

  @Option(
      names = "--date-from",
      paramLabel = "DATE",
      description = "A year, a month or a day, such as 2019-05.")
  String from;

  @Option(names = "--date-to", paramLabel = "DATE", description = "The last one to include.")
  String to;

  @Override
  public Integer call() throws IOException, InterruptedException {
    DateRange range = DateRange.of("--date-from", from, "--date-to", to);
    long undated =
        new FilingsClient(service.client(TIMEOUT))
            .mentionsOf(entity, range, spec.commandLine().getOut()::println);
    if (undated > 0) {
      spec.commandLine().getErr().printf("%d mentions have no date, and are left out.%n", undated);
    }
    return 0;
  }
}
