package coref.cli.client;

import coref.cli.options.ClientOptions;
import coref.client.CorefClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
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

  @Parameters(arity = "1..*", paramLabel = "ID", description = "Their ids.")
  List<String> ids;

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
    CorefClient client = service.client(TIMEOUT);
    for (String id : ids) {
      client.erase(id, reference);
      spec.commandLine().getOut().println("The erasure of " + id + " is acknowledged.");
    }
    for (String id : wait ? ids : List.<String>of()) {
      while (!client.isErased(id)) {
        Thread.sleep(POLL_MILLIS);
      }
    }
    spec.commandLine()
        .getErr()
        .println("The bytes leave the disks by the service's deadline, or on `coref purge`.");
    return 0;
  }
}
