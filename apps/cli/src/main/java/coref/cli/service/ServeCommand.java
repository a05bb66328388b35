package coref.cli.service;

import coref.cli.options.ClientOptions;
import coref.cli.options.OptionChecks;
import coref.common.BadInputException;
import coref.common.DeadlockCheck;
import coref.common.EpochOptions;
import coref.config.NodeAddress;
import coref.dataflow.Sharding;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.ListenAddress;
import coref.server.local.LocalService;
import coref.server.local.LocalService.Settings;
import coref.store.local.LocalStorage;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "serve",
    description = "The whole service in one process, on local files.",
    showDefaultValues = true)
public final class ServeCommand implements Callable<Integer> {
  /** The exit code that the JVM's ExitOnOutOfMemoryError gives a node's processes. */
  private static final int OUT_OF_MEMORY = 3;

  @Spec CommandSpec spec;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where all is kept.")
  Path dir;

  @Option(names = "--port", paramLabel = "P", description = "0 for any that is free.")
  int port = NodeAddress.DEFAULT_PORT;

  @Option(names = "--host", paramLabel = "HOST", description = "The address to listen on.")
  String host = "127.0.0.1";

  // Keeps tokens and records from whoever can read the network. Off, since it needs a certificate
  // that the clients trust. Turn it on if they are on other machines and no proxy ends TLS. Its
  // cost was not measured, and the journal has no entry on it; journal/tls-between-nodes.md is on
  // the nodes' own TLS.
  @Option(names = "--tls-cert", paramLabel = "PEM", description = "A certificate chain, for HTTPS.")
  Path certificate;

  @Option(names = "--tls-key", paramLabel = "PEM", description = "Its private key.")
  Path key;

  // Lets a proxy on another machine end TLS. Off, since tokens and records then cross the network
  // in
  // clear. Turn it on only if nobody else can read that network. See journal/plain-http.md.
  @Option(names = "--plain-http", description = "Allows HTTP without TLS beyond loopback.")
  boolean plainHttp;

  @Option(names = "--threads", paramLabel = "N", description = "How many sample at once.")
  int threads = Settings.DEFAULT.threads();

  @Option(names = "--shards", paramLabel = "N", description = "How many a new folder gets.")
  int shards = Settings.DEFAULT.shards();

  @Option(
      names = "--retention",
      paramLabel = "SECONDS",
      description = "How long a snapshot is kept after the next.")
  long retention = Settings.DEFAULT.retention().toSeconds();

  @Option(
      names = "--backlog",
      paramLabel = "N",
      description = "How many mentions may wait for each shard. A small heap lowers it.")
  long backlog = GatewayLimits.DEFAULT.backlogPerShard();

  @Option(
      names = "--idle-search",
      paramLabel = "SECONDS|off",
      description =
          "How long nothing has to arrive before the search goes over old entities again.")
  String idleSearch = EpochOptions.DEFAULT_IDLE_DELAY;

  @Option(
      names = "--erasure-deadline",
      paramLabel = "SECONDS",
      description = "How long the bytes of an erased mention may stay on the disk.")
  long erasureDeadline = Settings.DEFAULT.erasureDeadline().toSeconds();

  @Option(
      names = "--auto-split",
      paramLabel = "MENTIONS|off",
      description =
          "Shards of this size are doubled unasked while there are under two for each thread.")
  String autoSplit = String.valueOf(EpochOptions.DEFAULT_AUTO_SPLIT_MENTIONS);

  @Override
  public Integer call() throws IOException, InterruptedException {
    ListenAddress listener = new ListenAddress(host, port, certificate, key);
    if (!listener.tls() && !plainHttp) {
      ListenAddress.requireLoopback(
          host,
          "Give --tls-cert and --tls-key. If a proxy ends TLS and nobody else can read the network,"
              + " give --plain-http.");
    }
    Settings settings = settings();
    if (spec.commandLine().getParseResult().hasMatchedOption("--shards")) {
      try (LocalStorage storage = LocalStorage.open(dir, shards)) {
        Manifest newest = storage.pointer().latest();
        // A backup brings its own number, whatever the command that made the folder said.
        if (!newest.hasOrHadShards(shards) && newest.provenance().inheritedEpochs().isEmpty()) {
          OptionChecks.requireSameShards(shards, newest.sharding().shards(), dir);
        }
      }
    }
    Optional<String> given = ClientOptions.tokenIfSet();
    AdminToken admin = AdminToken.choose(given, dir);
    Thread.setDefaultUncaughtExceptionHandler(ServeCommand::onThreadDeath);
    DeadlockCheck.start(ServeCommand::onDeadlock);
    try (LocalService service = new LocalService(dir, listener, admin.text(), settings)) {
      admin.retireOther();
      Runtime.getRuntime().addShutdownHook(new Thread(() -> close(service)));
      PrintWriter err = spec.commandLine().getErr();
      err.printf("This keeps one fsynced copy of your data, in %s; a cluster keeps three.%n", dir);
      err.println(
          given.isPresent()
              ? "The admin token is the one in COREF_TOKEN."
              : "For the admin token: export COREF_TOKEN=$(cat " + admin.file() + ")");
      err.println("For the pages, open the address below in a browser.");
      spec.commandLine().getOut().println("Serving at " + service.url());
      service.await();
    }
    return 0;
  }

  private static void onDeadlock(String stacks) {
    System.err.println(stacks);
    Runtime.getRuntime().halt(1);
  }

  /** A service that has lost a thread, such as the one that accepts connections, may be deaf. */
  private static void onThreadDeath(Thread thread, Throwable cause) {
    try {
      System.err.println("Exception in thread " + thread.getName());
      cause.printStackTrace();
    } finally {
      if (cause instanceof OutOfMemoryError) {
        Runtime.getRuntime().halt(OUT_OF_MEMORY);
      }
    }
  }

  private Settings settings() {
    if (Files.exists(dir) && !Files.isDirectory(dir)) {
      throw new BadInputException(dir + " is a file; --dir takes a folder.");
    }
    OptionChecks.check("--shards", shards, 1, Sharding.BUCKETS);
    OptionChecks.check("--threads", threads, 1, 4096);
    OptionChecks.check("--retention", retention, 0, Integer.MAX_VALUE);
    OptionChecks.check("--backlog", backlog, 1, Integer.MAX_VALUE);
    OptionChecks.check("--erasure-deadline", erasureDeadline, 0, Integer.MAX_VALUE);
    return new Settings(
        shards,
        threads,
        Duration.ofSeconds(retention),
        GatewayLimits.DEFAULT.withBacklogPerShard(backlog),
        EpochOptions.parseIdleDelay(idleSearch),
        Duration.ofSeconds(erasureDeadline),
        EpochOptions.parseAutoSplit(autoSplit));
  }

  private static void close(LocalService service) {
    try {
      service.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
