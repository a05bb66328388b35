package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.dataflow.KeyRange;
import coref.inference.context.InferenceSettings;
import coref.inference.pass.PassSpec;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import coref.model.mentions.Mention;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PassScope;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Cuts that are taken in many passes. */
final class PassPlanTest {
  private static final int SHARDS = 2;
  private static final int COMPANIES = 320;
  private static final int REQUESTS = 6;

  /** Eight passes take the requests. */
  private static final InferenceSettings SEARCH = InferenceSettings.STANDARD.withFullMentions(100);

  @TempDir Path folder;
  private LocalTestEnvironment local;
  private IngestLog.Appender log;
  private Manifest snapshot;
  private final List<String> sent = new ArrayList<>();

  @BeforeEach
  void open() throws IOException {
    local = new LocalTestEnvironment(folder, SHARDS);
    log = local.storage.log().appender();
    snapshot = local.storage.pointer().latest();
  }

  @AfterEach
  void close() {
    local.close();
  }

  @Test
  void everyMentionAndRulingIsInExactlyOnePassOrHalfOfOne() throws IOException {
    for (int request = 0; request < 24; request++) {
      sendEachCompanyOnce();
      Decision decision = new Decision(Decision.Kind.SAME, "ruled" + request, "z");
      log.append(
              LogEntry.of(
                  new DecisionEvent(decision, false, new DecisionEvent.Attribution(1, 0, "", ""))))
          .join();
      sent.add(decision.first());
    }
    sent.sort(null);
    LogMentionInput cut = LogMentionInput.between(Cut.EMPTY, cut());
    for (int passes : new int[] {4, 7, 12, 16, 23}) {
      PassPlan plan = new PassPlan(cut, passes, passes % 2 == 1);
      List<String> read = new ArrayList<>();
      for (int pass = 0; pass < passes; pass++) {
        PassScope scope = new PassScope(PassScope.Kind.ORDINARY, KeyRange.ALL, pass, passes);
        for (PassScope taken : pass % 3 == 0 ? scope.halves() : List.of(scope)) {
          local.environment.host(() -> read.addAll(idsOf(plan, taken)));
        }
      }
      read.sort(null);
      assertThat(read).as("%d passes", passes).isEqualTo(sent);
    }
  }

  private static List<String> idsOf(PassPlan plan, PassScope scope) {
    List<String> ids = new ArrayList<>();
    for (int part = 0; part < 3; part++) {
      plan.mentionsOf(scope)
          .read(part, 3, one -> ids.add(one.id()), event -> ids.add(event.decision().first()));
    }
    return ids;
  }

  @Test
  void aRefitInTheFirstPassIsReviewedThereAndNotWithAllThatFollows() throws IOException {
    List<RefitProgress> refits = new ArrayList<>();
    EpochBuilder builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            SEARCH,
            models ->
                (workers, epoch, pass, previous, spec) -> {
                  refits.add(previous.refit());
                  return EpochBuilder.inference(models, SEARCH)
                      .resolve(workers, epoch, pass, previous, spec);
                });
    sendEachCompanyOnce();
    snapshot = builder.build(snapshot, cut(), 0);
    for (int request = 0; request < REQUESTS; request++) {
      sendEachCompanyOnce();
    }
    int generation = snapshot.resolution().generation();
    snapshot = builder.build(snapshot, cut(), 0, 4000);

    assertThat(snapshot.resolution().generation()).isEqualTo(1 - generation);
    assertThat(refits)
        .hasSizeGreaterThan(3)
        .noneMatch(refit -> refit != null && refit.phase() == RefitPhase.REVIEWING);
  }

  @Test
  void aLatePassThatFailsIsRepeatedAlone() throws IOException {
    AtomicInteger runs = new AtomicInteger();
    EpochBuilder builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            SEARCH,
            models ->
                (workers, epoch, pass, previous, spec) -> {
                  var outcome =
                      EpochBuilder.inference(models, SEARCH)
                          .resolve(workers, epoch, pass, previous, spec);
                  if (runs.incrementAndGet() == 4) {
                    throw new IllegalStateException("a node has died");
                  }
                  return outcome;
                });
    for (int request = 0; request < REQUESTS; request++) {
      sendEachCompanyOnce();
    }
    snapshot = builder.build(snapshot, cut(), 0);

    assertThat(runs).hasValue(9);
    assertThat(snapshot.resolution().mentions()).isEqualTo(sent.size());
    assertThat(snapshot.resolution().quarantine().mentions()).isZero();
  }

  @Test
  void anAttemptWhosePassHasSkippedMentionsFails() throws IOException {
    AtomicInteger runs = new AtomicInteger();
    EpochBuilder builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            SEARCH,
            models ->
                (workers, epoch, pass, previous, spec) ->
                    EpochBuilder.inference(models, SEARCH)
                        .resolve(
                            workers,
                            epoch,
                            pass,
                            previous,
                            runs.incrementAndGet() == 1
                                ? PassSpec.of(spec.mentions().split(0, 3))
                                : spec));
    sendEachCompanyOnce();

    assertThatThrownBy(() -> builder.build(snapshot, cut(), 0))
        .hasMessageContaining("is not published: the log has 320 mentions and decisions");
    assertThat(builder.build(snapshot, cut(), 0).resolution().mentions()).isEqualTo(COMPANIES);
  }

  @Test
  void theBodiesOfAnIdThatOverflowsAloneAreDivided() throws IOException {
    InferenceSettings small = InferenceSettings.STANDARD.withTaskBytes(300_000);
    List<Mention> bodies = new ArrayList<>();
    for (int revision = 0; revision < 2000; revision++) {
      bodies.add(
          new Mention(
              "x",
              null,
              Mention.Type.PERSON,
              "Ann",
              Map.of(),
              "a".repeat(500),
              revision,
              Map.of()));
    }
    LogEntry.of(bodies).forEach(entry -> log.append(entry).join());

    snapshot =
        new EpochBuilder(
                local.environment,
                local.workers,
                small,
                models -> EpochBuilder.inference(models, small))
            .build(snapshot, cut(), 0);

    assertThat(snapshot.resolution().mentions()).isOne();
    assertThat(snapshot.report().totals().get("passes")).isGreaterThan(2);
  }

  private void sendEachCompanyOnce() {
    List<Mention> request = new ArrayList<>();
    for (int company = 0; company < COMPANIES; company++) {
      String code = Long.toString(new SplittableRandom(company).nextLong(1L << 40, 1L << 41), 36);
      String id = "m" + sent.size();
      Map<String, String> attrs = Map.of("identifier", code);
      request.add(
          new Mention(id, null, Mention.Type.COMPANY, code + " Ltd", attrs, "filed ".repeat(40)));
      sent.add(id);
    }
    for (int from = 0; from < COMPANIES; from += 20) {
      log.append(LogEntry.of(request.subList(from, from + 20)).get(0)).join();
    }
  }

  private Cut cut() throws IOException {
    return local.storage.log().cut(snapshot.cut());
  }
}
