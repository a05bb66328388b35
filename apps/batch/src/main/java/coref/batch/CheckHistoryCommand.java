package coref.batch;

import coref.batch.options.ExitCodes;
import coref.inference.batch.FileMentionInput;
import coref.inference.batch.LocalFile;
import coref.model.mentions.Mention;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/**
 * Runs the {@link BodsHistoryCheck} for the Python client, which has converted a file, and has
 * fetched the stored mentions that {@link ConvertCommand} named.
 */
@Command(name = "check-history")
public final class CheckHistoryCommand implements Callable<Integer> {
  @Parameters(index = "0")
  Path rows;

  @Parameters(index = "1")
  Path stored;

  public static void main(String[] args) {
    System.exit(
        ExitCodes.run(ExitCodes.configure(new CommandLine(new CheckHistoryCommand())), args));
  }

  @Override
  public Integer call() throws IOException {
    BodsHistoryCheck history = new BodsHistoryCheck();
    read(rows, history::add);
    Set<String> wronged = new HashSet<>();
    read(
        stored,
        old -> {
          if (history.wouldBeWrong(old)) {
            wronged.add(old.id());
          }
        });
    BodsHistoryCheck.requireNone(wronged);
    return 0;
  }

  private static void read(Path file, Consumer<Mention> mentions) throws IOException {
    new FileMentionInput(List.of(LocalFile.of(file))).read(0, 1, mentions);
  }
}
