package coref.cli.tuning;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.batch.labels.QuestionTable;
import coref.batch.options.ResolveOptions;
import coref.client.CorefClient;
import coref.client.HeldSnapshot;
import coref.inference.batch.InMemoryResolver;
import coref.inference.context.InferenceSettings;
import coref.inference.stages.admission.MentionInput;
import coref.model.Model;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.model.tuning.TuningChange;
import coref.store.export.ExportFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Resolves a sample of a service's mentions in this process, with its model as it is and as it
 * would be tuned, and prints the difference. It only reads from the service.
 */
record TuningTrial(CorefClient client, int sampleSize, PrintWriter out) {
  private static final int MAX_EXAMPLES = 5;
  private static final int MAX_PIECES_SHOWN = 3;

  void run(TuningChange change) throws IOException, InterruptedException {
    Model model;
    NameSample sample;
    try (HeldSnapshot snapshot = new HeldSnapshot(client, "latest")) {
      long corpusSize = snapshot.figures().path("mentions").asLong();
      if (corpusSize == 0) {
        out.println("The service has no mentions to try it on.");
        return;
      }
      model = Model.fromBytes(client.bytes("/v1/snapshots/" + snapshot.epoch() + "/model"));
      sample = new NameSample(model.reader(), sampleSize, corpusSize);
      out.printf("Sampling the %d mentions of epoch %d.%n", corpusSize, snapshot.epoch()).flush();
      snapshot.forEachLine(ExportFile.MENTIONS, line -> sample.offer(parse(line)));
    }
    if (sample.tooCommon() > 0) {
      out.printf("Names left out for having more mentions than --sample: %d%n", sample.tooCommon());
    }
    compare(sample.mentions(), model, model.with(change.applyTo(model.tuning())));
  }

  private void compare(List<Mention> mentions, Model inForce, Model tuned) {
    if (mentions.isEmpty()) {
      out.println("The sample has no mentions; raise --sample.");
      return;
    }
    Map<String, Long> before = resolve(mentions, inForce);
    Map<String, Long> after = resolve(mentions, tuned);
    out.printf(
        "A sample of %d mentions has %d entities, and would have %d.%n",
        mentions.size(), Set.copyOf(before.values()).size(), Set.copyOf(after.values()).size());
    print("Merges", Regrouping.between(mentions, after, before));
    print("Splits", Regrouping.between(mentions, before, after));
  }

  private void print(String title, List<Regrouping> all) {
    int moved = all.stream().mapToInt(Regrouping::moved).sum();
    out.printf("%s: %d, which move %d mentions%n", title, all.size(), moved);
    for (Regrouping example : all.stream().limit(MAX_EXAMPLES).toList()) {
      out.printf("  %d pieces%n", example.pieces().size());
      for (List<Mention> piece : example.pieces().stream().limit(MAX_PIECES_SHOWN).toList()) {
        Mention first = piece.get(0);
        String text = QuestionTable.describe(first).replaceAll("\\s+", " ");
        out.printf("    %d like %s\t%s%n", piece.size(), first.id(), text);
      }
    }
  }

  private static Map<String, Long> resolve(List<Mention> mentions, Model model) {
    MentionInput input =
        (part, parts, consumer) -> {
          for (int i = part; i < mentions.size(); i += parts) {
            consumer.accept(mentions.get(i));
          }
        };
    int threads = Runtime.getRuntime().availableProcessors();
    try (InMemoryResolver job =
        new InMemoryResolver(
            ResolveOptions.USUAL_SHARDS, threads, InferenceSettings.STANDARD.withSeed(0), model)) {
      job.tune(model.tuning());
      job.resolve(input);
      Map<String, Long> entities = new HashMap<>();
      job.forEachAssignment(entities::put);
      return entities;
    }
  }

  private static Mention parse(String line) {
    byte[] bytes = line.getBytes(UTF_8);
    return MentionJson.parse(bytes, 0, bytes.length);
  }
}
