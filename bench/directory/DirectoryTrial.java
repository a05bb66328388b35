package coref.distributor;

import com.sun.management.OperatingSystemMXBean;
import coref.dataflow.Counters;
import coref.dataflow.plan.Pipeline;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Table;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionChange;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ShardLookup;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;
import coref.query.SearchRequest;
import coref.query.SnapshotReader;
import coref.query.index.PassPosition;
import coref.query.index.QueryIndex;
import coref.query.shard.ShardQueryHandler;
import coref.store.compaction.CompactionLimits;
import coref.store.compaction.Compactor;
import coref.store.local.LocalStorage;
import coref.store.log.Cut;
import coref.store.lsm.SegmentCache;
import coref.store.lsm.ShardView;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.ThreadPoolWorkers;
import coref.store.worker.WriteSegmentsStage;
import coref.tools.corpus.LabeledMention;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.spec.CorpusProfile;
import coref.tools.corpus.spec.CorpusSpec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Measures the directory alone, on real segments, with the planted truth as the assignment. */
public final class DirectoryTrial {
  private static final int SHARDS = Integer.getInteger("shards", 32);
  private static final int DAYS = 10;
  private static final int EPOCH_MENTIONS = 250_000;
  private static final int QUERIES = 20_000;

  private static final Map<Long, Long> IDS = new HashMap<>();
  private static final Set<Long> TAKEN = new HashSet<>();

  private final SyntheticCorpus corpus;
  private final TaskEnvironment environment;
  private final ThreadPoolWorkers pool;
  private final List<ShardView> views = new ArrayList<>();
  private final Counters totals = new Counters();
  private Manifest manifest = Manifest.empty(SHARDS, 0);

  private DirectoryTrial(SyntheticCorpus corpus, Path folder) throws IOException {
    this.corpus = corpus;
    LocalStorage storage = LocalStorage.open(folder, SHARDS);
    environment =
        new TaskEnvironment(storage, new SegmentCache(folder.resolve("segments"), storage.blobs()));
    pool = new ThreadPoolWorkers(environment, 4);
  }

  /** Takes the number of mentions, the profile and an empty folder. */
  public static void main(String[] args) throws IOException {
    CorpusSpec corpusSpec =
        CorpusSpec.of(CorpusProfile.valueOf(args[1]), 1, Long.parseLong(args[0]));
    DirectoryTrial trial = new DirectoryTrial(new SyntheticCorpus(corpusSpec), Path.of(args[2]));
    for (long from = 0; from < corpusSpec.mentions(); from += EPOCH_MENTIONS) {
      trial.epoch(0, from, Math.min(corpusSpec.mentions(), from + EPOCH_MENTIONS));
    }
    trial.summarize("the base");
    for (int day = 1; day <= DAYS; day++) {
      trial.epoch(day, 0, corpusSpec.dayMentions());
    }
    trial.summarize("the days");
    trial.disk(corpusSpec.mentions() + DAYS * corpusSpec.dayMentions());
    trial.queries();
    System.exit(0);
  }

  private void epoch(int day, long from, long to) throws IOException {
    List<LabeledMention> planted = new ArrayList<>();
    corpus.forEach(day, from, to, planted::add);
    try (EpochWorkers workers = pool.begin(manifest, 0)) {
      planted.forEach(DirectoryTrial::mint);
      workers.run(
          (shard, exchange, counters) -> planted.forEach(mention -> assign(shard, mention)));
      planted.clear();
      long start = cpuNanos();
      Pipeline pipeline = new Pipeline(workers);
      QueryIndex.update(pipeline, ResolutionState.EMPTY, 1, PassPosition.ONLY);
      pipeline.await();
      totals.add("stages", cpuNanos() - start);
      workers.reports().forEach(stage -> totals.add("mail", stage.bytesSent()));
      if (day == DAYS) {
        weighDelta(workers, to - from);
      }
      // So that only the directory is written.
      workers.run(
          (shard, exchange, counters) ->
              List.of(InferenceTables.MENTIONS, InferenceTables.of(0).assignments())
                  .forEach(shard::clear));
      long epoch = manifest.epoch() + 1;
      start = cpuNanos();
      Counters written =
          workers.run(new WriteSegmentsStage(epoch, CompactionLimits.DEFAULT));
      totals.add("writing", cpuNanos() - start);
      totals.add(
          "written",
          written.get(WriteSegmentsStage.DELTA_BYTES)
              + written.get(WriteSegmentsStage.COMPACTED_BYTES));
      totals.add("mentions", to - from);
      var stacks = WriteSegmentsStage.stacks(written, manifest.segments());
      manifest = new Manifest(epoch, 0, Cut.EMPTY, ResolutionState.EMPTY, stacks, EpochReport.NONE);
    }
    views.forEach(ShardView::close);
    views.clear();
    for (int shard = 0; shard < SHARDS; shard++) {
      views.add(environment.segments().open(manifest, shard));
    }
  }

