package coref.cli.links;

import com.fasterxml.jackson.databind.JsonNode;
import coref.client.links.LinkClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "paths", description = "How two entities are connected, the shortest way first.")
public final class PathsCommand extends LinkQuestion {
  @Parameters(index = "0", paramLabel = "FROM", description = "An entity's id.")
  String from;

  @Parameters(index = "1", paramLabel = "TO", description = "Another entity's id.")
  String to;

  @Option(
      names = "--max-hops",
      paramLabel = "N",
      description = "The most links in a path, up to 6. By default 4.")
  Integer maxHops;

  @Option(
      names = "--kind",
      paramLabel = "KIND",
      description = "Only stated relations of this kind, such as owns.")
  String kind;

  @Option(names = "--limit", paramLabel = "N", description = "The most paths. By default 10.")
  Integer limit;

  @Override
  JsonNode ask(LinkClient client, Map<String, Object> parameters)
      throws IOException, InterruptedException {
    parameters.put("max_hops", maxHops);
    parameters.put("kind", kind);
    parameters.put("limit", limit);
    return client.paths(checkId(from), checkId(to), parameters);
  }

  @Override
  void print(LinkPrinter printer) {
    printer.printPaths();
  }
}
