package coref.cli.ingest;

import static java.util.stream.Collectors.joining;

import coref.batch.BodsHistoryCheck;
import coref.batch.formats.TableFormat;
import coref.batch.options.InputOptions;
import coref.batch.output.LocalPaths;
import coref.batch.tables.NamedFile;
import coref.client.Barrier;
import coref.client.BaseClient;
import coref.client.CorefClient;
import coref.client.EpochFailureMonitor;
import coref.client.IngestClient;
import coref.client.NumberedRowsCheck;
import coref.client.TableLoad;
import coref.common.BadInputException;
import coref.feeds.s3.S3Store;
import coref.inference.batch.InputFile;
import coref.inference.batch.LocalFile;
import coref.model.mentions.Mention;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import picocli.CommandLine;

/** Lists the files of one client, checks them, and sends them, as a base if that is due. */
final class FileIngest {
  /** About 200,000 mentions. A smaller load is one epoch, which needs no refit either. */
  private static final long MIN_BASE_BYTES = 64 << 20;

  /**
   * @param unchecked whether lines may be sent before all are checked
   * @param base whether the user has asked for a base
   * @param part null if this is the only client
   * @param replacement null unless the files are all of their source
   * @param confirmed whether files of BODS may lack statements that were loaded before
   */
  record Options(
      boolean unchecked,
      boolean base,
      InputPart part,
      Duration failureTimeout,
      SourceReplacement replacement,
      boolean confirmed) {}

  private final Options options;
  private final InputPart part;
  private final InputOptions input;
  private final CorefClient client;
  private final IngestClient ingestClient;
  private final TableLoad load;
  private final Deletions deletions;
  private final CommandLine command;
  private final List<InputFile> files = new ArrayList<>();
  private volatile String baseStep = "sending the mentions";

  /** Null without --rejects. */
  private RejectsFile rejects;

  /** Null unless the files are deltas to what is stored. */
  private DeltaIngest delta;

  FileIngest(
      Options options,
      InputOptions input,
      CorefClient client,
      IngestClient ingestClient,
      TableLoad load,
      Deletions deletions,
      CommandLine command) {
    this.options = options;
    this.part = options.part;
    this.input = input;
    this.client = client;
    this.ingestClient = ingestClient;
    this.load = load;
    this.deletions = deletions;
    this.command = command;
  }

  /** Finds this client's files, and checks that the options fit them. */
  void list(List<String> names) throws IOException, InterruptedException {
    input.passDeletions();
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

    files.addAll(
        part == null ? all : part.choose(all, options.base, inputOptionsAsTyped(), client));
    if (files.size() < all.size()) {
      command
          .getErr()
          .printf("Part %d has %d of the %d files.%n", part.index, files.size(), all.size());
    }

    if (!files.isEmpty()) {
      input.check(List.copyOf(all), files);
    }
  }

  private String inputOptionsAsTyped() {
    return command.getCommandSpec().mixins().get("input").options().stream()
        .map(option -> option.originalStringValues().toString())
        .collect(joining("", "", options.replacement == null ? "" : "replace"));
  }

  /** Those of its files that are on this machine. */
  List<Path> localPaths() {
    return files.stream()
        .filter(LocalFile.class::isInstance)
        .map(file -> Path.of(file.toString()))
        .toList();
  }

  /** Bad lines go to {@code kept}, unless that is null. */
  void send(RejectsFile kept, IngestProgress progress) throws IOException, InterruptedException {
    rejects = kept;
    if (options.replacement != null) {
      beginReplacement(progress);
    }
    sendFiles(baseClient(), progress);
  }

  /** No part sends a row before the one with the first share has checked all files, and planned. */
  private void beginReplacement(IngestProgress progress) throws IOException, InterruptedException {
    String id = part == null ? null : part.beginReplacement();
    if (!replaces()) {
      progress.setActivity("waiting for part %d to check the files".formatted(part.firstShare()));
      Optional<SourceReplacement.Plan> planned = part.awaitPlan();
      if (planned.isPresent()) {
        options.replacement.join(load, id, client, planned.get());
        return;
      }
      files.addAll(part.takeFirstShare());
      input.check(part.allFiles(), files);
    }
    options.replacement.begin(
        load, id, client, new EpochFailureMonitor(client, options.failureTimeout));
  }

