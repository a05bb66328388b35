package coref.cli.watch;

import com.fasterxml.jackson.databind.JsonNode;
import coref.cli.client.SearchResultPrinter;
import coref.cli.options.ClientOptions;
import coref.client.watchlists.WatchlistClient;
import coref.common.BadInputException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "watch", description = "Keeps your lists of entities, and says what has changed.")
public final class WatchCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Spec CommandSpec spec;

  @Command(name = "list", description = "Prints each list's name, size and seen epoch, as TSV.")
  void list(@Mixin ClientOptions service) throws IOException, InterruptedException {
    lists(service)
        .list()
        .forEach(it -> out().println(it.name() + "\t" + it.size() + "\t" + it.seen()));
  }

  @Command(name = "show", description = "Prints a list's ids.")
  void show(@Mixin ClientOptions service, @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    out()
        .print(
            String.join("", lists(service).entities(name).stream().map(id -> id + "\n").toList()));
    out().flush();
  }

  @Command(name = "set", description = "Creates a list, or replaces its entities.")
  void set(@Mixin ClientOptions service, @Mixin ListedEntities listed)
      throws IOException, InterruptedException {
    print(lists(service).set(listed.name, listed.read()));
  }

  @Command(name = "add", description = "Adds entities to a list, and creates it if need be.")
  void add(@Mixin ClientOptions service, @Mixin ListedEntities listed)
      throws IOException, InterruptedException {
    print(lists(service).add(listed.name, listed.read()));
  }

  @Command(name = "remove", description = "Takes entities off a list.")
  void remove(@Mixin ClientOptions service, @Mixin ListedEntities listed)
      throws IOException, InterruptedException {
    Set<String> ids = listed.read();
    print(having(listed.name, service).remove(listed.name, ids));
  }

  @Command(name = "delete", description = "Deletes a list.")
  void delete(@Mixin ClientOptions service, @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    having(name, service).delete(name);
    out().println(name + " is deleted.");
  }

  @Command(
      name = "changes",
      description = "Prints the mentions that a list's entities have gained, lost and had revised.")
  void changes(
      @Mixin ClientOptions service,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--since",
              paramLabel = "EPOCH",
              description = "Or a time. By default the epoch that was last marked as seen.")
          String since,
      @Option(
              names = "--mark-seen",
              description =
                  "The next report begins where this one ends. It fails unless this one has every unseen change.")
          boolean marks,
      @Option(names = "--json", description = "Prints one JSON object for each changed entity.")
          boolean json)
      throws IOException, InterruptedException {
    WatchlistClient lists = lists(service);
    PrintWriter err = spec.commandLine().getErr();
    WatchlistClient.Report report =
        lists.changes(
            name,
            since,
            page -> {
              page.get("entities").forEach(it -> out().println(json ? it : describe(it)));
              page.get("unknown").forEach(id -> err.println(id.asText() + " leads to no entity."));
            });
    if (out().checkError()) {
      throw new IOException("The report could not be written. Nothing was marked as seen.");
    }
    if (marks) {
      requireWhole(name, report, lists);
      var unused = lists.markSeen(name, report.epoch());
    }
    err.printf(
        "These are the changes up to epoch %d%s.%n", report.epoch(), marks ? ", now seen" : "");
  }

  private static void requireWhole(
      String name, WatchlistClient.Report report, WatchlistClient lists)
      throws IOException, InterruptedException {
    long seen = summaryOf(name, lists).seen();
    String gap;
    if (report.from() > seen) {
      gap = "The report lacks the changes between epochs %d and %d".formatted(seen, report.from());
    } else if (!report.truncated().isEmpty()) {
      gap =
          "The report lacks changes of %d of the entities, such as %s; `coref export --from %d` has them"
              .formatted(report.truncated().size(), report.truncated().get(0), report.from());
    } else {
      return;
    }
    throw new IOException(
        "%s. Nothing was marked as seen. To go on without them, run `coref watch skip %s %d`."
            .formatted(gap, name, report.epoch()));
  }

  @Command(name = "skip", description = "Marks all up to an epoch as seen, reported or not.")
  void skip(
      @Mixin ClientOptions service,
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "EPOCH") long epoch)
      throws IOException, InterruptedException {
    long seen = having(name, service).markSeen(name, epoch).seen();
    out().printf("The next report of %s begins at epoch %d.%n", name, seen);
  }

  private static String describe(JsonNode change) {
    String id = change.path("id").asText();
    String now = change.path("now").asText(id);
    StringBuilder text = new StringBuilder(id);
    if (change.has("candidates")) {
      List<String> ids = change.get("candidates").valueStream().map(JsonNode::asText).toList();
      text.append("  has been split into ").append(String.join(", ", ids));
    } else if (change.hasNonNull("now")) {
      text.append("  ").append(printable(change.path("name")));
      text.append(now.equals(id) ? "" : "  (now " + now + ")");
    } else {
      text.append("  has no mentions any more");
    }
    JsonNode compared = change.has("successor") ? change.get("successor") : change;
    for (String kind : List.of("gained", "lost", "revised")) {
      compared.path(kind).forEach(it -> text.append("\n  %-8s%s".formatted(kind, printable(it))));
    }
    return text
        + (compared.path("truncated").asBoolean() ? "\n  and more that are not listed" : "");
  }

  private static String printable(JsonNode text) {
    return SearchResultPrinter.escapeControls(text.asText());
  }

  /** The API takes a missing list for an empty one, so a mistyped name would go unnoticed. */
  private static WatchlistClient having(String name, ClientOptions service)
      throws IOException, InterruptedException {
    WatchlistClient lists = lists(service);
    var unused = summaryOf(name, lists);
    return lists;
  }

  private static WatchlistClient.Summary summaryOf(String name, WatchlistClient lists)
      throws IOException, InterruptedException {
    return lists.list().stream()
        .filter(it -> it.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new BadInputException(
                    "You have no watchlist \"%s\"; see `coref watch list`.".formatted(name)));
  }

  private static WatchlistClient lists(ClientOptions service) throws IOException {
    return new WatchlistClient(service.client(TIMEOUT));
  }

  private void print(WatchlistClient.Summary list) {
    out().printf("%s has %d entities.%n", list.name(), list.size());
  }

  private PrintWriter out() {
    return spec.commandLine().getOut();
  }
}
