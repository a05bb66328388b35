import coref.dataflow.Sharding;
import coref.inference.batch.InMemoryResolver;
import coref.inference.blocking.BlockMembers;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.InferenceTables;
import coref.inference.stages.fitting.ModelFitter;
import coref.model.Model;
import coref.model.TrainingSample;
import coref.model.comparison.FixedPoint;
import coref.model.mentions.Mention;
import coref.model.mentions.MentionFiles;
import coref.model.mentions.MentionJson;
import coref.model.sampling.WordCounts;
import coref.tools.evaluation.AssignmentFile;
import coref.tools.evaluation.FileSearchLoss;
import coref.tools.evaluation.SearchLossMeter;
import coref.tools.evaluation.SearchLossMeter.MissedMerge;
import coref.tools.evaluation.TruthSample;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Loads what {@link Cut} wrote in many epochs, as a service would, and reports the search's loss.
 */
public final class Load {
  private static final int SHARDS = 16;
  private static final int EPOCHS = Integer.getInteger("epochs", 12);
  private static final int THREADS = Integer.getInteger("threads", 4);
  private static final int DRAWN = 200_000;

  /** Attributes to leave out, for a register that has fewer strong ones than the generator. */
  private static final List<String> WITHOUT = List.of(System.getProperty("without", "").split(","));

  public static void main(String[] args) throws IOException {
    Path folder = Path.of(args[0]);
    Model model = model(folder);
    List<byte[]> lines = new ArrayList<>();
    try (var in = Files.lines(folder.resolve("base.ndjson"))) {
      in.forEach(line -> lines.add(line.getBytes(StandardCharsets.UTF_8)));
    }
    try (InMemoryResolver resolver =
            new InMemoryResolver(SHARDS, THREADS, InferenceSettings.STANDARD, model);
        PrintStream misses = new PrintStream(System.getProperty("misses", "/dev/null"), "UTF-8")) {
      load(resolver, lines);
      report(resolver, folder, lines, misses);
      for (int pass = 1; pass <= Integer.getInteger("idle", 0); pass++) {
        long cpu = workersCpu();
        long before = resolver.resolution().score();
        long gain =
            resolver.runIdleSearchPass(pass, Integer.getInteger("slices", 4)).score() - before;
        System.out.printf(
            "Idle pass %d: %,d nats, %.0f us of CPU for each mention%n",
            pass, gain / FixedPoint.NAT, (workersCpu() - cpu) / 1e3 / lines.size());
        report(resolver, folder, lines, misses);
      }
    }
  }

  private static void report(
      InMemoryResolver resolver, Path folder, List<byte[]> lines, PrintStream misses)
      throws IOException {
    Model model = resolver.model();
    Map<String, Double> causes = new TreeMap<>();
    SearchLossMeter meter =
        new SearchLossMeter(
            model,
            miss -> {
              String cause = cause(miss, resolver);
              causes.merge(cause, miss.lost(), Double::sum);
              misses.printf(
                  "%n%s; gain %d, lost %.1f%n", cause, miss.gain() / FixedPoint.NAT, miss.lost());
              print("< ", miss.one(), misses);
              print("> ", miss.other(), misses);
            });
    var loss =
        FileSearchLoss.measure(
            meter,
            TruthSample.of(new AssignmentFile(folder.resolve("truth.tsv")), DRAWN),
            to -> resolver.forEachAssignment((id, entity) -> to.accept(id, Long.toString(entity))),
            to -> lines.forEach(line -> to.accept(parse(line))));
    System.out.println(loss.describe());
    causes.forEach(
        (cause, lost) -> System.out.printf("  %.4f %s%n", lost / loss.mentions(), cause));
  }

  private static void load(InMemoryResolver resolver, List<byte[]> lines) {
    long cpu = workersCpu();
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      List<byte[]> some =
          lines.subList(lines.size() * epoch / EPOCHS, lines.size() * (epoch + 1) / EPOCHS);
      resolver.resolve(
          (part, parts, consumer) -> {
            for (int i = part; i < some.size(); i += parts) {
              consumer.accept(parse(some.get(i)));
            }
          });
    }
    double mentions = lines.size();
    LongAdder rows = new LongAdder();
    LongAdder bytes = new LongAdder();
    for (int shard = 0; shard < SHARDS; shard++) {
      resolver
          .shardFor(new Sharding(SHARDS).firstKey(shard))
          .rows()
          .scan(
              InferenceTables.of(0).keys(),
              (key, row) -> {
                rows.increment();
                bytes.add(row.length);
                return true;
              });
    }
    System.out.printf(
        "%,d mentions in %d epochs, score %,d. For each: %.0f us of CPU, %.1f pairs, %.2f offers; %.2f rows and %.1f bytes of the key index%n",
        lines.size(),
        EPOCHS,
        resolver.resolution().score() / FixedPoint.NAT,
        (workersCpu() - cpu) / 1e3 / mentions,
        resolver.totals().get(CounterNames.PAIRS) / mentions,
        resolver.totals().get(CounterNames.SCORED_PAIRS) / mentions,
        rows.sum() / mentions,
        bytes.sum() / mentions);
  }

  private static long workersCpu() {
    var threads = ManagementFactory.getThreadMXBean();
    return Arrays.stream(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
  }

  /** By how many entities hold the rarest key that the two pieces share. */
  private static String cause(MissedMerge miss, InMemoryResolver resolver) {
    long least =
        miss.sharedKeys()
            .longStream()
            .map(Sharding::shortKey)
            .map(key -> BlockMembers.of(key, resolver.shardFor(key)).count())
            .min()
            .orElse(-1);
    return least < 0
        ? "no shared key"
        : "holders of the rarest shared key: "
            + (least <= 8 ? "  1-8" : least <= 24 ? "  9-24" : least <= 512 ? " 25-512" : "513-");
  }

  /** Fitted on some whole circles, and made for the whole corpus. It is kept for each format. */
  private static Model model(Path folder) throws IOException {
    Path kept = folder.resolve("model-" + Model.format() + "-" + String.join("-", WITHOUT));
    if (Files.exists(kept) && !Boolean.getBoolean("refit")) {
      return Model.fromBytes(Files.readAllBytes(kept));
    }
    TrainingSample sample = new TrainingSample(1);
    WordCounts.WordCounter counter = new WordCounts.WordCounter();
    MentionFiles.read(
        folder.resolve("fitted.ndjson"),
        mention -> {
          sample.offer(thinned(mention));
          counter.offer(mention);
        });
    WordCounts words = new WordCounts();
    words.merge(counter.commonest(1));
    sample.setWords(words);
    sample.extrapolate(Integer.parseInt(Files.readString(folder.resolve("times"))));
    Model model = ModelFitter.fit(sample);
    if (!Boolean.getBoolean("refit")) {
      Files.write(kept, model.toBytes());
    }
    return model;
  }

  private static Mention parse(byte[] line) {
    return thinned(MentionJson.parse(line, 0, line.length));
  }

  private static Mention thinned(Mention mention) {
    if (WITHOUT.stream().noneMatch(mention.attrs()::containsKey)) {
      return mention;
    }
    Map<String, String> attrs = new HashMap<>(mention.attrs());
    WITHOUT.forEach(attrs::remove);
    return new Mention(
        mention.id(), mention.doc(), mention.type(), mention.name(), attrs, mention.context());
  }

  private static void print(String mark, List<Mention> mentions, PrintStream out) {
    mentions.stream()
        .limit(4)
        .forEach(
            mention ->
                out.println(
                    mark + mention.name() + " " + mention.attrs() + " " + mention.context()));
  }
}
