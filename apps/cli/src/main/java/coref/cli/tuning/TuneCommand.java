package coref.cli.tuning;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.batch.options.TuningOptions;
import coref.cli.options.ClientOptions;
import coref.client.CorefClient;
import coref.common.BadInputException;
import coref.inference.batch.LocalFile;
import coref.model.tuning.Answer;
import coref.model.tuning.LearningEffect;
import coref.model.tuning.TuningChange;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "tune",
    description = {
      "Shows or changes how strict a service is, and what it has learned from answers.",
      "A change needs the admin token, and takes effect by a refit."
    })
public final class TuneCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String PATH = "/v1/tuning";

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;
  @Mixin TuningOptions options;

  @Option(names = "--forget-labels", description = "Undoes all that was learned from answers.")
  boolean forget;

  @Option(names = "--dry-run", description = "Shows the effect, and changes nothing.")
  boolean dryRun;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (forget && !options.labels.isEmpty()) {
      throw new BadInputException("give either --labels or --forget-labels");
    }
    TuningChange change = options.read(name -> LocalFile.of(Path.of(name)));
    ObjectNode body = toJson(forget ? new TuningChange(change.strictness(), List.of()) : change);
    CorefClient client = service.client(TIMEOUT);
    PrintWriter out = spec.commandLine().getOut();
    JsonNode now = client.get(PATH, "wanted");
    JsonNode wanted = now.get("wanted");
    if (!body.isEmpty()) {
      wanted = client.post(PATH + "?preview=" + dryRun, body.toString()).required("wanted");
    }
    if (change.answers() != null) {
      out.println(LearningEffect.of(change.answers()).describe());
    }
    out.println("In force: " + describe(now.path("in_force")));
    if (dryRun) {
      out.println("Nothing was changed.");
    } else if (!wanted.equals(now.get("in_force"))) {
      out.println("After the next refit, which begins by itself: " + describe(wanted));
    }
    return 0;
  }

  private static ObjectNode toJson(TuningChange change) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    if (change.strictness() != null) {
      body.put("strictness", change.strictness());
    }
    if (change.answers() != null) {
      ArrayNode answers = body.putArray("answers");
      for (Answer answer : change.answers()) {
        answers.addObject().put("question", answer.question().id()).put("same", answer.same());
      }
    }
    return body;
  }

  private static String describe(JsonNode tuning) {
    return "strictness %s, and %s learned from answers."
        .formatted(
            tuning.path("strictness"), tuning.path("learned").asBoolean() ? "weights" : "nothing");
  }
}
