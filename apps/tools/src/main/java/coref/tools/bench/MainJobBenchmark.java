package coref.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import coref.client.BaseClient;
import coref.client.CorefClient;
import coref.client.ErrorResponseException;
import coref.client.IngestClient;
import coref.client.ParallelTasks;
import coref.client.backup.ExportClient;
import coref.common.BadInputException;
import coref.inference.batch.LocalFile;
import coref.inference.context.CounterNames;
import coref.store.export.ExportVerifier;
import coref.store.export.InvalidExportException;
import coref.store.export.SnapshotClaim;
import coref.tools.bench.BenchResult.CatchUpResult;
import coref.tools.corpus.CorpusPart;
import coref.tools.corpus.SyntheticCorpus;
import coref.tools.corpus.spec.CorpusSpec;
import coref.tools.evaluation.SearchLoss;
import coref.tools.evaluation.TruthSample;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * One run of the overnight catch-up, through the public API alone. A service that holds the base
 * already, or some of its days, goes on from there.
 */
public final class MainJobBenchmark {
  private static final int REQUEST_MENTIONS = 5000;

  /** Beyond so many, further requests in flight would only queue at the voters. */
  private static final int MANY_CLIENTS = 300;

  /** Each client asks other questions, and begins at another place in the mix of a hundred. */
  private static final long QUERIES_PER_PART = 100_000_037;

  /** How long to wait for the next epoch. */
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  /**
   * What to run.
   *
   * @param corpusSpec its days are how many to time
   * @param part what this client sends of the base and of each day. Several clients keep in step
   *     through the service alone: each begins a day when it sees the one before settled
   * @param pace mentions a second for a paced spell after the days, or 0 for none
   * @param quality whether to compare with resolving from scratch, and to check that ids last
   * @param analystsToken for the mix of that name; null to create a personal one
   * @param queryCosts whether to measure each kind of question by itself, after the days
   */
  public record Settings(
      CorpusSpec corpusSpec,
      CorpusPart part,
      int queriesPerSecond,
      int warmUpSeconds,
      int pace,
      int paceSeconds,
      boolean verify,
      boolean quality,
      QueryMix.Name mix,
      String analystsToken,
      boolean queryCosts) {
    public Settings(
        CorpusSpec corpusSpec,
        CorpusPart part,
        int queriesPerSecond,
        int warmUpSeconds,
        int pace,
        int paceSeconds,
        boolean verify,
        boolean quality) {
      this(
          corpusSpec,
          part,
          queriesPerSecond,
          warmUpSeconds,
          pace,
          paceSeconds,
          verify,
          quality,
          QueryMix.Name.BASIC,
          null,
          false);
    }
  }

  private final ServiceUnderTest service;
  private final Settings settings;
  private final Path scratch;
  private final Consumer<String> log;
  private final CorefClient client;
  private final int parallel;
  private final CheckResults results = new CheckResults();
  private final AnswerChecker checker = new AnswerChecker(results);
  private final MentionSequence mentionSequence;
  private final int firstDay;
  private final int lastTimedDay;
  private final int lastDay;
  private final List<JsonNode> reports = new ArrayList<>();
  private JsonNode snapshot;
  private long generatingNanos;

  /** Null unless the base was sent as one. */
  private BenchResult.BasePreparation preparation;

  /** Keeps its files in {@code scratch}, and tells {@code log} what it is doing. */
  public MainJobBenchmark(
      ServiceUnderTest service, Settings settings, Path scratch, Consumer<String> log)
      throws IOException, InterruptedException {
    this.service = service;
    this.settings = settings;
    this.scratch = scratch;
    this.log = log;
    client = service.shareOf(settings.part).client();
    parallel =
        Math.max(
            settings.part.count() > MANY_CLIENTS ? 2 : 4,
            2 * service.urls().size() / settings.part.count());
    snapshot = client.latest();
    CorpusSpec corpusSpec = settings.corpusSpec;
    MentionSequence unbounded = new MentionSequence(new SyntheticCorpus(corpusSpec));
    firstDay = unbounded.dayOf(figure("mentions")) + 1;
    lastTimedDay = firstDay + corpusSpec.days() - 1;
    lastDay =
        unbounded.dayOf(
            unbounded.through(lastTimedDay) + (long) settings.pace * settings.paceSeconds);
    mentionSequence =
        new MentionSequence(
            new SyntheticCorpus(corpusSpec.withDays(lastDay, corpusSpec.dayMentions())));
  }

