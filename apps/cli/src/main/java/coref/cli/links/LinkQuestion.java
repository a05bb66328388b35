package coref.cli.links;

import com.fasterxml.jackson.databind.JsonNode;
import coref.cli.options.ClientOptions;
import coref.client.links.LinkClient;
import coref.common.BadInputException;
import coref.inference.schema.EntityIds;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that asks one question, and prints the answer as text or as JSON. */
abstract class LinkQuestion implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  @Option(
      names = "--on",
      paramLabel = "DATE",
      description = "Only stated relations that held then, such as 2020-06-30 or 2020.")
  String on;

  @Option(names = "--json", description = "Prints the API's answer.")
  boolean json;

  /** {@code parameters} has those that all questions share, and takes more. */
  abstract JsonNode ask(LinkClient client, Map<String, Object> parameters)
      throws IOException, InterruptedException;

  abstract void print(LinkPrinter printer);

  @Override
  public final Integer call() throws IOException, InterruptedException {
    Map<String, Object> parameters = new TreeMap<>();
    parameters.put("on", on);
    JsonNode answer = ask(new LinkClient(service.client(TIMEOUT)), parameters);
    if (json) {
      spec.commandLine().getOut().println(answer);
    } else {
      print(new LinkPrinter(spec.commandLine().getOut(), answer));
    }
    spec.commandLine().getOut().flush();
    return 0;
  }

  static String checkId(String entity) {
    if (EntityIds.parse(entity) == EntityIds.NONE) {
      throw new BadInputException(
          "\"%s\" is no entity's id; `coref search NAME` finds that.".formatted(entity));
    }
    return entity;
  }
}
