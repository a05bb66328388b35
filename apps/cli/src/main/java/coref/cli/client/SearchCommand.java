package coref.cli.client;

import coref.batch.options.KeyedOptions;
import coref.cli.options.ClientOptions;
import coref.cli.options.OptionChecks;
import coref.cli.options.SourceFilter;
import coref.model.mentions.MentionJson;
import coref.query.SearchRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "search",
    description =
        "The distinct people or companies with a name or a value, and the filings that name each.")
public final class SearchCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;
  @Mixin SourceFilter filter;

  @Parameters(
      arity = "0..*",
      paramLabel = "NAME",
      description = "Such as Maria Okafor. An identifier, phone, email or address needs none.")
  List<String> words = new ArrayList<>();

  @Option(names = "--type", paramLabel = "TYPE", description = "person or company.")
  String type;

  @Option(
      names = "--attr",
      paramLabel = "KEY=VALUE",
      description = "Only those with this attribute, such as city=Leeds.")
  Map<String, String> attrs = new LinkedHashMap<>();

  @Option(names = "--limit", paramLabel = "N", description = "The most entities. By default 10.")
  int limit = 10;

  @Option(
      names = "--filings",
      paramLabel = "N",
      description = "The most mentions shown for each. By default 20.")
  int filings = 20;

  // Gives scripts all fields in a fixed form. Off, since people read the text more easily. Turn it
  // on if a program reads the output. No gain was measured, and the journal has no entry on it.
  @Option(names = "--json", description = "Prints one JSON object for each entity.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    OptionChecks.check("--limit", limit, 1, SearchRequest.MAX_LIMIT);
    OptionChecks.check("--filings", filings, 1, Integer.MAX_VALUE);
    KeyedOptions.requireDistinctKeys(spec, "--attr");
    SearchRequest query =
        new SearchRequest(
                String.join(" ", words),
                type == null ? null : MentionJson.type(type),
                attrs,
                limit,
                /* similar= */ true)
            .within(filter.sources());
    SearchResultPrinter printer = SearchResultPrinter.of(service.client(TIMEOUT), query, filings);
    if (json) {
      printer.entities().forEach(spec.commandLine().getOut()::println);
    } else {
      printer.print(spec.commandLine().getOut());
    }
    return 0;
  }
}
