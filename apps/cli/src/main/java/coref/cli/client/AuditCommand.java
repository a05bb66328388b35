package coref.cli.client;

import coref.cli.options.ClientOptions;
import coref.client.CorefClient;
import coref.client.backup.AuditClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "audit",
    description = "Prints the audit trail, one JSON object a line, the oldest first.")
public final class AuditCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private enum Switch {
    ON,
    OFF
  }

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  @Option(names = "--user", paramLabel = "NAME", description = "Only what this user did.")
  String user;

  @Option(names = "--action", paramLabel = "ACTION", description = "Such as decide or search.")
  String action;

  @Option(
      names = "--about",
      paramLabel = "ID",
      description = "Only entries that name this mention, entity, decision, user or token.")
  String about;

  @Option(names = "--reference", paramLabel = "CASE", description = "Only those of this case.")
  String reference;

  @Option(names = "--cursor", paramLabel = "N", description = "Where to begin; 0 by default.")
  String cursor = "0";

  // Lets the trail say who found or opened an entity. Off in a new service, since each query then
  // waits for a durable write, gets 503 while there can be none, and takes a few hundred bytes for
  // good. Turn it on if people's reads must be accounted for. No gain was measured. See
  // journal/named-users.md.
  @Option(
      names = "--log-searches",
      paramLabel = "on|off",
      description = "Sets whether searches and other reads are logged, and prints no entries.")
  Switch logSearches;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CorefClient client = service.client(TIMEOUT);
    PrintWriter out = spec.commandLine().getOut();
    if (logSearches != null) {
      boolean on = logSearches == Switch.ON;
      client.putInOrder("/v1/audit/settings", Map.of("log_searches", on));
      out.println(on ? "Searches are logged." : "Searches are not logged.");
      return 0;
    }
    Map<String, String> filters = new HashMap<>();
    filters.put("user", user);
    filters.put("action", action);
    filters.put("about", about);
    filters.put("reference", reference);
    filters.values().removeIf(Objects::isNull);
    new AuditClient(client).read(filters, cursor, out::println);
    return 0;
  }
}