  private void summarize(String label) {
    double mentions = totals.get("mentions");
    System.out.printf(
        "%s, for each mention: %.1f us of CPU in the stages and %.1f in writing; %.0f B of mail; %.0f B written%n",
        label,
        totals.get("stages") / 1e3 / mentions,
        totals.get("writing") / 1e3 / mentions,
        totals.get("mail") / mentions,
        totals.get("written") / mentions);
    Map.copyOf(totals.sums()).forEach((name, sum) -> totals.add(name, -sum));
  }

  /** The rows that differ from the snapshot's. */
  private void weighDelta(EpochWorkers workers, long mentions) {
    for (Table table : tables()) {
      Counters sums =
          workers.run(
              (shard, exchange, counters) ->
                  shard.scan(
                      table,
                      (key, row) -> {
                        if (!Arrays.equals(row, views.get(shard.index()).get(table, key))) {
                          counters.add("rows", 1);
                          counters.add("bytes", row.length + 7);
                        }
                        return true;
                      }));
      System.out.printf(
          " %s %.2f rows, %d B;",
          table.name(), (double) sums.get("rows") / mentions, sums.get("bytes") / mentions);
    }
    System.out.println();
  }

  private List<Table> tables() {
    return views.stream()
        .flatMap(view -> view.layers().stream())
        .flatMap(layer -> layer.tables().stream())
        .filter(table -> table.id() >= 32)
        .distinct()
        .sorted(Comparator.comparingInt(Table::id))
        .toList();
  }

  private static void assign(Shard shard, LabeledMention labeled) {
    long handle = ShardLookup.keyOf(labeled.mention().id());
    if (shard.sharding().shardOf(handle) == shard.index()) {
      ByteWriter row = new ByteWriter();
      labeled.mention().writeTo(row);
      shard.put(InferenceTables.MENTIONS, handle, row.toBytes());
      shard.put(
          InferenceTables.of(0).assignments(),
          handle,
          new Assignment(entity(labeled), EntityIds.NONE).toRow());
      shard.put(InferenceTables.CHANGES, handle, MentionChange.NEW.toRow());
    }
  }

  /**
   * As in the search, an entity's home is chosen by the long words of its first name, unless that
   * is hot.
   */
  private static void mint(LabeledMention labeled) {
    IDS.computeIfAbsent(
        labeled.entity(),
        entity -> {
          long home =
              Arrays.stream(labeled.mention().name().toLowerCase(Locale.ROOT).split("[ ,.]+"))
                  .filter(word -> !word.matches("[a-z]|mrs?|ms|dr|ltd|limited|inc|llc|gmbh"))
                  .mapToLong(Hashes::of)
                  .sum();
          return EntityIds.allocate(
              Sharding.key(SyntheticCorpus.hasHotName(entity) ? Hashes.of(entity, 1) : home),
              entity,
              TAKEN::add);
        });
  }

  private static long entity(LabeledMention labeled) {
    return IDS.get(labeled.entity());
  }

  /** Copies each table into segments of its own, to weigh it. */
  private void disk(long mentions) {
    long stored =
        manifest.segments().stream()
            .flatMap(List::stream)
            .map(segment -> Map.entry(segment.blob(), segment.bytes()))
            .distinct()
            .mapToLong(Map.Entry::getValue)
            .sum();
    System.out.printf("as it lies: %.1f bytes a mention; compacted:%n", (double) stored / mentions);
    for (Table table : tables()) {
      try (EpochWorkers workers = pool.begin(Manifest.empty(SHARDS, 0), 0)) {
        long rows =
            workers
                .run(
                    (shard, exchange, counters) ->
                        views
                            .get(shard.index())
                            .scan(
                                table,
                                (key, row) -> {
                                  shard.put(table, key, row);
                                  counters.add("rows", 1);
                                  return true;
                                }))
                .get("rows");
        long bytes =
            workers
                .run(new WriteSegmentsStage(1, CompactionLimits.DEFAULT))
                .get(WriteSegmentsStage.DELTA_BYTES);
        System.out.printf(
            "%s: %.2f rows and %.1f bytes a mention%n",
            table.name(), (double) rows / mentions, (double) bytes / mentions);
      }
    }
  }

