package coref.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import coref.cli.options.ClientOptions;
import coref.client.Barrier;
import coref.client.CorefClient;
import coref.client.EpochFailureMonitor;
import coref.client.IngestClient;
import coref.client.removal.BulkRemoval;
import coref.common.BadInputException;
import coref.inference.batch.LocalFile;
import coref.model.mentions.MentionJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "erase", description = "Erases mentions for good, with all their revisions.")
public final class EraseCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final long POLL_MILLIS = 500;
  private static final Duration NAMES_TIMEOUT = Duration.ofSeconds(5);
  private static final String HOW_TO_ERASE =
      "`coref erase ID` erases all bodies of an id, also the one that is served. If that is somebody else's, first send it under a new id.";
  private static final String NOT_SEARCHED =
      "Bodies under other ids were not searched; `coref erase --find NAME` does that.";

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  @Parameters(arity = "0..*", paramLabel = "ID", description = "Their ids.")
  List<String> ids = new ArrayList<>();

  @Option(names = "--from", paramLabel = "FILE", description = "Has the ids, one on each line.")
  Path file;

  // Shows that no new answer has the mentions. Off, since an acknowledged erasure is safe, and this
  // takes an epoch. Turn it on before you confirm an erasure to someone. No gain was measured. See
  // journal/erasure.md.
  @Option(names = "--wait", description = "Returns once the newest snapshot has none of them.")
  boolean wait;

  @Option(
      names = "--reference",
      paramLabel = "CASE",
      description = "The number of the order, for the audit trail.")
  String reference;

  @Option(
      names = "--find",
      paramLabel = "TEXT",
      description =
          "Erases nothing. Lists the withdrawn, conflicting and superseded bodies with this name or value.")
  List<String> sought = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!sought.isEmpty()) {
      return find();
    }
    if (ids.isEmpty() == (file == null)) {
      throw new BadInputException("Name the mentions either by their ids or with --from FILE.");
    }
    CorefClient client = service.client(TIMEOUT);
    Set<String> listed = file == null ? new LinkedHashSet<>(ids) : readIds();
    Optional<Set<String>> names = wait ? namesOf(listed) : Optional.empty();
    int exitCode = 0;
    if (file == null) {
      eraseEach(client);
    } else {
      exitCode = eraseInBulk(listed, client);
    }
    reportTraces(listed, names, client);
    spec.commandLine()
        .getErr()
        .println("The bytes leave the disks by the service's deadline, or on `coref purge`.");
    return exitCode;
  }

  private int find() throws IOException, InterruptedException {
    if (!ids.isEmpty() || file != null) {
      throw new BadInputException("--find only searches; give it no ids. Nothing was erased.");
    }
    Set<String> found = new ErasureTraces(service.client(TIMEOUT)).unservedWith(sought);
    found.forEach(spec.commandLine().getOut()::println);
    spec.commandLine().getErr().println(found.isEmpty() ? "No such body is kept." : HOW_TO_ERASE);
    return 0;
  }

  /** Empty if they cannot be had soon, which must not hold up the erasure. */
  private Optional<Set<String>> namesOf(Set<String> listed) throws InterruptedException {
    try {
      return listed.size() > ErasureTraces.MAX_IDS
          ? Optional.empty()
          : Optional.of(new ErasureTraces(service.client(NAMES_TIMEOUT)).namesOf(listed));
    } catch (IOException | BadInputException e) {
      return Optional.empty();
    }
  }

  private void reportTraces(Set<String> erased, Optional<Set<String>> names, CorefClient client)
      throws InterruptedException {
    PrintWriter err = spec.commandLine().getErr();
    if (names.isEmpty() || names.get().isEmpty()) {
      err.println(NOT_SEARCHED);
      return;
    }
    try {
      ErasureTraces traces = new ErasureTraces(client);
      Set<String> bodies = traces.unservedWith(names.get());
      if (!bodies.isEmpty()) {
        err.println("These bodies are kept under other ids, and have the same name:");
        bodies.forEach(err::println);
        err.println(HOW_TO_ERASE);
      }
      for (String id : traces.relatedTo(erased)) {
        err.printf(
            "%s states a relation to an erased mention. If that tells of the person, send it under a new id without the relation, and erase the old id.%n",
            id);
      }
    } catch (IOException | BadInputException e) {
      err.println(NOT_SEARCHED + " " + e.getMessage());
    }
  }

  private int eraseInBulk(Set<String> listed, CorefClient client)
      throws IOException, InterruptedException {
    List<String> unknown = new BulkRemoval(client).erase(listed, reference);
    spec.commandLine().getOut().println(listed.size() - unknown.size() + " erasures acknowledged.");
    PrintWriter err = spec.commandLine().getErr();
    unknown.forEach(id -> err.printf("There is no mention \"%s\"; check the id.%n", id));
    if (wait) {
      var unused = Barrier.awaitSettled(client, new EpochFailureMonitor(client, TIMEOUT));
    }
    return unknown.isEmpty() ? 0 : 1;
  }

  /** Spaces belong to an id. */
  private Set<String> readIds() throws IOException, InterruptedException {
    Set<String> listed = new LinkedHashSet<>();
    IngestClient.readLines(
        LocalFile.of(file),
        (line, number) -> {
          try {
            if (!Utf8.isWellFormed(line)) {
              throw new BadInputException("the line is not valid UTF-8");
            }
            listed.add(MentionJson.checkId(new String(line, UTF_8)));
          } catch (BadInputException e) {
            throw new BadInputException(
                "%s:%d: %s. Nothing was erased.".formatted(file, number, e.getMessage()));
          }
        });
    if (listed.isEmpty()) {
      throw new BadInputException(file + " is empty; expected one id on each line.");
    }
    return listed;
  }

  private void eraseEach(CorefClient client) throws IOException, InterruptedException {
    for (String id : ids) {
      client.erase(id, reference);
      spec.commandLine().getOut().println("The erasure of " + id + " is acknowledged.");
    }
    for (String id : wait ? ids : List.<String>of()) {
      while (!client.isErased(id)) {
        Thread.sleep(POLL_MILLIS);
      }
    }
  }
}
