package coref.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.cli.options.ClientOptions;
import coref.client.CorefClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "quarantine",
    description = "Lists the mentions that made epochs fail, one JSON object a line.")
public final class QuarantineCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String LISTING = "/v1/quarantine?limit=1000";

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  // Gets quarantined mentions into the answers. Off, since they fail epochs again while the cause
  // remains. Turn it on once that is mended, as by more memory. No gain was measured. See
  // journal/quarantine.md.
  @Option(names = "--retry", description = "Has them all tried again. Needs the admin token.")
  boolean retry;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CorefClient client = service.client(TIMEOUT);
    PrintWriter out = spec.commandLine().getOut();
    if (retry) {
      client.request("/v1/quarantine/retry");
      out.println("The next epochs will try the quarantined mentions again.");
      return 0;
    }
    for (String path = LISTING; path != null; ) {
      JsonNode page = client.get(path, "mentions");
      page.path("mentions").forEach(out::println);
      path = page.hasNonNull("next") ? LISTING + "&cursor=" + page.path("next").asText() : null;
    }
    return 0;
  }
}
