package coref.cli.links;

import com.fasterxml.jackson.databind.JsonNode;
import coref.cli.options.OptionChecks;
import coref.client.links.LinkClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "links",
    description =
        "Who is named in the same filings as an entity, or has a stated relation with it.")
public final class LinksCommand extends LinkQuestion {
  @Parameters(paramLabel = "ENTITY", description = "Its id, as a search shows it.")
  String entity;

  @Mixin LinkFilterOptions filter;

  @Option(names = "--limit", paramLabel = "N", description = "The most links. By default all.")
  int limit = Integer.MAX_VALUE;

  @Override
  JsonNode ask(LinkClient client, Map<String, Object> parameters)
      throws IOException, InterruptedException {
    OptionChecks.check("--limit", limit, 1, Integer.MAX_VALUE);
    return client.links(checkId(entity), filter.addTo(parameters), limit);
  }

  @Override
  void print(LinkPrinter printer) {
    printer.printLinks();
  }
}
