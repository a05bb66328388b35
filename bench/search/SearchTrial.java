import coref.inference.batch.FileMentionInput;
import coref.inference.batch.InMemoryResolver;
import coref.inference.batch.LocalFile;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Table;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.EntityIds;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.MentionInput;
import coref.inference.subentities.MoveUnit;
import coref.tools.corpus.CorpusFolder;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.evaluation.DayEvaluation;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** See the script beside this file. */
public final class SearchTrial {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final MentionInput NOTHING = (part, parts, consumer) -> {};

  private final InMemoryResolver resolver;
  private final SyntheticCorpus corpus;
  private final int shards;
  private final Map<String, Double> sums = new ConcurrentSkipListMap<>();
  private final AtomicLong nanos = new AtomicLong();
  private AtomicLongArray scoredByShard;
  private Map<String, Long> reported = Map.of();

  private SearchTrial(InMemoryResolver resolver, SyntheticCorpus corpus, int shards) {
    this.resolver = resolver;
    this.corpus = corpus;
    this.shards = shards;
    this.scoredByShard = new AtomicLongArray(shards);
    resolver.intercept(this::metered);
  }

  public static void main(String[] args) {
    Path folder = Path.of(args[0]);
    boolean unsplit = args[3].equals("0");
    int days = Integer.parseInt(args[1]);
    int epochs = Integer.parseInt(args[2]);
    int shards = Math.max(1, Integer.parseInt(args[3]));
    InferenceSettings standard = InferenceSettings.STANDARD;
    InferenceSettings settings =
        unsplit
            ? new InferenceSettings(
                0, standard.samplerSettings(), InferenceSettings.PlacementStrategy.RANDOM, 0, 1, 0)
            : standard;
    SyntheticCorpus corpus = CorpusFolder.read(folder);
    try (InMemoryResolver resolver = new InMemoryResolver(shards, 4, settings, null)) {
      SearchTrial trial = new SearchTrial(resolver, corpus, shards);
      // One sampler cannot take up days, so it is given them with the base.
      MentionInput base = days(folder, 0, unsplit ? days : 0);
      for (int epoch = 0; epoch < epochs; epoch++) {
        resolver.resolve(base.split(epoch, epochs));
      }
      trial.report("the base", corpus.size(0));
      for (int day = 1; day <= days && !unsplit; day++) {
        resolver.resolve(days(folder, day, day));
      }
      trial.report("the days", unsplit ? 0 : days * corpus.size(1));
      trial.quality(days);
      trial.misses();
      if (!unsplit) {
        resolver.advance(NOTHING, true);
        resolver.resolve(NOTHING);
        trial.report("a refit", resolver.resolution().mentions());
      }
    }
  }

  private static MentionInput days(Path folder, int first, int last) {
    return new FileMentionInput(
        IntStream.rangeClosed(first, last)
            .mapToObj(day -> LocalFile.of(CorpusFolder.file(folder, day)))
            .toList());
  }

  private Stage metered(Stage stage) {
    return Stage.of(stage.channels(), meteredBody(stage));
  }

  private Stage meteredBody(Stage stage) {
    return (shard, exchange, counters) -> {
      Counted counted = new Counted(shard, new HashMap<>());
      long start = THREADS.getCurrentThreadCpuTime();
      stage.run(counted, exchange, counters);
      long took = THREADS.getCurrentThreadCpuTime() - start;
      scoredByShard.addAndGet(shard.index(), counters.get(CounterNames.PROPOSALS));
      nanos.addAndGet(took);
      sums.merge("us in " + stage.name(), took / 1e3, Double::sum);
      exchange.flush();
      double sent = IntStream.range(0, shards).mapToLong(exchange::bytesTo).sum();
      sums.merge("bytes sent by " + stage.name(), sent, Double::sum);
      counted.counts.forEach(
          (table, counts) -> {
            sums.merge("rows read in " + table, (double) counts[0], Double::sum);
            sums.merge("rows written in " + table, (double) counts[1], Double::sum);
          });
    };
  }

