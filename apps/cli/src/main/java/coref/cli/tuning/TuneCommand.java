package coref.cli.tuning;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coref.batch.options.TuningOptions;
import coref.cli.options.ClientOptions;
import coref.client.CorefClient;
import coref.client.ErrorResponseException;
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
  private static final int USUAL_SAMPLE = 20_000;
  private static final String PATH = "/v1/tuning";

  @Spec CommandSpec spec;
  @Mixin ClientOptions service;
  @Mixin TuningOptions options;

  @Option(names = "--forget-labels", description = "Undoes all that was learned from answers.")
  boolean forget;

  @Option(
      names = "--dry-run",
      description = "Shows what the change would merge and split in a sample, and changes nothing.")
  boolean dryRun;

  @Option(
      names = "--sample",
      paramLabel = "N",
      description =
          "With --dry-run: about how many mentions to try it on, or 0 for none. Default: "
              + USUAL_SAMPLE
              + ".")
  Integer sample;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (forget && !options.labels.isEmpty()) {
      throw new BadInputException("give either --labels or --forget-labels");
    }
    if (sample != null && (!dryRun || sample < 0)) {
      throw new BadInputException("--sample needs --dry-run, and must be 0 or more");
    }
    TuningChange given = options.read(name -> LocalFile.of(Path.of(name)));
    TuningChange change = forget ? new TuningChange(given.strictness(), List.of()) : given;
    ObjectNode body = toJson(change);
    CorefClient client = service.client(TIMEOUT);
    PrintWriter out = spec.commandLine().getOut();
    JsonNode now = client.get(PATH, "wanted");
    JsonNode wanted = now.get("wanted");
    if (!body.isEmpty()) {
      wanted = client.post(PATH + "?preview=" + dryRun, body.toString()).required("wanted");
    }
    if (given.answers() != null) {
      out.println(LearningEffect.of(given.answers()).describe());
    }
    out.println("In force: " + describe(now.path("in_force")));
    if (dryRun) {
      if (!now.get("wanted").equals(now.get("in_force"))) {
        out.println("An earlier change still waits for its refit, and is not tried here.");
      }
      int size = sample == null ? USUAL_SAMPLE : sample;
      if (!body.isEmpty() && size > 0) {
        tryOut(change, new TuningTrial(client, size, out));
      }
      out.println("Nothing was changed.");
    } else if (!wanted.equals(now.get("in_force"))) {
      out.println("After the next refit, which begins by itself: " + describe(wanted));
    }
    return 0;
  }

  /** An administrator who may not export still gets the rest of the dry run. */
  private static void tryOut(TuningChange change, TuningTrial trial)
      throws IOException, InterruptedException {
    try {
      trial.run(change);
    } catch (ErrorResponseException e) {
      if (!e.is(403)) {
        throw e;
      }
      trial.out().println("No sample was tried, since that needs the rights read and export.");
    } catch (OutOfMemoryError e) {
      throw new IOException("out of memory; lower --sample, or set COREF_JAVA_OPTS=-Xmx8g", e);
    }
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
