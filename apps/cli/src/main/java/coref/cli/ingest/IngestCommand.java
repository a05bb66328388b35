package coref.cli.ingest;

import com.fasterxml.jackson.databind.JsonNode;
import coref.batch.options.InputOptions;
import coref.batch.output.AtomicOutputFile;
import coref.batch.output.ProgressReporter;
import coref.cli.client.StatusCommand;
import coref.cli.options.ClientOptions;
import coref.cli.options.OptionChecks;
import coref.client.CorefClient;
import coref.client.EpochFailureMonitor;
import coref.client.IngestClient;
import coref.client.Receipts;
import coref.client.TableLoad;
import coref.common.BadInputException;
import coref.feeds.kafka.TopicReader;
import coref.model.mentions.Source;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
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

  private static final Set<String> FILE_OPTIONS =
      Set.of("--base", "--part", "--no-check", "--replace");
  private static final Set<String> SOURCE_OPTIONS =
      Set.of("--source", "--shared-docs", "--shared-ids");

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

  @Option(
      names = "--replace",
      description =
          "The files are now all of --source: once they are in, its other mentions are withdrawn.")
  boolean replace;

  @Option(
      names = "--yes",
      description =
          "Lets --replace withdraw over half of the source, or BODS lack earlier statements.")
  boolean confirmed;

  @ArgGroup(exclusive = false)
  InputPart part;

  /** Null without --rejects. */
  private RejectsFile rejects;

  private Deletions deletions;

  @Override
  public Integer call() throws IOException, InterruptedException {

    OptionChecks.check("--failure-timeout", failureTimeout, 0, Integer.MAX_VALUE);
    if (part != null) {
      part.check();
      // Or else all clients would send each request to the same node.
      Collections.rotate(service.urls, -part.index * service.urls.size() / part.count);
    }
    int requests =
        parallel == null
            ? Math.max(4, 2 * service.urls.size() / InputPart.countOf(part))
            : parallel;
    OptionChecks.check("--parallel", requests, 1, 4096);
    requireFittingOptions();
    requireWholeSource();
    CorefClient client = service.client(TIMEOUT);
    IngestClient ingestClient = new IngestClient(client, requests, InputPart.countOf(part));
    try (InputPart unused = part;
        TableLoad load = readsTopic() ? null : TableLoad.begin(client, input.sharesIds());
        SourceReplacement replacement =
            replace ? new SourceReplacement(input.source(), confirmed) : null;
        Receipts receipts = await ? new Receipts() : null) {
      ingestClient.sendTablesAs(load);
      ingestClient.keepReceiptsIn(receipts);
      deletions = new Deletions(client, spec.commandLine().getErr());
      FileIngest.Options options =
          new FileIngest.Options(
              unchecked, base, part, Duration.ofSeconds(failureTimeout), replacement, confirmed);
      FileIngest files =
          new FileIngest(options, input, client, ingestClient, load, deletions, spec.commandLine());
      return ingest(files, client, ingestClient, receipts);
    }
  }

  /** Returns the exit code. */
  private int ingest(
      FileIngest files, CorefClient client, IngestClient ingestClient, Receipts receipts)
      throws IOException, InterruptedException {
    if (!readsTopic()) {
      files.list(names);
    }
    PrintWriter out = spec.commandLine().getOut();
    try (ProgressReporter progress = new ProgressReporter(spec.commandLine().getErr());
        TopicReader topic = readsTopic() ? openTopic(client, receipts, progress) : null) {
      try (RejectsFile opened = openRejects(files.localPaths())) {
        rejects = opened;
        IngestProgress sending = new IngestProgress(progress, ingestClient);
        if (topic != null) {
          sendTopic(topic, client, ingestClient, receipts, sending);
        } else {
          files.send(rejects, sending);
        }
        out.println(ingestClient.acknowledgedMentions() + " mentions acknowledged.");
        if (part != null) {
          files.sendSharesOfAbsentParts(sending);
        }
        if (deletions.acknowledged() > 0) {
          out.println(deletions.acknowledged() + " deletions acknowledged.");
        }
        files.withdrawOthersOfSource(sending);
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
      topic.markReported();
    } else if (topic != null) {
      kafka.confirm(topic);
    }
    return conflicts.isEmpty() ? 0 : 1;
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

  /** A line that is not read would have its mention withdrawn. */
  private void requireWholeSource() {
    if (!replace) {
      if (confirmed && !input.readsBods()) {
        throw new BadInputException("--yes is for --replace and --format bods; leave it out.");
      }
      return;
    }
    if (!input.namesSource()) {
      throw new BadInputException("--replace needs --source, to say what it replaces.");
    }
    Source.checkName(input.source());
    if (unchecked || rejectsPath != null || input.leavesOutBadRows() || (base && part != null)) {
      throw new BadInputException(
          "--replace has to read every line of the source first; leave out --no-check, --rejects, --skip-bad-rows, and --base with --parts.");
    }
  }

  private boolean isOptionOf(String mixin, String name) {
    return spec.mixins().get(mixin).findOption(name) != null;
  }

  private RejectsFile openRejects(List<Path> inputs) throws IOException {
    if (rejectsPath == null) {
      return null;
    }
    AtomicOutputFile.check(List.of(rejectsPath), inputs);
    input.leaveOutBadRows();
    return RejectsFile.open(rejectsPath);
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
      IngestProgress progress)
      throws IOException, InterruptedException {
    kafka.untilEnd |= await;
    progress.setActivity(() -> progress.describe(rejects));
    kafka.send(
        topic,
        new MentionLines(input, client, rejects, deletions),
        new TopicIngest.Target(
            ingestClient,
            () -> TableLoad.begin(client, input.sharesIds()),
            deletions,
            rejects,
            receipts),
        lag -> progress.setPosition(lag + " records behind"));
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
}