  /** {@code baseClient} is null unless they are sent as a base. */
  private void sendFiles(BaseClient baseClient, IngestProgress progress)
      throws IOException, InterruptedException {
    try (baseClient;
        LineSpool spool = LineSpool.create()) {
      if (baseClient == null && options.replacement == null && sendsDeltas()) {
        delta = new DeltaIngest(files, client, ingestClient, input.sharesIds());
      }
      if (baseClient != null
          || delta != null
          || checksLinesFirst()
          || checksIds()
          || checksHistory()) {
        progress.setActivity("checking the files");
        check(baseClient, spool, progress);
      }
      progress.setActivity(
          () -> ingestClient.acknowledged() == 0 ? baseStep : progress.describe(rejects));
      sendChecked(baseClient, spool, progress);
    }
    deletions.withdraw(load);
  }

  /** A delta is applied to what was stored before its command, so nothing may come beside it. */
  private boolean sendsDeltas() throws IOException {
    List<InputFile> deltas = new ArrayList<>();
    for (int i = 0; i < files.size(); i++) {
      if (input.formatOf(files.get(i)).equals(Optional.of(TableFormat.FTM))) {
        files.set(i, NamedFile.rereadable(files.get(i)));
      }
      if (input.isDelta(files.get(i))) {
        deltas.add(files.get(i));
      }
    }
    if (!deltas.isEmpty() && (part != null || deltas.size() < files.size())) {
      throw new BadInputException(
          deltas.get(0) + " is a delta; send it by a command of its own, without --parts.");
    }
    return !deltas.isEmpty();
  }

  /** Of several parts, the one that sends the first share withdraws for all. */
  private boolean replaces() {
    return options.replacement != null && (part == null || part.sendsFirstShare());
  }

  /** Call it last, when all parts have sent their shares. */
  void withdrawOthersOfSource(IngestProgress progress) throws IOException, InterruptedException {
    if (replaces()) {
      progress.setActivity("withdrawing the source's other mentions");
      command.getOut().println(options.replacement.withdraw(load));
    } else if (options.replacement != null) {
      command
          .getErr()
          .printf("Part %d withdraws the source's other mentions.%n", part.firstShare());
    }
  }

  /** Call it when the replacement has heard the files that are about to be sent. */
  private void planReplacement(IngestProgress progress) throws IOException, InterruptedException {
    if (part != null) {
      progress.setActivity("reading the ids of the other shares");
      List<InputFile> others = new ArrayList<>(part.allFiles());
      others.removeAll(Set.copyOf(files));
      input.check(part.allFiles());
      FileLines lines = silentLines(options.replacement);
      for (InputFile file : others) {
        lines.read(file, (line, number) -> {});
      }
    }
    progress.setActivity("listing what the source has");
    SourceReplacement.Plan plan = options.replacement.plan(client);
    if (part != null) {
      part.notePlan(Optional.of(plan));
    }
  }

  /** Call it after {@link #send}, if there are several parts. */
  void sendSharesOfAbsentParts(IngestProgress progress) throws IOException, InterruptedException {
    long own = ingestClient.acknowledged();
    progress.setActivity("waiting for the other parts to begin");
    for (List<InputFile> share; !(share = part.claimShare()).isEmpty(); ) {
      files.clear();
      files.addAll(share);
      input.check(part.allFiles(), files);
      sendFiles(/* baseClient= */ null, progress);
    }
    if (ingestClient.acknowledged() > own) {
      command
          .getOut()
          .println(
              ingestClient.acknowledged()
                  - own
                  + " more acknowledged for parts that have not begun on these files, or have died.");
    }
  }

  /** With --rejects no line can stop the others, so each is checked as it is sent. */
  private boolean checksLinesFirst() {
    return !options.unchecked && rejects == null;
  }

  /** A further reading, which tells the user nothing and keeps no rejects. */
  private FileLines silentLines(InputObserver observer) {
    return new FileLines(
        input, client, rejects == null ? null : Rejects.DISCARDED, note -> {}, null, observer);
  }

  /** Null unless the files are to be sent as a base. */
  private BaseClient baseClient() throws IOException, InterruptedException {
    if (files.isEmpty()
        || (!options.base
            && (options.unchecked
                || part != null
                || !isLargeAndSortable()
                || !BaseClient.isAdvisable(client)))) {
      return null;
    }
    int index = part == null ? 0 : part.index;

    return new BaseClient(
        client, ingestClient, index, InputPart.countOf(part), step -> baseStep = step);
  }