  public BenchResult run() throws IOException, InterruptedException {
    List<Path> files = writeDays();
    CatchUpResult base = load();
    Path earlier = scratch.resolve("earlier.tsv");
    if (settings.quality) {
      client.download("/v1/snapshots/" + figure("epoch") + "/assignments", earlier);
    }
    List<CatchUpResult> days = new ArrayList<>();
    Map<String, Percentiles> queries;
    EpochBreakdown queued;
    BenchResult.FreshnessResult paced;
    QueryMix queryMix = new QueryMix(mentionSequence.corpus(), client, settings.mix);
    ServiceUnderTest asked =
        settings.mix == QueryMix.Name.BASIC ? service : service.forAnalysts(settings.analystsToken);
    List<QueryCosts.Cost> costs;
    try (QueryLoadGenerator queryLoad =
        new QueryLoadGenerator(
            asked.shareOf(settings.part), queryMix, checker, settings.queriesPerSecond)) {
      queryLoad.skip(settings.part.index() * QUERIES_PER_PART);
      warmUp(queryLoad);
      // The end of a load has brought the clients together already.
      if (base == null && (!files.isEmpty() || settings.pace > 0)) {
        new StartBarrier(client, settings.part, log).await(mentionSequence.through(firstDay - 1));
      }
      queryLoad.start();
      for (Path file : files) {
        days.add(timeDay(firstDay + days.size(), file));
      }
      queries = queryLoad.stop();
      queued = days.isEmpty() ? null : awaitQueuedExpansions();
      paced = settings.pace == 0 ? null : measureFreshness(queryLoad);
      costs = settings.queryCosts ? new QueryCosts(service, queryLoad).measure(queryMix) : null;
    }
    checker.checkAgainstAssignments(
        client, figure("mentions"), settings.part, scratch.resolve("slice.tsv"));
    List<QualityCheck.SliceScores> quality =
        settings.verify || settings.quality ? verify(earlier) : null;
    return new BenchResult(
        settings.corpusSpec,
        service.cores(),
        base,
        preparation,
        days,
        days.isEmpty() ? null : CatchUpResult.sum("all days", days),
        queued,
        queries,
        costs,
        days.isEmpty() ? null : EpochBreakdown.of(reports),
        paced,
        quality,
        settings.part.index() == 0 ? measureSearchLoss() : null,
        results.passed(),
        results.failures());
  }

  /** Brings the service to the eve of the first day. Null if it was there already. */
  private CatchUpResult load() throws IOException, InterruptedException {
    long held = figure("mentions");
    long wanted = mentionSequence.through(firstDay - 1);
    // Other clients may have begun the base, and then any of its mentions may be missing.
    if (held >= (settings.part.count() == 1 ? 1 : mentionSequence.through(0))) {
      requireSameCorpus(held >= mentionSequence.through(0) ? mentionSequence.through(0) - 1 : 0);
    }
    if (held == wanted) {
      awaitSettled(wanted);
      return null;
    }
    // Requests overtake each other, so a day that was broken off is sent again from its start.
    long from = firstDay == 1 ? 0 : mentionSequence.through(firstDay - 2);
    log.accept("loading %,d mentions".formatted(wanted - from));
    long size = wanted - from;
    long first = from + settings.part.from(size);
    long end = from + settings.part.to(size);
    boolean asBase = from == 0 && BaseClient.isAdvisable(client);
    return time(
        "base",
        wanted - held,
        wanted,
        asBase ? () -> sendAsBase(first, end) : () -> generateAndSend(first, end));
  }

  /** The mentions are made as they are read, so only their sort needs the disk. */
  private void sendAsBase(long from, long to) throws IOException, InterruptedException {

    ServiceUnderTest share = service.shareOf(settings.part);
    CorefClient sender = share.client();
    if (settings.part.count() == service.urls().size()) {
      // Each client is likely to run on its first node, so its lines need not cross the network.
      sender.setNearest(share.urls().get(0));
    }
    IngestClient ingest = new IngestClient(sender, parallel, settings.part.count());
    try (BaseClient base =
        new BaseClient(client, ingest, settings.part.index(), settings.part.count(), log)) {
      long start = System.nanoTime();
      base.read(
          List.of(new LocalFile("base", "base", false, 0)),
          (file, lines) -> generate(from, to, lines));
      long reading = System.nanoTime() - start - generatingNanos;
      preparation = new BenchResult.BasePreparation(generatingNanos / 1e9, reading / 1e9);
      log.accept(BenchResultPrinter.describe(preparation));
      base.send();
      log.accept("all mentions are acknowledged");
    }
  }

