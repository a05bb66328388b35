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
   * @param searchLoss whether to measure the recall that the search lost
   * @param standInSince null, unless this client takes the place of one that was lost: then how
   *     many mentions the service held when that one began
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
      boolean queryCosts,
      boolean searchLoss,
      Long standInSince) {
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
          false,
          part.index() == 0,
          null);
    }

    boolean standsIn() {
      return standInSince != null;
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
  private final List<CatchUpResult> days = new ArrayList<>();
  private JsonNode snapshot;
  private long generatingNanos;

  // The parts of the result. Each is null until it has been measured.
  private CatchUpResult base;
  private BenchResult.BasePreparation preparation;
  private Map<String, Percentiles> queries;
  private BenchResult.FreshnessResult paced;
  private List<QueryCosts.Cost> costs;
  private List<QualityCheck.SliceScores> quality;
  private SearchLoss searchLoss;

  /** Is told what has been measured so far, after each step of a run. */
  public interface Progress {
    void measured(BenchResult soFar) throws IOException;
  }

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
    long heldAtStart = settings.standsIn() ? settings.standInSince : figure("mentions");
    lastTimedDay = unbounded.dayOf(heldAtStart) + corpusSpec.days();
    firstDay = Math.min(unbounded.dayOf(figure("mentions")), lastTimedDay) + 1;
    lastDay =
        unbounded.dayOf(
            unbounded.through(lastTimedDay) + (long) settings.pace * settings.paceSeconds);
    mentionSequence =
        new MentionSequence(
            new SyntheticCorpus(corpusSpec.withDays(lastDay, corpusSpec.dayMentions())));
  }

  public BenchResult run() throws IOException, InterruptedException {
    return run(soFar -> {});
  }

  public BenchResult run(Progress progress) throws IOException, InterruptedException {
    List<Path> files = writeDays();
    base = load();
    progress.measured(result());
    Path earlier = scratch.resolve("earlier.tsv");
    if (settings.quality) {
      client.download("/v1/snapshots/" + figure("epoch") + "/assignments", earlier);
    }
    QueryMix queryMix = new QueryMix(mentionSequence.corpus(), client, settings.mix);
    ServiceUnderTest asked =
        settings.mix == QueryMix.Name.BASIC ? service : service.forAnalysts(settings.analystsToken);
    try (QueryLoadGenerator queryLoad =
        new QueryLoadGenerator(
            asked.shareOf(settings.part), queryMix, checker, settings.queriesPerSecond)) {
      queryLoad.skip(settings.part.index() * QUERIES_PER_PART);
      if (!files.isEmpty() || settings.pace > 0 || settings.part.count() == 1) {
        meetOtherClients(queryLoad);
      }
      queryLoad.start();
      for (Path file : files) {
        days.add(timeDay(firstDay + days.size(), file));
        progress.measured(result());
      }
      queries = queryLoad.stop();
      progress.measured(result());
      if (settings.pace > 0) {
        paced = measureFreshness(queryLoad);
        progress.measured(result());
        finishPacedDay();
      }
      costs = settings.queryCosts ? new QueryCosts(service, queryLoad).measure(queryMix) : null;
    }
    checker.checkAgainstAssignments(
        client, figure("mentions"), settings.part, scratch.resolve("slice.tsv"));
    quality = settings.verify || settings.quality ? verify(earlier) : null;
    progress.measured(result());
    searchLoss = settings.searchLoss ? measureSearchLoss() : null;
    progress.measured(result());
    return result();
  }

  private BenchResult result() {
    return new BenchResult(
        settings.corpusSpec,
        service.cores(),
        base,
        preparation,
        List.copyOf(days),
        days.isEmpty() ? null : CatchUpResult.sum("all days", days),
        queries,
        costs,
        days.isEmpty() ? null : EpochBreakdown.of(reports),
        paced,
        quality,
        searchLoss,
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
    if (held >= wanted) {
      awaitSettled(wanted);
      return null;
    }
    // Requests overtake each other, so a day that was broken off is sent again from its start.
    long from = firstDay == 1 ? 0 : mentionSequence.through(firstDay - 2);
    log.accept("loading %,d mentions".formatted(wanted - from));
    long size = wanted - from;
    long first = from + settings.part.from(size);
    long end = from + settings.part.to(size);
    // The others are far ahead of a stand-in, so sorting its part would only delay it.
    boolean asBase = from == 0 && !settings.standsIn() && BaseClient.isAdvisable(client);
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
      for (long next = from; next < to && !hasAllOfDay(next); next += REQUEST_MENTIONS) {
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

  /** The client whose place this one takes may have sent the day of that mention before its end. */
  private boolean hasAllOfDay(long mention) throws IOException, InterruptedException {
    return settings.standsIn()
        && client.latest().required("mentions").asLong()
            >= mentionSequence.through(mentionSequence.dayOf(mention + 1));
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

  /** A stand-in that finds the others among their days has no time to lose. */
  private void meetOtherClients(QueryLoadGenerator queryLoad)
      throws IOException, InterruptedException {
    boolean loadedBase = base != null && firstDay == 1;
    if (loadedBase || !settings.standsIn()) {
      warmUp(queryLoad);
    }
    // The end of a load has brought the clients together already.
    long held = mentionSequence.through(firstDay - 1);
    if (base == null && (!settings.standsIn() || settings.standInSince == held)) {
      new StartBarrier(client, settings.part, log).await(held);
    }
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

  private BenchResult.FreshnessResult measureFreshness(QueryLoadGenerator queryLoad)
      throws IOException, InterruptedException {
    log.accept(
        "sending %,d mentions a second for %d s".formatted(settings.pace, settings.paceSeconds));
    long first = mentionSequence.through(lastTimedDay);
    queryLoad.start();
    boolean late = settings.standsIn() && figure("mentions") > first;
    Percentiles freshness =
        new FreshnessBenchmark(client, mentionSequence, TIMEOUT)
            .run(first, settings.pace, settings.paceSeconds, settings.part, late);
    log.accept("from acknowledged to found: " + BenchResultPrinter.summary(freshness));
    // The rest of the day must not hold up what other clients are still timing.
    awaitSettled(endOfFeed());
    return new BenchResult.FreshnessResult(settings.pace, freshness, queryLoad.stop());
  }

  private long endOfFeed() {
    return mentionSequence.through(lastTimedDay) + (long) settings.pace * settings.paceSeconds;
  }

  /** Sends the rest of that day at once, so that the checks see whole days. */
  private void finishPacedDay() throws IOException, InterruptedException {
    long end = endOfFeed();
    long rest = mentionSequence.through(lastDay) - end;
    generateAndSend(end + settings.part.from(rest), end + settings.part.to(rest));
    awaitSettled(mentionSequence.through(lastDay));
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