  /** Whether the files are large, and the temporary folder has room to sort them. */
  private boolean isLargeAndSortable() {
    long bytes = files.stream().mapToLong(file -> Math.max(0, file.size())).sum();
    return bytes >= MIN_BASE_BYTES
        && new File(System.getProperty("java.io.tmpdir")).getUsableSpace() > 2 * bytes;
  }

  private void check(BaseClient baseClient, LineSpool spool, IngestProgress progress)
      throws IOException, InterruptedException {
    for (int i = 0; i < files.size(); i++) {
      files.set(i, NamedFile.rereadable(files.get(i)));
    }
    TableIdCheck ids = new TableIdCheck(input, tables());
    try {
      // A file with a bad line gets that line's message alone.
      List<String> notes = new ArrayList<>();
      boolean plans = replaces() && !options.replacement.isPlanned();
      InputObserver observer = plans ? deletions.and(options.replacement) : deletions;
      FileLines lines =
          new FileLines(input, client, rejects, notes::add, checksIds() ? ids : null, observer);
      if (baseClient != null) {
        baseClient.read(files, lines);
      } else if (!checksLinesFirst()) {
        tables().forEach(table -> input.read(table, note -> {}, ids.rowsOf(table)));
      } else {
        if (delta == null) {
          lines.keepIn(spool);
        }
        ingestClient.check(files, lines);
      }
      notes.forEach(command.getErr()::println);
      if (checksIds()) {
        ids.requireDistinct();
        progress.setActivity(
            "waiting to compare the ids with all that was sent before (--shared-ids skips this)");
        Barrier.awaitHeld(client, new EpochFailureMonitor(client, options.failureTimeout));
        progress.setActivity("comparing the ids with those of the service");
        if (input.numbersRows()) {
          requireNewNames();
        }
        ids.requireNoStrangers(client, command.getErr()::println);
      }
      if (baseClient == null && checksHistory()) {
        progress.setActivity("comparing the relations with those of the service");
        requireEarlierStatements();
      }
      if (plans) {
        planReplacement(progress);
      }
      if (delta != null) {
        progress.setActivity("reading the stored relations that the delta changes");
        delta
            .plan(this::silentLines, load, new EpochFailureMonitor(client, options.failureTimeout))
            .forEach(command.getErr()::println);
      }
    } catch (BadInputException e) {
      if (part != null && replaces()) {
        part.notePlan(Optional.empty());
      }
      throw new BadInputException(
          e.getMessage()
              + (ingestClient.acknowledged() == 0
                  ? ". Nothing was stored."
                  : ". Nothing of that part's share was stored."));
    }
  }

  /** A replacement says that its files are whole. */
  private boolean checksHistory() {
    return input.readsBods() && options.replacement == null && !options.confirmed;
  }

  private void requireEarlierStatements() throws IOException, InterruptedException {
    BodsHistoryCheck history = new BodsHistoryCheck();
    FileLines lines =
        silentLines(
            new InputObserver() {
              @Override
              public void mention(Mention party) {
                history.add(party);
              }
            });
    for (InputFile file : files) {
      lines.read(file, (line, number) -> {});
    }
    Barrier.awaitHeld(client, new EpochFailureMonitor(client, options.failureTimeout));
    StoredRecords wronged = new StoredRecords(client);
    wronged.fetch(history.ids(), history::wouldBeWrong);
    BodsHistoryCheck.requireNone(wronged.mentions().keySet());
  }

  private boolean checksIds() {
    return !input.sharesIds() && !tables().isEmpty();
  }

  private void requireNewNames() throws IOException, InterruptedException {
    NumberedRowsCheck earlier = new NumberedRowsCheck(client, input.namesSource());
    for (InputFile table : tables()) {
      earlier.require(table, silentLines(InputObserver.NONE));
    }
  }

  private void sendChecked(BaseClient baseClient, LineSpool spool, IngestProgress progress)
      throws IOException, InterruptedException {
    try {
      // The check has shown how the files are read, before anything was sent.
      if (baseClient != null) {
        baseClient.send();
      } else {
        Consumer<String> notes = checksLinesFirst() ? note -> {} : command.getErr()::println;
        InputObserver observer =
            checksLinesFirst() && delta == null ? InputObserver.NONE : deletions;
        FileLines lines = new FileLines(input, client, rejects, notes, null, observer);
        lines.replayFrom(spool);
        if (files.size() > 1) {
          lines.onFile(
              number -> progress.setPosition("at file %d of %d".formatted(number, files.size())));
        }
        if (delta == null) {
          ingestClient.send(files, lines);
        } else {
          deletions.carriedOut(delta.send(lines));
        }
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
