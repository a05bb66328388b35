package coref.cli.tuning;

import com.fasterxml.jackson.databind.JsonNode;
import coref.cli.options.ClientOptions;
import coref.client.CorefClient;
import coref.common.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "suggestions",
    description = "Lists the merges and cuts that are worth a review, one JSON object a line.")
public final class SuggestionsCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  @Option(names = "--entity", paramLabel = "ID", description = "Only those of this entity.")
  String entity;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "At most so many. Default: ${DEFAULT-VALUE}.")
  int limit = 100;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (limit < 1) {
      throw new BadInputException("--limit must be 1 or more");
    }
    CorefClient client = service.client(TIMEOUT);
    String path =
        "/v1/suggestions?" + (entity == null ? "" : "entity=" + CorefClient.encode(entity) + "&");
    int left = limit;
    for (String cursor = ""; cursor != null && left > 0; ) {
      JsonNode page = client.get(path + "limit=" + left + "&cursor=" + cursor, "suggestions");
      page.path("suggestions").forEach(spec.commandLine().getOut()::println);
      left -= page.path("suggestions").size();
      cursor = page.path("next").textValue();
    }
    return 0;
  }
}
