package coref.cli.tuning;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import coref.batch.labels.QuestionTable;
import coref.batch.output.AtomicOutputFile;
import coref.cli.options.ClientOptions;
import coref.client.CorefClient;
import coref.common.BadInputException;
import coref.inference.confidence.PosedQuestion;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.tuning.Tuning;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "questions",
    description = "Draws close calls at random, as a table for analysts to answer.")
public final class QuestionsCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** After so many draws in a row without a new question, the corpus is taken to have no more. */
  private static final int MAX_EMPTY_DRAWS = 3;

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "Q.csv",
      description = "A new file, for `coref tune --labels`.")
  Path out;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "At most so many. Default: ${DEFAULT-VALUE}.")
  int limit = QuestionTable.USUAL_ROWS;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (limit < 1 || limit > Tuning.MAX_ANSWERS) {
      throw new BadInputException("--limit must be from 1 to " + Tuning.MAX_ANSWERS);
    }
    QuestionTable.requireNew(out);
    AtomicOutputFile.check(List.of(out), List.of());
    CorefClient client = service.client(TIMEOUT);
    Map<String, PosedQuestion> drawn = new LinkedHashMap<>();
    for (int empty = 0; empty < MAX_EMPTY_DRAWS && drawn.size() < limit; ) {
      int before = drawn.size();
      for (JsonNode asked : client.get("/v1/questions", "questions").path("questions")) {
        String id = asked.path("id").asText();
        drawn.put(
            id,
            new PosedQuestion(id, mentions(asked.path("first")), mentions(asked.path("second"))));
      }
      empty = drawn.size() == before ? empty + 1 : 0;
    }
    List<PosedQuestion> questions = drawn.values().stream().limit(limit).toList();
    AtomicOutputFile.write(out, stream -> QuestionTable.write(questions, stream));
    spec.commandLine().getErr().printf("Wrote %d questions to %s.%n", questions.size(), out);
    return 0;
  }

  private static List<Mention> mentions(JsonNode side) {
    return side.valueStream()
        .map(mention -> mention.toString().getBytes(UTF_8))
        .map(bytes -> MentionJson.parse(bytes, 0, bytes.length))
        .toList();
  }
}
