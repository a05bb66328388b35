package coref.cli.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import coref.batch.options.InputOptions;
import coref.batch.output.AtomicOutputFile;
import coref.batch.output.LocalPaths;
import coref.batch.output.ProgressReporter;
import coref.batch.tables.NamedFile;
import coref.cli.client.StatusCommand;
import coref.cli.options.ClientOptions;
import coref.cli.options.OptionChecks;
import coref.client.Barrier;
import coref.client.BaseClient;
import coref.client.CorefClient;
import coref.client.EpochFailureMonitor;
import coref.client.IngestClient;
import coref.client.NumberedRowsCheck;
import coref.client.Receipts;
import coref.client.TableLoad;
import coref.feeds.kafka.TopicReader;
import coref.feeds.s3.S3Store;
import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import coref.model.mentions.BadInputException;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "ingest",
    description = "Sends mentions from files, S3 or Kafka to a running service.")
public final class IngestCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** About 200,000 mentions. A smaller load is one epoch, which needs no refit either. */
  private static final long MIN_BASE_BYTES = 64 << 20;

  private static final Set<String> FILE_OPTIONS = Set.of("--base", "--part", "--no-check");
  private static final Set<String> SOURCE_OPTIONS = Set.of("--source", "--shared-docs");

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;
  @Mixin InputOptions input;
  @Mixin TopicIngest kafka;

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description =
          InputOptions.FILES + " Or a folder of them, s3://BUCKET/PATH, or kafka://BROKER/TOPIC.")
  List<String> names;

  // Keeps one bad line from holding up a feed. Off, since no line may be left out unasked. Turn it
  // on for a feed that runs unattended, and watch the file. See journal/feeds.md.
  @Option(
      names = "--rejects",
      paramLabel = "FILE",
      description = "Appends bad lines to this file, with their reasons, and sends the rest.")
  Path rejectsPath;

  // Lets the next query see what was sent. Off, since the mentions are safe once acknowledged, and
  // settling takes epochs. Turn it on if a script queries or exports next. No gain was measured.
  // See journal/backpressure-and-waiting.md.
  @Option(names = "--wait", description = "Returns when a settled snapshot holds them all.")
  boolean await;

  @Option(
      names = "--failure-timeout",
      paramLabel = "SECONDS",
      defaultValue = "600",
      description = "With --wait, exits 1 once an epoch has kept failing for so long.")
  int failureTimeout;

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "Requests under way at once. By default two for each URL, and at least four.")
  Integer parallel;

  // Saves one reading of the input (not measured), and a pipe's size in temporary disk. Off, since
  // a bad line then leaves the input partly stored. Turn it on for a large feed that is known to be
  // good. See journal/bugs/commands/small-slips-of-the-commands.md.
  @Option(
      names = "--no-check",
      description = "Checks only the ids of tables first. Lines before a bad one may be stored.")
  boolean unchecked;

  @Option(
      names = "--base",
      description =
          "The first load of an empty service, at its fastest: sorted by name on disk, with the model fitted first. It needs the admin right. Large files are sent so anyway.")
  boolean base;

  @ArgGroup(exclusive = false)
  InputPart part;

  private volatile String baseStep = "sending the mentions";

  /** How far the reading has come, as the end of a line of progress. */
  private volatile String position = "";

  private final List<InputFile> files = new ArrayList<>();

  /** Null without --rejects. */
  private RejectsFile rejects;

  @Override
  public Integer call() throws IOException, InterruptedException {

    OptionChecks.check("--failure-timeout", failureTimeout, 0, Integer.MAX_VALUE);
    if (part != null) {
      part.check();
      // Or else all clients would send each request to the same node.
      Collections.rotate(service.urls, -part.index * service.urls.size() / part.count);
    }
    int requests = parallel == null ? Math.max(4, 2 * service.urls.size() / parts()) : parallel;
    OptionChecks.check("--parallel", requests, 1, 4096);
    requireFittingOptions();
    CorefClient client = service.client(TIMEOUT);
    IngestClient ingestClient = new IngestClient(client, requests, parts());
    try (TableLoad load = readsTopic() ? null : TableLoad.begin(client, input.sharesIds());
        Receipts receipts = await ? new Receipts() : null) {
      ingestClient.sendTablesAs(load);
      ingestClient.keepReceiptsIn(receipts);
      return ingest(client, ingestClient, receipts);
    }
  }

  /** Returns the exit code. */
  private int ingest(CorefClient client, IngestClient ingestClient, Receipts receipts)
      throws IOException, InterruptedException {
    if (!readsTopic()) {
      listFiles(client);
    }
    PrintWriter out = spec.commandLine().getOut();
    try (ProgressReporter progress = new ProgressReporter(spec.commandLine().getErr());
        TopicReader topic = readsTopic() ? openTopic(client, receipts, progress) : null) {
      try (RejectsFile opened = openRejects()) {
        rejects = opened;
        if (topic != null) {
          sendTopic(topic, client, ingestClient, receipts, progress);
        } else {
          sendFiles(client, ingestClient, progress);
        }
        out.println(ingestClient.acknowledged() + " mentions acknowledged.");
        if (part != null) {
          sendSharesOfAbsentParts(client, ingestClient, progress);
        }
      }
      if (rejects != null) {
        out.println(rejects.count() + " bad lines are in " + rejectsPath + ".");
      }
      if (await) {
        awaitSettled(client, ingestClient, progress);
        return reportConflicts(receipts, client, topic);
      }
      return 0;
    }
  }

  /** The message comes before the topic's mark, so that no kill can hide a conflict. */
  private int reportConflicts(Receipts receipts, CorefClient client, TopicReader topic)
      throws IOException, InterruptedException {
    List<String> conflicts = new ArrayList<>();
    receipts.describeConflicts(client).ifPresent(conflicts::add);
    if (topic != null) {
      conflicts.addAll(topic.describeUnchecked());
    }
    conflicts.forEach(it -> spec.commandLine().getErr().println(spec.qualifiedName() + ": " + it));
    if (topic != null && !conflicts.isEmpty()) {
      topic.markReported(receipts.outrankedBy());
    } else if (topic != null) {
      kafka.confirm(topic);
    }
    return conflicts.isEmpty() ? 0 : 1;
  }

  private void sendSharesOfAbsentParts(
      CorefClient client, IngestClient ingestClient, ProgressReporter progress)
      throws IOException, InterruptedException {
    long own = ingestClient.acknowledged();
    progress.setActivity("waiting for the other parts to begin");
    for (List<InputFile> share; !(share = part.claimShare()).isEmpty(); ) {
      files.clear();
      files.addAll(share);
      input.check(part.allFiles(), files);
      sendFiles(client, ingestClient, progress);
    }
    if (ingestClient.acknowledged() > own) {
      spec.commandLine()
          .getOut()
          .println(
              ingestClient.acknowledged()
                  - own
                  + " more acknowledged for parts that have not begun on these files.");
    }
  }

  private boolean readsTopic() {
    return names.stream().anyMatch(name -> name.startsWith(TopicIngest.SCHEME));
  }

  /** An option that would change nothing is a mistake. */
  private void requireFittingOptions() {
    if (readsTopic() && names.size() > 1) {
      throw new BadInputException("A topic has to be the only input; run a command for each.");
    }
    for (OptionSpec option : spec.commandLine().getParseResult().matchedOptions()) {
      String name = option.longestName();
      boolean forFiles =
          FILE_OPTIONS.contains(name)
              || (isOptionOf("input", name) && !SOURCE_OPTIONS.contains(name));
      if (readsTopic() ? forFiles : isOptionOf("kafka", name)) {
        throw new BadInputException(
            "%s is not for %s; leave it out.".formatted(name, readsTopic() ? "a topic" : "files"));
      }
    }
  }

  private boolean isOptionOf(String mixin, String name) {
    return spec.mixins().get(mixin).findOption(name) != null;
  }

  private void listFiles(CorefClient client) throws IOException, InterruptedException {
    Set<InputFile> all = new LinkedHashSet<>();
    for (String name : names) {
      if (name.startsWith(S3Store.SCHEME)) {
        all.addAll(S3Store.list(name));
      } else if (LocalPaths.isUrl(name)) {
        throw new BadInputException(
            name
                + " is a URL that cannot be read; expected a path, s3://BUCKET/PATH or kafka://BROKER/TOPIC.");
      } else {
        all.addAll(LocalFile.list(Path.of(name)));
      }
    }

    files.addAll(part == null ? all : part.choose(all, base, client));
    if (files.size() < all.size()) {
      spec.commandLine()
          .getErr()
          .printf("Part %d has %d of the %d files.%n", part.index, files.size(), all.size());
    }

    if (!files.isEmpty()) {
      input.check(List.copyOf(all), files);
    }
  }

  private RejectsFile openRejects() throws IOException {
    if (rejectsPath == null) {
      return null;
    }
    AtomicOutputFile.check(
        List.of(rejectsPath),
        files.stream()
            .filter(LocalFile.class::isInstance)
            .map(file -> Path.of(file.toString()))
            .toList());
    input.leaveOutBadRows();
    return RejectsFile.open(rejectsPath);
  }

  private void sendFiles(CorefClient client, IngestClient ingestClient, ProgressReporter progress)
      throws IOException, InterruptedException {
    try (BaseClient baseClient = baseClient(client, ingestClient)) {
      if (baseClient != null || checksLinesFirst() || checksIds()) {
        progress.setActivity("checking the files");
        check(client, ingestClient, baseClient, progress);
      }
      progress.setActivity(
          () -> ingestClient.acknowledged() == 0 ? baseStep : progressOf(ingestClient));
      send(client, ingestClient, baseClient);
    }
  }

  private TopicReader openTopic(CorefClient client, Receipts receipts, ProgressReporter progress)
      throws IOException, InterruptedException {
    progress.setActivity("connecting to Kafka");
    return kafka.open(
        names.get(0), service.retryTimeout(TIMEOUT), receipts, client, input.source());
  }

  private void sendTopic(
      TopicReader topic,
      CorefClient client,
      IngestClient ingestClient,
      Receipts receipts,
      ProgressReporter progress)
      throws IOException, InterruptedException {
    kafka.untilEnd |= await;
    progress.setActivity(() -> progressOf(ingestClient));
    kafka.send(
        topic,
        new MentionLines(input, client, rejects),
        rejects,
        ingestClient,
        receipts,
        lag -> position = ", " + lag + " records behind");
  }

  private String progressOf(IngestClient ingestClient) {
    return ingestClient.acknowledged()
        + " mentions acknowledged so far"
        + (rejects == null ? "" : ", " + rejects.count() + " lines rejected")
        + position;
  }

  private void awaitSettled(
      CorefClient client, IngestClient ingestClient, ProgressReporter progress)
      throws IOException, InterruptedException {
    EpochFailureMonitor failures =
        new EpochFailureMonitor(client, Duration.ofSeconds(failureTimeout));
    progress.setActivity(
        () ->
            Objects.requireNonNullElse(
                failures.failure(), "waiting for a settled snapshot that holds them"));
    JsonNode settled = ingestClient.awaitSettled(failures);
    spec.commandLine().getOut().println(StatusCommand.describe(settled));
  }

  /** With --rejects no line can stop the others, so each is checked as it is sent. */
  private boolean checksLinesFirst() {
    return !unchecked && rejects == null;
  }

  /** A further reading, which tells the user nothing and keeps no rejects. */
  private FileLines silentLines(CorefClient client) {
    return new FileLines(
        input, client, rejects == null ? null : Rejects.DISCARDED, note -> {}, null);
  }

  /** Null unless the files are to be sent as a base. */
  private BaseClient baseClient(CorefClient client, IngestClient ingestClient)
      throws IOException, InterruptedException {
    if (files.isEmpty()
        || (!base
            && (unchecked
                || part != null
                || !isLargeAndSortable()
                || !BaseClient.isAdvisable(client)))) {
      return null;
    }
    int index = part == null ? 0 : part.index;

    return new BaseClient(client, ingestClient, index, parts(), step -> baseStep = step);
  }

  private int parts() {
    return part == null ? 1 : part.count;
  }

  /** Whether the files are large, and the temporary folder has room to sort them. */
  private boolean isLargeAndSortable() {
    long bytes = files.stream().mapToLong(file -> Math.max(0, file.size())).sum();
    return bytes >= MIN_BASE_BYTES
        && new File(System.getProperty("java.io.tmpdir")).getUsableSpace() > 2 * bytes;
  }

  private void check(
      CorefClient client,
      IngestClient ingestClient,
      BaseClient baseClient,
      ProgressReporter progress)
      throws IOException, InterruptedException {
    for (int i = 0; i < files.size(); i++) {
      files.set(i, NamedFile.rereadable(files.get(i)));
    }
    TableIdCheck ids = new TableIdCheck(input, tables());
    try {
      // A file with a bad line gets that line's message alone.
      List<String> notes = new ArrayList<>();
      FileLines lines = new FileLines(input, client, rejects, notes::add, checksIds() ? ids : null);
      if (baseClient != null) {
        baseClient.read(files, lines);
      } else if (!checksLinesFirst()) {
        tables().forEach(table -> input.read(table, note -> {}, ids.rowsOf(table)));
      } else {
        ingestClient.check(files, lines);
      }
      notes.forEach(spec.commandLine().getErr()::println);
      if (checksIds()) {
        ids.requireDistinct();
        progress.setActivity(
            "waiting to compare the ids with all that was sent before (--shared-ids skips this)");
        Barrier.awaitHeld(
            client, new EpochFailureMonitor(client, Duration.ofSeconds(failureTimeout)));
        progress.setActivity("comparing the ids with those of the service");
        if (input.numbersRows()) {
          requireNewNames(client);
        }
        ids.requireNoStrangers(client, spec.commandLine().getErr()::println);
      }
    } catch (BadInputException e) {
      throw new BadInputException(
          e.getMessage()
              + (ingestClient.acknowledged() == 0
                  ? ". Nothing was stored."
                  : ". Nothing of that part's share was stored."));
    }
  }

  private boolean checksIds() {
    return !input.sharesIds() && !tables().isEmpty();
  }

  private void requireNewNames(CorefClient client) throws IOException, InterruptedException {
    NumberedRowsCheck earlier = new NumberedRowsCheck(client, input.namesSource());
    for (InputFile table : tables()) {
      earlier.require(table, silentLines(client));
    }
  }

  private void send(CorefClient client, IngestClient ingestClient, BaseClient baseClient)
      throws IOException, InterruptedException {
    try {
      // The check has shown how the files are read, before anything was sent.
      if (baseClient != null) {
        baseClient.send();
      } else {
        Consumer<String> notes =
            checksLinesFirst() ? note -> {} : spec.commandLine().getErr()::println;
        FileLines lines = new FileLines(input, client, rejects, notes, null);
        if (files.size() > 1) {
          lines.onFile(number -> position = ", at file %d of %d".formatted(number, files.size()));
        }
        ingestClient.send(files, lines);
      }
    } catch (BadInputException e) {
      throw new BadInputException(
          e.getMessage() + ". Other lines may be stored; sending them again does no harm.");
    }
  }

  private List<InputFile> tables() {
    return files.stream().filter(file -> input.formatOf(file).isPresent()).toList();
  }
}