  /** Makes the lines on all cores, a request's worth on each at a time. */
  private void generate(long from, long to, IngestClient.LineConsumer lines)
      throws IOException, InterruptedException {
    for (long next = from; next < to; ) {
      long start = System.nanoTime();
      List<List<byte[]>> made =
          LongStream.iterate(next, first -> first < to, first -> first + REQUEST_MENTIONS)
              .limit(Runtime.getRuntime().availableProcessors())
              .boxed()
              .toList()
              .parallelStream()
              .map(first -> mentionSequence.lines(first, Math.min(to, first + REQUEST_MENTIONS)))
              .toList();
      generatingNanos += System.nanoTime() - start;
      for (byte[] line : Iterables.concat(made)) {
        lines.accept(line, ++next);
      }
    }
  }

  private void requireSameCorpus(long number) throws IOException, InterruptedException {
    BenchQuery query = QueryMix.lookUp(mentionSequence.get(number));
    String name =
        client
            .find(query.path(), "mention")
            .map(found -> found.at("/mention/name").asText())
            .orElse("");
    if (!name.equals(query.about().name())) {
      throw new BadInputException(
          "The service holds mentions of another corpus; use an empty one, or the --mentions, --seed and --profile that filled it.");
    }
  }

  private void generateAndSend(long from, long to) throws IOException, InterruptedException {
    try (ParallelTasks requests = new ParallelTasks(parallel)) {
      for (long next = from; next < to; next += REQUEST_MENTIONS) {
        long first = next;
        requests.start(
            () ->
                client.ingest(
                    mentionSequence.ndjson(first, Math.min(to, first + REQUEST_MENTIONS))));
        if (next > from && (next - from) % 1_000_000 == 0) {
          log.accept("%,d mentions sent".formatted(next - from));
        }
      }
      requests.awaitAll();
    }
  }

  /** Written beforehand, so that making up mentions is not on the clock. */
  private List<Path> writeDays() throws IOException {
    List<Path> files = new ArrayList<>();
    for (int day = firstDay; day <= lastTimedDay; day++) {
      Path file = scratch.resolve("day" + day + ".ndjson");
      try (OutputStream out = Files.newOutputStream(file)) {
        long start = mentionSequence.through(day - 1);
        long end = start + settings.part.to(settings.corpusSpec.dayMentions());
        for (long from = start + settings.part.from(settings.corpusSpec.dayMentions());
            from < end;
            from += REQUEST_MENTIONS) {
          out.write(mentionSequence.ndjson(from, Math.min(end, from + REQUEST_MENTIONS)));
        }
      }
      files.add(file);
    }
    return files;
  }

  private void warmUp(QueryLoadGenerator queryLoad) throws InterruptedException {
    if (settings.queriesPerSecond > 0 || settings.part.count() > 1) {
      queryLoad.start();
      Thread.sleep(1000L * settings.warmUpSeconds);
      Percentiles latencies = queryLoad.stop().get("all");
      log.accept(
          "warming up, with no ingest: "
              + (latencies == null ? "no queries" : BenchResultPrinter.summary(latencies)));
    }
  }

  private CatchUpResult timeDay(int day, Path file) throws IOException, InterruptedException {
    long before = figure("epoch");
    CatchUpResult catchUp =
        time(
            "day " + day,
            settings.corpusSpec.dayMentions(),
            mentionSequence.through(day),
            () -> new IngestClient(client, parallel, settings.part.count()).send(List.of(file)));
    for (long epoch = before + 1; epoch <= figure("epoch"); epoch++) {
      try {
        reports.add(client.get("/v1/snapshots/" + epoch).required("report"));
      } catch (ErrorResponseException e) {
        log.accept("epoch " + epoch + " is left out of the breakdown: " + e.getMessage());
      }
    }
    return catchUp;
  }

