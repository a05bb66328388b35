package coref.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import coref.model.mentions.BadInputException;
import coref.server.client.CorefClient;
import coref.server.client.Exporter;
import coref.server.client.Feed;
import coref.server.client.Parallel;
import coref.server.client.RefusedException;
import coref.store.export.Claim;
import coref.store.export.InvalidExportException;
import coref.store.export.Verifier;
import coref.tools.bench.Result.CatchUp;
import coref.tools.corpus.Corpus;
import coref.tools.corpus.CorpusPart;
import coref.tools.corpus.spec.Recipe;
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
public final class MainJob {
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
  public record Plan(
      Recipe recipe,
      CorpusPart part,
      int queriesPerSecond,
      int warmUpSeconds,
      int pace,
      int paceSeconds,
      boolean verify,
      boolean quality) {}

  private final Service service;
  private final Plan plan;
  private final Path scratch;
  private final Consumer<String> log;
  private final CorefClient client;
  private final int parallel;
  private final RunVerdict verdict = new RunVerdict();
  private final Audit audit = new Audit(verdict);
  private final Filings filings;
  private final int firstDay;
  private final int lastTimedDay;
  private final int lastDay;
  private final List<JsonNode> reports = new ArrayList<>();
  private JsonNode snapshot;

  /** Keeps its files in {@code scratch}, and tells {@code log} what it is doing. */
  public MainJob(Service service, Plan plan, Path scratch, Consumer<String> log)
      throws IOException, InterruptedException {
    this.service = service;
    this.plan = plan;
    this.scratch = scratch;
    this.log = log;
    client = service.client();
    parallel = Math.max(4, 2 * service.urls().size() / plan.part.count());
    snapshot = client.latest();
    Recipe recipe = plan.recipe;
    Filings unbounded = new Filings(new Corpus(recipe));
    firstDay = unbounded.dayOf(figure("mentions")) + 1;
    lastTimedDay = firstDay + recipe.days() - 1;
    lastDay =
        unbounded.dayOf(unbounded.through(lastTimedDay) + (long) plan.pace * plan.paceSeconds);
    filings = new Filings(new Corpus(recipe.withDays(lastDay, recipe.dayMentions())));
  }

  public Result run() throws IOException, InterruptedException {
    List<Path> files = writeDays();
    CatchUp base = load();
    Path earlier = scratch.resolve("earlier.tsv");
    if (plan.quality) {
      client.download("/v1/snapshots/" + figure("epoch") + "/assignments", earlier);
    }
    List<CatchUp> days = new ArrayList<>();
    Map<String, Percentiles> queries;
    Result.Paced paced;
    Questions questions = new Questions(filings.corpus(), client);
    try (Analysts analysts = new Analysts(service, questions, audit, plan.queriesPerSecond)) {
      warmUp(analysts);
      analysts.start();
      for (Path file : files) {
        days.add(timeDay(firstDay + days.size(), file));
      }
      queries = analysts.stop();
      paced = plan.pace == 0 ? null : pace(analysts);
    }
    audit.conclude(client, figure("mentions"), scratch.resolve("slice.tsv"));
    List<Quality.Row> quality = plan.verify || plan.quality ? verify(earlier) : null;
    return new Result(
        plan.recipe,
        service.cores(),
        base,
        days,
        days.isEmpty() ? null : CatchUp.sum("all days", days),
        queries,
        days.isEmpty() ? null : Breakdown.of(reports),
        paced,
        quality,
        plan.part.index() == 0 ? measureSearchLoss() : null,
        verdict.passed(),
        verdict.failures());
  }

  /** Brings the service to the eve of the first day. Null if it was there already. */
  private CatchUp load() throws IOException, InterruptedException {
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
    Question question = Questions.lookUp(filings.get(number));
    String name =
        client.find(question.path()).map(found -> found.at("/mention/name").asText()).orElse("");
    if (!name.equals(question.about().name())) {
      throw new BadInputException(
          "The service holds mentions of another corpus; use an empty one, or the --mentions, --seed and --profile that filled it.");
    }
  }

  private void generateAndSend(long from, long to) throws IOException, InterruptedException {
    try (Parallel requests = new Parallel(parallel)) {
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

  private void warmUp(Analysts analysts) throws InterruptedException {
    if (plan.queriesPerSecond > 0 || plan.part.count() > 1) {
      analysts.start();
      Thread.sleep(1000L * plan.warmUpSeconds);
      Percentiles latencies = analysts.stop().get("all");
      log.accept(
          "warming up, with no ingest: "
              + (latencies == null ? "no queries" : ResultText.inShort(latencies)));
    }
  }

  private CatchUp timeDay(int day, Path file) throws IOException, InterruptedException {
    long before = figure("epoch");
    CatchUp catchUp =
        time(
            "day " + day,
            plan.recipe.dayMentions(),
            filings.through(day),
            () -> new Feed(client, parallel).send(List.of(file)));
    for (long epoch = before + 1; epoch <= figure("epoch"); epoch++) {
      try {
        reports.add(client.get("/v1/snapshots/" + epoch).required("report"));
      } catch (RefusedException e) {
        log.accept("epoch " + epoch + " is left out of the breakdown: " + e.getMessage());
      }
    }
    return catchUp;
  }

  private CatchUp time(String name, long mentions, long total, Parallel.Task ingest)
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
    return new CatchUp(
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
  private Result.Paced pace(Analysts analysts) throws IOException, InterruptedException {
    log.accept("sending %,d mentions a second for %d s".formatted(plan.pace, plan.paceSeconds));
    long first = filings.through(lastTimedDay);
    analysts.start();
    Percentiles freshness =
        new Pacer(client, filings, PATIENCE).run(first, plan.pace, plan.paceSeconds);
    Result.Paced paced = new Result.Paced(plan.pace, freshness, analysts.stop());
    generateAndSend(first + (long) plan.pace * plan.paceSeconds, filings.through(lastDay));
    awaitSettled(filings.through(lastDay));
    return paced;
  }

  private List<Quality.Row> verify(Path earlier) throws IOException, InterruptedException {
    log.accept("exporting and verifying epoch " + figure("epoch"));
    Path export = scratch.resolve("export");
    new Exporter(client, export).write(Long.toString(figure("epoch")), 0, 1);
    Runtime jvm = Runtime.getRuntime();
    try {
      Claim claim =
          new Verifier(scratch, jvm.availableProcessors(), jvm.maxMemory() / 2)
              .verify(List.of(export));
      verdict.check(
          claim.score() == figure("score"),
          "epoch %d holds each of %,d mentions once, and its score recomputes to %d"
              .formatted(claim.epoch(), claim.mentions(), claim.score()));
      Quality quality = new Quality(filings, Math.min(firstDay, lastDay), lastDay, export, verdict);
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
    return ServiceLoss.measure(
        client, TruthSample.of(filings.corpus(), figure("mentions"), ServiceLoss.SAMPLE));
  }

  private long figure(String name) {
    return snapshot.required(name).asLong();
  }
}
