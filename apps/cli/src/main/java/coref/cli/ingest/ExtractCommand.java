package coref.cli.ingest;

import coref.common.BadInputException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Unmatched;

/** Lists {@code extract} in the help. The Python package runs it, and never calls this class. */
@Command(
    name = "extract",
    description =
        "Finds the people and companies in PDF, HTML and text files. Needs the Python package.")
public final class ExtractCommand implements Runnable {
  @Unmatched List<String> arguments;

  @Override
  public void run() {
    throw new BadInputException(
        "coref extract is an extra of the Python package. Run pip install \".[extract]\", and use"
            + " the command coref that it installs. See docs/documents.md.");
  }
}