  /** The checks are still made on the snapshot that stopped the clock. */
  private EpochBreakdown awaitQueuedExpansions() throws IOException, InterruptedException {
    List<JsonNode> expansions = new ArrayList<>();
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    JsonNode last = snapshot;
    while (last.path("queued_expansions").asLong() > 0 || !last.required("settled").asBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        throw new IOException("the queued expansions have not run. See `coref status`.");
      }
      long next = last.required("epoch").asLong() + 1;
      if (client.latestAfter(next - 1).required("epoch").asLong() < next) {
        continue;
      }
      JsonNode earlier = last;
      last = client.get("/v1/snapshots/" + next);
      if (last.required("mentions").asLong() != figure("mentions")) {
        break; // Another client has gone on.
      }
      if (!earlier.required("settled").asBoolean()
          || last.required("report").required("totals").has(CounterNames.QUEUES_TAKEN)) {
        expansions.add(last.required("report"));
      }
    }
    return EpochBreakdown.of(expansions);
  }

  private CatchUpResult time(String name, long mentions, long total, ParallelTasks.Task ingest)
      throws IOException, InterruptedException {
    long epoch = figure("epoch");
    Duration cpuBefore = service.cpu().get();
    long beganAt = System.currentTimeMillis();
    long start = System.nanoTime();
    log.accept(name + " begins");
    ingest.run();
    double ingestSeconds = (System.nanoTime() - start) / 1e9;
    awaitSettled(total);
    double seconds = (System.nanoTime() - start) / 1e9;
    double cpuSeconds = service.cpu().get().minus(cpuBefore).toMillis() / 1e3;
    double coreSeconds = Math.max(cpuSeconds, seconds * service.cores());
    log.accept("%s: %,d mentions in %.1f s".formatted(name, mentions, seconds));
    return new CatchUpResult(
        name,
        beganAt,
        mentions,
        seconds,
        ingestSeconds,
        figure("epoch") - epoch,
        coreSeconds,
        cpuSeconds,
        mentions / coreSeconds);
  }

  /** Counting is enough: the corpus repeats no id, and nobody else writes. */
  private void awaitSettled(long mentions) throws IOException, InterruptedException {
    long since = System.nanoTime();
    while (figure("mentions") < mentions
        || (!snapshot.required("settled").asBoolean() && figure("mentions") == mentions)) {
      if (System.nanoTime() - since > TIMEOUT.toNanos()) {
        throw new IOException(
            "no epoch has followed %d in %d minutes; it has %,d of %,d mentions. See `coref status`."
                .formatted(figure("epoch"), TIMEOUT.toMinutes(), figure("mentions"), mentions));
      }
      long epoch = figure("epoch");
      snapshot = client.latestAfter(epoch);
      since = figure("epoch") == epoch ? since : System.nanoTime();
    }
    // Another client may have been quicker to see that, and have begun the next day.
    if (figure("mentions")
        > (settings.part.count() == 1 ? mentions : mentionSequence.through(lastDay))) {
      results.fail(
          "epoch %d has %,d mentions, but %,d were sent"
              .formatted(figure("epoch"), figure("mentions"), mentions));
    }
  }

  /** Afterwards the rest of the day is sent at once, so that the checks see whole days. */
  private BenchResult.FreshnessResult measureFreshness(QueryLoadGenerator queryLoad)
      throws IOException, InterruptedException {
    log.accept(
        "sending %,d mentions a second for %d s".formatted(settings.pace, settings.paceSeconds));
    long first = mentionSequence.through(lastTimedDay);
    queryLoad.start();
    Percentiles freshness =
        new FreshnessBenchmark(client, mentionSequence, TIMEOUT)
            .run(first, settings.pace, settings.paceSeconds, settings.part);
    log.accept("from acknowledged to found: " + BenchResultPrinter.summary(freshness));
    long end = first + (long) settings.pace * settings.paceSeconds;
    // The rest must not hold up what other clients are still timing.
    awaitSettled(end);
    BenchResult.FreshnessResult paced =
        new BenchResult.FreshnessResult(settings.pace, freshness, queryLoad.stop());
    long rest = mentionSequence.through(lastDay) - end;
    generateAndSend(end + settings.part.from(rest), end + settings.part.to(rest));
    awaitSettled(mentionSequence.through(lastDay));
    return paced;
  }

  private List<QualityCheck.SliceScores> verify(Path earlier)
      throws IOException, InterruptedException {
    log.accept("exporting and verifying epoch " + figure("epoch"));
    Path export = scratch.resolve("export");
    new ExportClient(client, export).write(Long.toString(figure("epoch")), 0, 1);
    Runtime jvm = Runtime.getRuntime();
    try {
      SnapshotClaim claim =
          new ExportVerifier(scratch, jvm.availableProcessors(), jvm.maxMemory() / 2)
              .verify(List.of(export));
      results.check(
          claim.score() == figure("score"),
          "epoch %d holds each of %,d mentions once, and its score recomputes to %d"
              .formatted(claim.epoch(), claim.mentions(), claim.score()));
      QualityCheck quality =
          new QualityCheck(mentionSequence, Math.min(firstDay, lastDay), lastDay, export, results);
      if (settings.quality) {
        log.accept("resolving from scratch");
        quality.checkIds(earlier);
      }
      return quality.score(settings.quality);
    } catch (InvalidExportException | BadInputException e) {
      results.fail("the export is wrong: " + e.getMessage());
      return null;
    }
  }

  private SearchLoss measureSearchLoss() throws IOException, InterruptedException {
    log.accept("measuring the recall that the search lost");
    return ServiceSearchLoss.measure(
        client,
        TruthSample.of(mentionSequence.corpus(), figure("mentions"), ServiceSearchLoss.SAMPLE));
  }

  private long figure(String name) {
    return snapshot.required(name).asLong();
  }
}
