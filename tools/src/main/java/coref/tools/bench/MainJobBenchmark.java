package coref.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import coref.model.mentions.BadInputException;
import coref.server.client.CorefClient;
import coref.server.client.ErrorResponseException;
import coref.server.client.ExportClient;
import coref.server.client.IngestClient;
import coref.server.client.ParallelTasks;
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

/**
 * One run of the overnight catch-up, through the public API alone. A service that holds the base
 * already, or some of its days, goes on from there.
 */
public final class MainJobBenchmark {
  private static final int REQUEST_MENTIONS = 5000;
  private static final long POLL_MILLIS = 25;

  /** How long to wait for the next epoch. */
  private static final Duration PATIENCE = Duration.ofMinutes(30);

  /**
   * What to run.
   *
   * @param recipe its days are how many to time
   * @param part what this client sends of the base and of each day. Several clients keep in step
   *     through the service alone: each begins a day when it sees the one before settled
   * @param pace mentions a second for a paced spell after the days, or 0 for none
   * @param quality whether to compare with resolving from scratch, and to check that ids last
   */
  public record Settings(
      CorpusSpec recipe,
      CorpusPart part,
      int queriesPerSecond,
      int warmUpSeconds,
      int pace,
      int paceSeconds,
      boolean verify,
      boolean quality) {}

  private final ServiceUnderTest service;
  private final Settings plan;
  private final Path scratch;
  private final Consumer<String> log;
  private final CorefClient client;
  private final int parallel;
  private final CheckResults verdict = new CheckResults();
  private final AnswerChecker audit = new AnswerChecker(verdict);
  private final MentionSequence filings;
  private final int firstDay;
  private final int lastTimedDay;
  private final int lastDay;
  private final List<JsonNode> reports = new ArrayList<>();
  private JsonNode snapshot;

  /** Keeps its files in {@code scratch}, and tells {@code log} what it is doing. */
  public MainJobBenchmark(
      ServiceUnderTest service, Settings plan, Path scratch, Consumer<String> log)
      throws IOException, InterruptedException {
    this.service = service;
    this.plan = plan;
    this.scratch = scratch;
    this.log = log;
    client = service.client();
    parallel = Math.max(4, 2 * service.urls().size() / plan.part.count());
    snapshot = client.latest();
    CorpusSpec recipe = plan.recipe;
    MentionSequence unbounded = new MentionSequence(new SyntheticCorpus(recipe));
    firstDay = unbounded.dayOf(figure("mentions")) + 1;
    lastTimedDay = firstDay + recipe.days() - 1;
    lastDay =
        unbounded.dayOf(unbounded.through(lastTimedDay) + (long) plan.pace * plan.paceSeconds);
    filings =
        new MentionSequence(new SyntheticCorpus(recipe.withDays(lastDay, recipe.dayMentions())));
  }

  public BenchResult run() throws IOException, InterruptedException {
    List<Path> files = writeDays();
    CatchUpResult base = load();
    Path earlier = scratch.resolve("earlier.tsv");
    if (plan.quality) {
      client.download("/v1/snapshots/" + figure("epoch") + "/assignments", earlier);
    }
    List<CatchUpResult> days = new ArrayList<>();
    Map<String, Percentiles> queries;
    BenchResult.FreshnessResult paced;
    QueryMix questions = new QueryMix(filings.corpus(), client);
    try (QueryLoadGenerator analysts =
        new QueryLoadGenerator(service, questions, audit, plan.queriesPerSecond)) {
      warmUp(analysts);
      analysts.start();
      for (Path file : files) {
        days.add(timeDay(firstDay + days.size(), file));
      }
      queries = analysts.stop();
      paced = plan.pace == 0 ? null : pace(analysts);
    }
    audit.conclude(client, figure("mentions"), scratch.resolve("slice.tsv"));
    List<QualityCheck.SliceScores> quality = plan.verify || plan.quality ? verify(earlier) : null;
    return new BenchResult(
        plan.recipe,
        service.cores(),
        base,
        days,
        days.isEmpty() ? null : CatchUpResult.sum("all days", days),
        queries,
        days.isEmpty() ? null : EpochBreakdown.of(reports),
        paced,
        quality,
        plan.part.index() == 0 ? measureSearchLoss() : null,
        verdict.passed(),
        verdict.failures());
  }

  /** Brings the service to the eve of the first day. Null if it was there already. */
  private CatchUpResult load() throws IOException, InterruptedException {
    long held = figure("mentions");
    long wanted = filings.through(firstDay - 1);
    // Other clients may have begun the base, and then any of its mentions may be missing.
    if (held >= (plan.part.count() == 1 ? 1 : filings.through(0))) {
      requireSameCorpus(held >= filings.through(0) ? filings.through(0) - 1 : 0);
    }
    if (held == wanted) {
      awaitSettled(wanted);
      return null;
    }
    // Requests overtake each other, so a day that was broken off is sent again from its start.
    long from = firstDay == 1 ? 0 : filings.through(firstDay - 2);
    log.accept("loading %,d mentions".formatted(wanted - from));
    long size = wanted - from;
    return time(
        "base",
        wanted - held,
        wanted,
        () -> generateAndSend(from + plan.part.from(size), from + plan.part.to(size)));
  }