  private void queries() throws IOException {
    Random random = new Random(1);
    List<LabeledMention> sample = new ArrayList<>();
    for (int i = 0; i < QUERIES; i++) {
      sample.add(corpus.mention(0, random.nextLong(corpus.size(0))));
    }
    search(
        "warm-up",
        sample,
        m -> new SearchRequest(mistyped(m.name(), random), m.type(), Map.of(), 10));
    search("name", sample, m -> new SearchRequest(m.name(), m.type(), Map.of(), 10));
    search(
        "name and similar ones",
        sample,
        m -> new SearchRequest(m.name(), m.type(), Map.of(), 10, true));
    search(
        "name with a typo",
        sample,
        m -> new SearchRequest(mistyped(m.name(), random), m.type(), Map.of(), 10));
    search(
        "name and attributes",
        sample.subList(0, 2000),
        m -> new SearchRequest(m.name(), m.type(), m.attrs(), 10));
    List<LabeledMention> withCity =
        sample.stream()
            .filter(labeled -> labeled.mention().attrs().containsKey("city"))
            .limit(2000)
            .toList();
    search(
        "name and city",
        withCity,
        m -> new SearchRequest(m.name(), m.type(), Map.of("city", m.attrs().get("city")), 10));
    search(
        "hot name and city",
        withCity,
        m ->
            new SearchRequest(
                SyntheticCorpus.HOT_NAME, null, Map.of("city", m.attrs().get("city")), 10));
    search(
        "hot name", sample, m -> new SearchRequest(SyntheticCorpus.HOT_NAME, null, Map.of(), 10));
    search(
        "hot name, absent value",
        sample.subList(0, 100),
        m -> new SearchRequest(SyntheticCorpus.HOT_NAME, null, Map.of("identifier", m.id()), 10));
  }

  private static String mistyped(String name, Random random) {
    int at = random.nextInt(name.length());
    return Character.isLetter(name.charAt(at))
        ? name.substring(0, at) + 'x' + name.substring(at + 1)
        : name;
  }

  private void search(
      String label, List<LabeledMention> sample, Function<Mention, SearchRequest> query)
      throws IOException {
    List<Runnable> asked = new ArrayList<>();
    SnapshotReader reader =
        new SnapshotReader(
            manifest,
            (epoch, shard, request) -> {
              CompletableFuture<byte[]> reply = new CompletableFuture<>();
              asked.add(
                  () -> reply.complete(ShardQueryHandler.answer(views.get(shard), 0, request)));
              return reply;
            });
    double hops = 0, requests = 0, found = 0, missed = 0, shown = 0, scores = 0, sizes = 0;
    long reads = fileReads();
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (LabeledMention labeled : sample) {
      CompletableFuture<List<SnapshotReader.SearchHit>> answer =
          reader.search(query.apply(labeled.mention()));
      for (; !asked.isEmpty(); hops++) {
        List<Runnable> hop = List.copyOf(asked);
        asked.clear();
        requests += hop.size();
        hop.forEach(Runnable::run);
      }
      String wanted = EntityIds.format(entity(labeled));
      boolean has = false;
      for (SnapshotReader.SearchHit hit : answer.join()) {
        has |= hit.entity().id().equals(wanted);
        shown++;
        scores += hit.score();
        sizes += Math.log(hit.entity().size());
      }
      found += has ? 1 : 0;
      missed += !has && answer.join().size() < 10 ? 1 : 0;
    }
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    int n = sample.size();
    System.out.printf(
        "%s: %.0f us, %.1f hops, %.1f requests, %.1f file reads; %.2f hits of score %.2f and size %.2f; entity shown %.2f%%, missed with room %.2f%%%n",
        label,
        nanos / 1e3 / n,
        hops / n,
        requests / n,
        (double) (fileReads() - reads) / n,
        shown / n,
        scores / shown,
        Math.exp(sizes / shown),
        100 * found / n,
        100 * missed / n);
  }

  /** Of this thread, on Linux. */
  private static long fileReads() throws IOException {
    return Long.parseLong(Files.readAllLines(Path.of("/proc/thread-self/io")).get(2).split(" ")[1]);
  }

  private static long cpuNanos() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }
}
