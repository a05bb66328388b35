package coref.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.batch.output.LocalPaths;
import coref.cli.options.ClientOptions;
import coref.client.backup.RestoreClient;
import coref.common.BadInputException;
import coref.store.backup.Backup;
import coref.store.export.ExportVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "restore",
    description = {
      "Fills an empty service, of any number of shards, from a backup or an export of this version or an older one.",
      "Every mention keeps its entity id. All is checked, and appears as one epoch or not at all. After any failure, run the command again."
    })
public final class RestoreCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  @Parameters(
      arity = "0..*",
      paramLabel = "SOURCE",
      description = "The target of `coref backup`; or an export, or all of its slices.")
  List<String> sources = new ArrayList<>();

  @Option(
      names = "--time",
      paramLabel = "T",
      description =
          "Restores a backup as of that time, such as 2027-01-08T18:00:00Z. Later erasures and revocations hold all the same.")
  String time;

  // Lets several machines share the upload (gain not measured). Off, so that a missing slice is an
  // error and is not waited for. Turn it on if the slices lie on different machines. See
  // journal/one-rebuild.md and journal/bugs/restores/slices-of-two-epochs.md.
  @Option(
      names = "--some-slices",
      description =
          "Only uploads these slices; other machines upload the others. The restore begins when all have arrived, and the last command waits for it.")
  boolean someSlices;

  @Option(
      names = "--above",
      paramLabel = "EPOCH",
      description =
          "The last epoch that the old service published, or any higher number. Without it, the restore skips all numbers that the old service can have used.")
  long above;

  // The way out when the epochs' numbers end. Off, since clients then see numbers again that they
  // have seen before. It gains no speed, and nothing was measured. See
  // journal/bugs/restores/last-epochs.md.
  @Option(
      names = "--renumber",
      description =
          "Numbers the epochs from 1 again. Only for a service that has used up its numbers: clients have to forget the epochs and cursors that they know.")
  boolean renumber;

  // Spares the clients new tokens. Off, since an export cannot know of a later revocation. Turn it
  // on only if you know that there was none. No gain was measured. See
  // journal/bugs/restores/restore-revives-shared-tokens.md.
  @Option(
      names = "--keep-shared-tokens",
      description =
          "Leaves the shared read and write tokens valid, unless the export lists them as revoked. Give it only if they were not revoked after the export.")
  boolean keepSharedTokens;

  // Off, since a branch has the later backups. Turn it on if the other copy of the service was the
  // right one. It gains no speed. See journal/branches-of-a-backup.md.
  @Option(
      names = "--ignore-branch",
      description =
          "Restores the target's own backup, although a copy of the service has gone on in TARGET/branch.")
  boolean ignoreBranch;

  @Option(
      names = "--other-erasures",
      paramLabel = "apply|ignore",
      description =
          "What to do with erasures that only another copy of the service has backed up, in the target or its branch. The restore asks if there are any.")
  String otherErasures;

  // Frees the disk of an upload (not measured). Off, since the upload is then lost. Turn it on if
  // the wrong export was sent, or its other slices will not come. See journal/one-rebuild.md.
  @Option(names = "--abort", description = "Drops what has been uploaded, and restores nothing.")
  boolean abort;

  @Option(
      names = "--tmp",
      paramLabel = "DIR",
      description = "Where to spill, up to the size of the export. Default: ${DEFAULT-VALUE}.")
  Path temporary = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (abort != sources.isEmpty()) {
      throw new BadInputException(
          "Give a backup's target, or the folder that `coref export` wrote, or else --abort.");
    }
    if (abort && (someSlices || above != 0 || renumber)) {
      throw new BadInputException(
          "--abort takes neither --above nor --some-slices nor --renumber.");
    }
    RestoreClient client =
        new RestoreClient(service.client(TIMEOUT), spec.commandLine().getErr()::println)
            .keepingSharedTokens(keepSharedTokens)
            .renumbering(renumber);
    if (abort) {
      client.abort();
      spec.commandLine().getOut().println("Dropped what had been uploaded.");
      return 0;
    }
    if (sources.size() == 1 && mayBeBackup(sources.get(0))) {
      if (someSlices || renumber) {
        throw new BadInputException(
            "--some-slices and --renumber are for an export, and %s is none."
                .formatted(BackupCommand.addressOf(sources.get(0))));
      }
      JsonNode snapshot =
          client.restoreBackup(
              BackupCommand.addressOf(sources.get(0)), time, above, ignoreBranch, otherErasures);
      spec.commandLine().getOut().println("Restored. " + StatusCommand.describe(snapshot));
      return 0;
    }
    if (time != null
        || ignoreBranch
        || otherErasures != null
        || sources.stream().anyMatch(LocalPaths::isUrl)) {
      throw new BadInputException(
          "--time, --ignore-branch, --other-erasures and s3:// are for one backup. An export is a folder, and has one snapshot.");
    }
    List<Path> folders = sources.stream().map(Path::of).toList();
    Runtime runtime = Runtime.getRuntime();
    ExportVerifier verifier =
        new ExportVerifier(temporary, runtime.availableProcessors(), runtime.maxMemory() / 2);
    Optional<JsonNode> restored =
        someSlices
            ? client.restoreSome(folders, verifier, above)
            : Optional.of(client.restore(folders, verifier, above));
    spec.commandLine()
        .getOut()
        .println(
            restored
                .map(snapshot -> "Restored. " + StatusCommand.describe(snapshot))
                .orElse("Uploaded. The restore begins with the last slice."));
    return 0;
  }

  /** The nodes read a backup themselves, so this command need not be able to. */
  private static boolean mayBeBackup(String source) {
    return LocalPaths.isUrl(source)
        || !Files.isReadable(Path.of(source))
        || Files.exists(Path.of(source, Backup.MARKER))
        || Files.isRegularFile(Path.of(source, Backup.CATALOG));
  }
}