  private void requireSameCorpus(long number) throws IOException, InterruptedException {
    BenchQuery question = QueryMix.lookUp(filings.get(number));
    String name =
        client.find(question.path()).map(found -> found.at("/mention/name").asText()).orElse("");
    if (!name.equals(question.about().name())) {
      throw new BadInputException(
          "The service holds mentions of another corpus; use an empty one, or the --mentions, --seed and --profile that filled it.");
    }
  }

  private void generateAndSend(long from, long to) throws IOException, InterruptedException {
    try (ParallelTasks requests = new ParallelTasks(parallel)) {
      for (long next = from; next < to; next += REQUEST_MENTIONS) {
        long first = next;
        requests.start(
            () -> client.ingest(filings.ndjson(first, Math.min(to, first + REQUEST_MENTIONS))));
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
        long start = filings.through(day - 1);
        long end = start + plan.part.to(plan.recipe.dayMentions());
        for (long from = start + plan.part.from(plan.recipe.dayMentions());
            from < end;
            from += REQUEST_MENTIONS) {
          out.write(filings.ndjson(from, Math.min(end, from + REQUEST_MENTIONS)));
        }
      }
      files.add(file);
    }
    return files;
  }

  private void warmUp(QueryLoadGenerator analysts) throws InterruptedException {
    if (plan.queriesPerSecond > 0 || plan.part.count() > 1) {
      analysts.start();
      Thread.sleep(1000L * plan.warmUpSeconds);
      Percentiles latencies = analysts.stop().get("all");
      log.accept(
          "warming up, with no ingest: "
              + (latencies == null ? "no queries" : BenchResultPrinter.inShort(latencies)));
    }
  }

  private CatchUpResult timeDay(int day, Path file) throws IOException, InterruptedException {
    long before = figure("epoch");
    CatchUpResult catchUp =
        time(
            "day " + day,
            plan.recipe.dayMentions(),
            filings.through(day),
            () -> new IngestClient(client, parallel).send(List.of(file)));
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
      if (System.nanoTime() - since > PATIENCE.toNanos()) {
        throw new IOException(
            "no epoch has followed %d in %d minutes; it has %,d of %,d mentions. See `coref status`."
                .formatted(figure("epoch"), PATIENCE.toMinutes(), figure("mentions"), mentions));
      }
      Thread.sleep(POLL_MILLIS);
      long epoch = figure("epoch");
      snapshot = client.latest();
      since = figure("epoch") == epoch ? since : System.nanoTime();
    }
    // Another client may have been quicker to see that, and have begun the next day.
    if (figure("mentions") > (plan.part.count() == 1 ? mentions : filings.through(lastDay))) {
      verdict.fail(
          "epoch %d has %,d mentions, but %,d were sent"
              .formatted(figure("epoch"), figure("mentions"), mentions));
    }
  }

  /** Afterwards the rest of the day is sent at once, so that the checks see whole days. */
  private BenchResult.FreshnessResult pace(QueryLoadGenerator analysts)
      throws IOException, InterruptedException {
    log.accept("sending %,d mentions a second for %d s".formatted(plan.pace, plan.paceSeconds));
    long first = filings.through(lastTimedDay);
    analysts.start();
    Percentiles freshness =
        new FreshnessBenchmark(client, filings, PATIENCE).run(first, plan.pace, plan.paceSeconds);
    BenchResult.FreshnessResult paced =
        new BenchResult.FreshnessResult(plan.pace, freshness, analysts.stop());
    generateAndSend(first + (long) plan.pace * plan.paceSeconds, filings.through(lastDay));
    awaitSettled(filings.through(lastDay));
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
      verdict.check(
          claim.score() == figure("score"),
          "epoch %d holds each of %,d mentions once, and its score recomputes to %d"
              .formatted(claim.epoch(), claim.mentions(), claim.score()));
      QualityCheck quality =
          new QualityCheck(filings, Math.min(firstDay, lastDay), lastDay, export, verdict);
      if (plan.quality) {
        log.accept("resolving from scratch");
        quality.checkIds(earlier);
      }
      return quality.score(plan.quality);
    } catch (InvalidExportException | BadInputException e) {
      verdict.fail("the export is wrong: " + e.getMessage());
      return null;
    }
  }

  private SearchLoss measureSearchLoss() throws IOException, InterruptedException {
    log.accept("measuring the recall that the search lost");
    return ServiceSearchLoss.measure(
        client, TruthSample.of(filings.corpus(), figure("mentions"), ServiceSearchLoss.SAMPLE));
  }

  private long figure(String name) {
    return snapshot.required(name).asLong();
  }
}
