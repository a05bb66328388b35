package coref.cli.links;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.links.LinkClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "network", description = "Everybody within some hops of an entity.")
public final class NetworkCommand extends LinkQuestion {
  @Parameters(paramLabel = "ENTITY", description = "Its id, as a search shows it.")
  String entity;

  @Option(names = "--hops", paramLabel = "N", description = "How far to go, up to 6. By default 2.")
  Integer hops;

  @Mixin LinkFilterOptions filter;

  @Option(names = "--limit", paramLabel = "N", description = "The most entities. By default 5000.")
  Integer limit;

  @Override
  JsonNode ask(LinkClient client, Map<String, Object> parameters)
      throws IOException, InterruptedException {
    parameters.put("hops", hops);
    parameters.put("limit", limit);
    return client.network(checkId(entity), filter.addTo(parameters));
  }

  @Override
  void print(LinkPrinter printer) {
    printer.printNetwork();
  }
}
