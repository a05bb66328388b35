package coref.cli.links;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.links.LinkClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "owners",
    description = "Who owns a company, and who owns those, with shares, dates and filings.")
public final class OwnersCommand extends LinkQuestion {
  @Parameters(paramLabel = "ENTITY", description = "Its id, as a search shows it.")
  String entity;

  @Option(names = "--limit", paramLabel = "N", description = "The most entities. By default 5000.")
  Integer limit;

  @Override
  JsonNode ask(LinkClient client, Map<String, Object> parameters)
      throws IOException, InterruptedException {
    parameters.put("limit", limit);
    return client.owners(checkId(entity), parameters);
  }

  @Override
  void print(LinkPrinter printer) {
    printer.printOwners();
  }
}
