package coref.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import coref.batch.output.LocalPaths;
import coref.cli.options.ClientOptions;
import coref.client.backup.BackupClient;
import coref.common.BadInputException;
import coref.store.backup.BackupTarget;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "backup",
    description = {
      "Brings the backup in a folder or in S3 up to date, and copies only what it lacks.",
      "The nodes write to the target themselves, so all need the folder at that path, or their own credentials for S3. From then on they also copy later erasures and revocations there, and renew the backup after each purge."
    })
public final class BackupCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  @Option(names = "--to", paramLabel = "TARGET", description = "A folder, or s3://BUCKET/PREFIX.")
  String target;

  @Option(
      names = "--every",
      paramLabel = "TIME",
      description = "Has the service repeat it by itself, such as every 5m. 0 ends that.")
  String every;

  @Option(
      names = "--keep",
      paramLabel = "TIME",
      description = "How far back a restore can go. It is 7d until it is set.")
  String keep;

  // Finds and replaces files that were damaged in the target. Off, since it reads as many bytes as
  // the target holds. Turn it on now and then for a target that has no checksums of its own. See
  // journal/backups.md.
  @Option(
      names = "--check",
      description =
          "Reads the files of all kept backups. It replaces a damaged one, or else gives up the earlier backups that need it.")
  boolean check;

  @Option(names = "--list", description = "Lists the service's targets, and makes no backup.")
  boolean list;

  @Option(
      names = "--forget",
      description = "Has the service leave the target alone from now on. Its files stay.")
  boolean forget;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (list != (target == null) || (list && forget)) {
      throw new BadInputException("Give --to TARGET, or else --list alone.");
    }
    if ((list || forget) && (every != null || keep != null || check)) {
      throw new BadInputException(
          "--list and --forget take neither --every nor --keep nor --check.");
    }
    PrintWriter out = spec.commandLine().getOut();
    BackupClient client =
        new BackupClient(service.client(TIMEOUT), spec.commandLine().getErr()::println);
    if (list) {
      client.targets().forEach(known -> out.println(describe(known)));
    } else if (forget) {
      client.forget(addressOf(target));
      out.println(
          "The service has forgotten the target. No later erasure reaches it, so delete it when you can.");
    } else {
      Map<String, Object> request = new HashMap<>(Map.of("to", addressOf(target), "check", check));
      request.put("every_seconds", seconds("--every", every));
      request.put("keep_seconds", seconds("--keep", keep));
      out.println("Backed up to " + describe(client.backUp(request)));
    }
    return 0;
  }

  /** A relative path is taken from this command's folder. */
  static String addressOf(String typed) {
    return BackupTarget.normalize(
        typed.isEmpty() || LocalPaths.isUrl(typed)
            ? typed
            : Path.of(typed).toAbsolutePath().toString());
  }

  /** Null for an option that was not given. */
  static Long seconds(String option, String time) {
    if (time == null) {
      return null;
    }
    if (!time.matches("0|[0-9]{1,9}[smhd]")) {
      throw new BadInputException(
          "%s is \"%s\"; expected a number with its unit, such as 90s, 5m, 12h or 7d."
              .formatted(option, time));
    }
    return time.equals("0")
        ? 0
        : Duration.parse((time.endsWith("d") ? "P" : "PT") + time).toSeconds();
  }

  private static String describe(JsonNode target) {
    JsonNode newest = target.path("newest");
    long every = target.path("every_seconds").asLong();
    return target.path("target").asText()
        + (newest.isNull()
            ? ": no backup yet."
            : ": epoch %s with %s mentions, as of %s. Copied %s bytes; the snapshot has %s."
                .formatted(
                    newest.path("epoch"),
                    newest.path("mentions"),
                    newest.path("taken_at").asText(),
                    newest.path("copied_bytes"),
                    newest.path("bytes")))
        + (every > 0 ? " Repeated every %d s.".formatted(every) : "")
        + (target.hasNonNull("error") ? " FAILED: " + target.path("error").asText() : "");
  }
}
