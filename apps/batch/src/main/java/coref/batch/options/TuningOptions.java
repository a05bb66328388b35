package coref.batch.options;

import coref.batch.labels.QuestionTable;
import coref.inference.batch.InputFile;
import coref.model.tuning.Answer;
import coref.model.tuning.TuningChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that change a model's {@link coref.model.tuning.Tuning}. */
public final class TuningOptions {
  @Option(
      names = "--strictness",
      paramLabel = "S",
      description =
          "In nats, from -4 to 8; a new model has 0. More gives fewer false merges, and misses more true ones.")
  Double strictness;

  @Option(
      names = "--labels",
      paramLabel = "Q.csv",
      description =
          "A table of questions with their answers, to learn from. Repeat it for several.")
  public List<String> labels = new ArrayList<>();

  /** Finds a file by the name that the user gave. */
  public interface FileFinder {
    InputFile find(String name) throws IOException;
  }

  public TuningChange read(FileFinder files) throws IOException {
    List<Answer> answers = new ArrayList<>();
    for (String name : labels) {
      answers.addAll(QuestionTable.read(files.find(name)));
    }
    return new TuningChange(strictness, labels.isEmpty() ? null : answers);
  }
}
