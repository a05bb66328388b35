package coref.cli.tools;

import coref.batch.output.Destination;
import coref.common.BadInputException;
import coref.tools.corpus.CorpusFolder;
import coref.tools.corpus.CorpusPart;
import coref.tools.corpus.SyntheticCorpus;
import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "generate",
    description = "Writes a made-up register with planted truth, or a part of one.")
public final class GenerateCommand implements Callable<Integer> {
  private static final long PROGRESS_STEP = 2_000_000;

  @Spec CommandSpec spec;
  @Mixin CorpusSpecOptions recipe;

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "The corpus folder.")
  Destination out;

  @ArgGroup(exclusive = false)
  PartOptions part;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one a core, up to 8.")
  int threads = Math.min(8, Runtime.getRuntime().availableProcessors());

  private long written;

  static final class PartOptions {
    @Option(
        names = "--part",
        required = true,
        paramLabel = "I",
        description = "Writes only this part of each file, counted from 0.")
    int index;

    @Option(
        names = "--parts",
        required = true,
        paramLabel = "N",
        description = "How many parts there are.")
    int count;
  }

  @Override
  public Integer call() throws IOException {
    if (threads < 1) {
      throw new BadInputException("--threads is " + threads + "; expected 1 or more");
    }
    CorpusPart chosen = part == null ? CorpusPart.WHOLE : new CorpusPart(part.index, part.count);
    try (Destination.Folder folder = out.openFolder()) {
      if (Files.exists(folder.path()) && !Files.isDirectory(folder.path())) {
        throw new BadInputException(out + " is a file; give --out a folder");
      }
      new CorpusFolder(new SyntheticCorpus(recipe.recipe()), chosen, threads)
          .write(folder.path(), this::progress);
      folder.store("truth.tsv");
    }
    spec.commandLine().getErr().println("wrote " + written + " mentions to " + out);
    return 0;
  }

  private void progress(long mentions) {
    written += mentions;
    if (written % PROGRESS_STEP < mentions) {
      spec.commandLine().getErr().println(written + " mentions so far");
    }
  }
}
