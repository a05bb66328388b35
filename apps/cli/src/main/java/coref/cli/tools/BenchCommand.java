package coref.cli.tools;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import coref.cli.options.ClientOptions;
import coref.cli.options.NodeOptions;
import coref.cli.options.OptionChecks;
import coref.cli.service.ClusterUpCommand;
import coref.common.BadInputException;
import coref.common.DurableFiles;
import coref.node.LocalCluster;
import coref.server.gateway.http.AccessTokens;
import coref.server.gateway.http.TokenRole;
import coref.tools.bench.BenchResult;
import coref.tools.bench.BenchResultPrinter;
import coref.tools.bench.LocalNodes;
import coref.tools.bench.MainJobBenchmark;
import coref.tools.bench.QueryMix;
import coref.tools.bench.ServiceUnderTest;
import coref.tools.corpus.CorpusPart;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    description = {
      "Times the overnight catch-up on a generated corpus while analysts ask, and checks the answers.",
      "Exits with 1 if a check fails. See bench/README.md."
    })
public final class BenchCommand implements Callable<Integer> {
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  @Spec CommandSpec spec;
  @Mixin CorpusSpecOptions corpus;
  @Mixin NodeOptions nodeOptions;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Starts this many nodes on this machine, and stops them afterwards.")
  Integer nodes;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Keeps those nodes' data, so that the next run goes on from it.")
  Path dir;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Their first port. Default: any that are free.")
  Optional<Integer> port = Optional.empty();

  @Option(
      names = "--first-cpu",
      paramLabel = "C",
      description = "Pins each of them to CPUs of its own, from this one on, with taskset.")
  Integer firstCpu;

  @Option(
      names = "--url",
      paramLabel = "URL",
      split = ",",
      description =
          "The gateways of a running service instead. The token is read from COREF_TOKEN.")
  List<URI> urls;

  @Option(
      names = "--total-cores",
      paramLabel = "N",
      description = "The cores of all that service's nodes.")
  Integer totalCores;

  @Option(
      names = "--queries",
      paramLabel = "N",
      description = "Queries a second. Default: ${DEFAULT-VALUE}.")
  int queries = 2000;

  @Option(
      names = "--mix",
      paramLabel = "MIX",
      description =
          "basic (the default): look-ups and exact searches. analysts: also what the pages send,"
              + " misspelt and crowded names, and a personal token.")
  String mix = "basic";

  // Shows which kind of query is dear. Off, since it takes a minute. Turn it on after changing how
  // queries are answered. See journal/cheaper-queries.md.
  @Option(
      names = "--query-costs",
      description = "After the days, prints the calls, packets and CPU of each kind of query.")
  boolean queryCosts;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Of queries before the first day. Default: ${DEFAULT-VALUE}.")
  int warmUp = 20;

  @Option(
      names = "--pace",
      paramLabel = "N",
      description =
          "After the days, sends this many mentions a second, and times how soon each is found.")
  int pace;

  @Option(
      names = "--pace-seconds",
      paramLabel = "SECONDS",
      description = "Default: ${DEFAULT-VALUE}.")
  int paceSeconds = 60;

  // Saves the time and disk of an export (not measured). Off, since a fast run may be a wrong one.
  // Turn it on when only times are compared and another run was verified, as in
  // journal/cheaper-stages.md.
  @Option(
      names = "--no-verify",
      description = "Leaves out the export, and with it the score and F1.")
  boolean unverified;

  // Finds what the days lose against resolving from scratch: .005 of F1 in its first run. Off,
  // since it needs the time and memory of coref resolve. Turn it on after changing the search or
  // the model. See journal/measuring-the-main-job.md.
  @Option(
      names = "--quality",
      description =
          "Also compares with resolving from scratch, in this process, and checks that ids last.")
  boolean quality;

