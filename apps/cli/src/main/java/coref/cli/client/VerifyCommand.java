package coref.cli.client;

import coref.common.BadInputException;
import coref.store.export.ExportVerifier;
import coref.store.export.SnapshotClaim;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "verify",
    description = {
      "Checks an export offline: every mention exactly once, every decision in force obeyed,"
          + " and the score recomputed from raw mentions.",
      "Exits with 1, and says what is wrong, if the export is not what it claims."
    })
public final class VerifyCommand implements Callable<Integer> {
  /** The three steps that verify a snapshot on several machines. */
  static final class StepOptions {
    @Option(
        names = "--split",
        paramLabel = "OUT",
        description =
            "Step 1, for each slice: checks its mentions, and deals them into OUT/share-N.")
    Path split;

    @Option(
        names = "--score",
        description =
            "Step 2, for each share-N, with the files from every slice: prints its totals.")
    boolean score;

    @Option(
        names = "--add",
        description = "Step 3: adds the files of totals, and gives the verdict.")
    boolean add;
  }

  @Spec CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "DIR", description = "An export, or all of its slices.")
  List<Path> paths;

  @ArgGroup(heading = "For a snapshot too large for one machine (see docs/commands.md):%n")
  StepOptions step = new StepOptions();

  @Option(
      names = "--tmp",
      paramLabel = "DIR",
      description = "Where to spill, up to the size of the export. Default: ${DEFAULT-VALUE}.")
  Path temporary = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  // Lets an export of an older model be checked at all. Off, since exit 0 promises that the score
  // was recomputed. Turn it on when verify names it. The time saved was not measured. See
  // journal/one-rebuild.md.
  @Option(
      names = "--no-score",
      description = "Checks all but the score. For an export whose model is of an older version.")
  boolean noScore;

  @Override
  public Integer call() throws IOException {
    if (threads < 1) {
      throw new BadInputException("--threads is " + threads + "; expected 1 or more");
    }
    ExportVerifier verifier =
        new ExportVerifier(temporary, threads, Runtime.getRuntime().maxMemory() / 2);
    PrintWriter out = spec.commandLine().getOut();
    if (noScore) {
      if (step.split != null || step.score || step.add) {
        throw new BadInputException("--no-score takes all slices at once, and no step");
      }
      SnapshotClaim claim = verifier.verify(paths, false);
      out.printf(
          "epoch %d is intact: %d mentions, each exactly once, in %d entities; its score was not checked%n",
          claim.epoch(), claim.mentions(), claim.entities());
    } else if (step.split != null) {
      for (Path slice : paths) {
        verifier.split(slice, step.split);
      }
    } else if (step.score) {
      if (paths.size() != 1) {
        throw new BadInputException("--score takes one share, and got " + paths.size());
      }
      out.println(verifier.score(paths.get(0)).toJson());
    } else {
      SnapshotClaim claim = step.add ? ExportVerifier.add(paths) : verifier.verify(paths);
      out.println(
          "epoch "
              + claim.epoch()
              + " is verified: "
              + claim.mentions()
              + " mentions, each exactly once, in "
              + claim.entities()
              + " entities; score "
              + claim.score());
    }
    out.flush();
    return 0;
  }
}
