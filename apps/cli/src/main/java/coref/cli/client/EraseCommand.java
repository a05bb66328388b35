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

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (ids.isEmpty() == (file == null)) {
      throw new BadInputException("Name the mentions either by their ids or with --from FILE.");
    }
    CorefClient client = service.client(TIMEOUT);
    int exitCode = 0;
    if (file == null) {
      eraseEach(client);
    } else {
      exitCode = eraseInBulk(client);
    }
    spec.commandLine()
        .getErr()
        .println("The bytes leave the disks by the service's deadline, or on `coref purge`.");
    return exitCode;
  }

  private int eraseInBulk(CorefClient client) throws IOException, InterruptedException {
    Set<String> listed = readIds();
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