  @Option(
      names = "--tmp",
      paramLabel = "DIR",
      description = "For the days' files and the export. Default: ${DEFAULT-VALUE}.")
  Path temporary = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--part",
      paramLabel = "I",
      description = "Sends only this part of the base and of each day, counted from 0.")
  int part;

  @Option(
      names = "--parts",
      paramLabel = "N",
      description = "How many clients share the sending. Start them together.")
  int parts = 1;

  @Option(
      names = "--stand-in-since",
      paramLabel = "MENTIONS",
      description =
          "Takes the place of a lost client, which began with the same options when the service"
              + " held this many mentions.")
  Long standInSince;

  // Saves a pass over the ids of the whole corpus, which takes minutes for a billion. Off, since
  // the
  // loss tells the search's errors from the model's. See journal/lost-machines-in-a-run.md.
  @Option(
      names = "--no-search-loss",
      description = "Does not measure the recall that the search lost.")
  boolean withoutSearchLoss;

  @Option(
      names = "--save",
      paramLabel = "FILE",
      description = "Keeps the JSON of what has been measured so far in this file.")
  Path saved;

  // Gives scripts all fields in a fixed form. Off, since people read the text more easily. Turn it
  // on if a program reads the output. No gain was measured, and the journal has no entry on it.
  @Option(names = "--json", description = "Prints JSON, and the tables on standard error.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    MainJobBenchmark.Settings settings = plan();
    Path scratch = Files.createTempDirectory(temporary, "coref-bench");
    BenchResult result;
    try (Cleanup cleanup = new Cleanup()) {
      cleanup.add(() -> MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE));
      ServiceUnderTest service =
          nodes == null
              ? new ServiceUnderTest(urls, ClientOptions.token(), totalCores, () -> Duration.ZERO)
              : startNodes(dir == null ? scratch.resolve("cluster") : dir, cleanup);
      result = new MainJobBenchmark(service, settings, scratch, this::log).run(this::save);
    }
    print(result);
    return result.failures().isEmpty() ? 0 : 1;
  }

  private MainJobBenchmark.Settings plan() {
    if ((nodes == null) == (urls == null) || (urls == null) != (totalCores == null)) {
      throw new BadInputException(
          "Give either --nodes to start a cluster, or --url and --total-cores for a running one.");
    }
    if (totalCores != null) {
      OptionChecks.check("--total-cores", totalCores, 1, Integer.MAX_VALUE);
    }
    OptionChecks.check("--queries", queries, 0, 1_000_000);
    OptionChecks.check("--warm-up", warmUp, 0, 3600);
    OptionChecks.check("--pace", pace, 0, 100_000);
    OptionChecks.check("--pace-seconds", paceSeconds, 1, 86_400);
    if (pace > 0 && (long) pace * paceSeconds < parts) {
      throw new BadInputException(
          "--pace times --pace-seconds is less than --parts; each client needs a mention to send.");
    }
    if (!mix.equals("basic") && !mix.equals("analysts")) {
      throw new BadInputException("--mix is \"" + mix + "\"; expected basic or analysts.");
    }
    if (queryCosts && (queries == 0 || parts > 1)) {
      throw new BadInputException("--query-costs needs --queries above 0, and only one client.");
    }
    if (parts > 1 && (nodes != null || quality || !unverified)) {
      throw new BadInputException(
          "--parts needs --url and --no-verify, and does not go with --quality. bench/ladder/check verifies in slices.");
    }
    return new MainJobBenchmark.Settings(
        corpus.recipe(),
        new CorpusPart(part, parts),
        queries,
        warmUp,
        pace,
        paceSeconds,
        !unverified,
        quality,
        QueryMix.Name.valueOf(mix.toUpperCase(Locale.ROOT)),
        // Hundreds of clients would queue to create tokens. This one is checked in the same way.
        parts > 1 ? new AccessTokens(ClientOptions.token()).of(TokenRole.READ) : null,
        queryCosts,
        part == 0 && standInSince == null && !withoutSearchLoss,
        standInSince);
  }

  private void save(BenchResult soFar) throws IOException {
    if (saved != null) {
      DurableFiles.replace(saved.toAbsolutePath(), JSON.writeValueAsBytes(soFar));
    }
  }

  private ServiceUnderTest startNodes(Path folder, Cleanup cleanup)
      throws IOException, InterruptedException {
    log("starting " + nodes + " nodes in " + folder);
    LocalCluster cluster = new LocalCluster(folder);
    // A day has to pass without it, and it would run up the CPU time between days.
    // It cuts the recall lost to the search from .017 to .007 (journal/idle-search.md). Turn it on
    // with --set idle-search=30 to measure that.
    nodeOptions.settings.putIfAbsent("idle-search", "off");
    LocalCluster.Settings settings = nodeOptions.plan(nodes, port);
    cluster.plan(settings);
    cleanup.add(cluster::stop);
    LocalCluster.ClusterFile listing = ClusterUpCommand.up(cluster, settings);
    LocalNodes processes = new LocalNodes(cluster);
    if (firstCpu != null) {
      processes.pin(firstCpu);
    }
    List<URI> gateways = listing.nodes().stream().map(node -> URI.create(node.url())).toList();
    return new ServiceUnderTest(gateways, listing.token(), processes.cores(), processes::cpu);
  }

  private void print(BenchResult result) throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(JSON.writerWithDefaultPrettyPrinter().writeValueAsString(result));
      out.flush();
    }
    new BenchResultPrinter(json ? spec.commandLine().getErr() : out).print(result);
  }

  private void log(String message) {
    spec.commandLine().getErr().printf("%s%n", message).flush();
  }
}