  private void report(String what, long mentions) {
    if (mentions == 0) {
      return;
    }
    long[] scored = new long[shards];
    Arrays.setAll(scored, scoredByShard::get);
    Arrays.sort(scored);
    for (String count :
        List.of(CounterNames.PROPOSALS, CounterNames.SCORED_PAIRS, CounterNames.MOVED_MENTIONS)) {
      sums.put(count, (double) resolver.totals().get(count) - reported.getOrDefault(count, 0L));
    }
    System.out.printf(
        "%s: %.0f us a mention; the busiest shard scored %.2f times the median's proposals%n",
        what,
        nanos.getAndSet(0) / 1e3 / mentions,
        (double) scored[shards - 1] / scored[shards / 2]);
    sums.forEach(
        (name, sum) -> {
          if (sum / mentions >= 0.05) {
            System.out.printf("%10.2f %s%n", sum / mentions, name);
          }
        });
    sums.clear();
    scoredByShard = new AtomicLongArray(shards);
    reported = new HashMap<>(resolver.totals().sums());
  }

  private void quality(int days) {
    DayEvaluation evaluation = new DayEvaluation(corpus, 1, days);
    resolver.forEachAssignment(
        (mention, entity) -> evaluation.add(mention, EntityIds.format(entity)));
    evaluation
        .scores()
        .forEach((slice, scores) -> System.out.printf("%-9s %s%n", slice.label(), scores.bCubed()));
  }

  /** An entity, and how many of its mentions are of the true entity that most of them are of. */
  private record Piece(long entity, int mentions) {}

  /** Asks of each true entity in pieces whether the model would merge them with the largest. */
  private void misses() {
    Map<Long, List<Piece>> pieces = new HashMap<>();
    Long2IntOpenHashMap holders = new Long2IntOpenHashMap();
    resolver.forEachEntity(
        (handles, entity) -> {
          Map<Long, Integer> truths = new HashMap<>();
          for (long handle : handles) {
            String id = resolver.shardFor(handle).mention(handle).id();
            truths.merge(corpus.truth(id).entity(), 1, Integer::sum);
          }
          var most = Collections.max(truths.entrySet(), Map.Entry.comparingByValue());
          pieces
              .computeIfAbsent(most.getKey(), truth -> new ArrayList<>())
              .add(new Piece(entity, most.getValue()));
          Arrays.stream(MoveUnit.keysOf(load(entity).units()))
              .forEach(key -> holders.addTo(key, 1));
        });
    Map<String, Double> lost = new TreeMap<>();
    for (List<Piece> all : pieces.values()) {
      all.sort(Comparator.comparingInt(Piece::mentions).reversed());
      double share = (double) all.get(0).mentions / all.stream().mapToInt(Piece::mentions).sum();
      for (Piece piece : all.subList(1, all.size())) {
        String cause = cause(load(all.get(0).entity), load(piece.entity), holders);
        lost.merge(cause, 2 * share * piece.mentions, Double::sum);
      }
    }
    long mentions = resolver.resolution().mentions();
    lost.forEach(
        (cause, sum) -> System.out.printf("recall lost %.4f: %s%n", sum / mentions, cause));
  }

  private static String cause(
      StoredEntity largest, StoredEntity piece, Long2IntOpenHashMap holders) {
    if (largest.summary().gain(piece.summary()) <= 0) {
      return "the model keeps them apart";
    }
    int rarest =
        Arrays.stream(MoveUnit.keysOf(piece.units()))
            .filter(new LongOpenHashSet(MoveUnit.keysOf(largest.units()))::contains)
            .mapToInt(holders::get)
            .min()
            .orElse(0);
    return rarest == 0 ? "no shared key" : rarest <= 24 ? "a rare key" : "only crowded keys";
  }

  private StoredEntity load(long entity) {
    ShardLookup home = resolver.shardFor(entity);
    byte[] row = home.rows().get(home.tables().entities(), entity);
    return new StoredEntity(entity, row, resolver.model(), 0);
  }

  /** Counts the rows read and written in each table. */
  private record Counted(Shard shard, Map<String, long[]> counts) implements Shard {
    private long[] of(Table table) {
      return counts.computeIfAbsent(table.name(), name -> new long[2]);
    }

    @Override
    public byte[] get(Table table, long key) {
      of(table)[0]++;
      return shard.get(table, key);
    }

    @Override
    public void put(Table table, long key, byte[] row) {
      of(table)[1]++;
      shard.put(table, key, row);
    }

    @Override
    public void delete(Table table, long key) {
      of(table)[1]++;
      shard.delete(table, key);
    }

    @Override
    public void scan(Table table, long first, long last, Visitor visitor) {
      shard.scan(table, first, last, visitor);
    }

    @Override
    public void clear(Table table) {
      shard.clear(table);
    }

    @Override
    public int index() {
      return shard.index();
    }

    @Override
    public Sharding sharding() {
      return shard.sharding();
    }
  }
}
