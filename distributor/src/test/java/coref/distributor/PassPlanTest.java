package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.dataflow.KeyRange;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.decisions.DecisionEvent;
import coref.inference.stages.fitting.ModelFitter;
import coref.model.Decision;
import coref.model.Model;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.model.mentions.Mention;
import coref.store.log.Cut;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.log.NamePartitioner;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PassScope;
import coref.store.worker.BlobModelStore;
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

/** Cuts that are taken in passes by name. */
final class PassPlanTest {
  private static final int SHARDS = 2;
  private static final int COMPANIES = 320;
  private static final int REQUESTS = 6;

  /** Five passes take the requests. */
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
        assertThat(plan.isByName(scope)).isEqualTo(pass > 0 || !plan.sampleFirst());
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
  void theMentionsOfOneNameMeetInOnePassAndTheModelIsFittedToTheWholeLoad() throws IOException {
    // The first request fills an epoch, and no more.
    InferenceSettings search = SEARCH.withFullMentions(130);
    EpochBuilder builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            search,
            models -> EpochBuilder.inference(models, search));
    sendEachCompanyOnce();
    snapshot = builder.build(snapshot, cut(), 0);

    for (int request = 0; request < REQUESTS; request++) {
      sendEachCompanyOnce();
    }
    snapshot = builder.build(snapshot, cut(), 0);

    assertThat(snapshot.resolution().mentions()).isEqualTo(sent.size());
    assertThat(snapshot.resolution().entities()).isEqualTo(COMPANIES);
    assertThat(snapshot.resolution().model().version()).isEqualTo(modelOfAll());
    assertThat(snapshot.resolution().model().corpusSize()).isEqualTo(sent.size());
    assertThat(snapshot.resolution().refit()).isNull();
    assertThat(snapshot.report().totals().get(CounterNames.SCORED_PAIRS))
        .as("one for each company, where random passes make one for each mention")
        .isLessThan(2L * COMPANIES);
  }

  @Test
  void aModelThatWasFittedToMentionsWhichCameTwiceIsFittedAgain() throws IOException {
    EpochBuilder builder =
        new EpochBuilder(
            local.environment,
            local.workers,
            SEARCH,
            models -> EpochBuilder.inference(models, SEARCH));
    for (int copy = 0; copy < 2; copy++) {
      sent.clear();
      for (int request = 0; request < REQUESTS; request++) {
        sendEachCompanyOnce();
      }
    }
    do {
      snapshot = builder.build(snapshot, cut(), 0);
    } while (!snapshot.resolution().settled());

    assertThat(snapshot.resolution().model().corpusSize()).isEqualTo(sent.size());
  }

  @Test
  void aPassThatComesFirstBecauseAnotherHasFailedIsFittedToThatOneToo() throws IOException {
    for (int request = 0; request < REQUESTS; request++) {
      sendEachCompanyOnce();
    }
    PassPlan plan = new PassPlan(LogMentionInput.between(Cut.EMPTY, cut()), 4, true);
    MentionInput unread =
        plan.unreadAfter(new PassScope(PassScope.Kind.ORDINARY, KeyRange.ALL, 1, 4));
    List<String> read = new ArrayList<>();

    local.environment.host(
        () -> {
          unread.read(0, 1, mention -> read.add(mention.id()));
          return null;
        });

    assertThat(read).hasSameSizeAs(sent);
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
    snapshot = builder.build(snapshot, cut(), 0, 4000);

    assertThat(snapshot.resolution().generation()).isOne();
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

    assertThat(runs).hasValue(6);
    assertThat(snapshot.resolution().mentions()).isEqualTo(sent.size());
    assertThat(snapshot.resolution().quarantine().mentions()).isZero();
  }

  private void sendEachCompanyOnce() {
    NamePartitioner request = new NamePartitioner();
    for (int company = 0; company < COMPANIES; company++) {
      String code = Long.toString(new SplittableRandom(company).nextLong(1L << 40, 1L << 41), 36);
      String id = "m" + sent.size();
      Map<String, String> attrs = Map.of("identifier", code);
      request.add(
          new Mention(id, null, Mention.Type.COMPANY, code + " Ltd", attrs, "filed ".repeat(40)));
      sent.add(id);
    }
    log.appendPartitions(request.take()).join();
  }

  private String modelOfAll() throws IOException {
    TrainingSample all = new TrainingSample(1);
    LogMentionInput log = LogMentionInput.between(Cut.EMPTY, snapshot.cut());
    local.environment.host(
        () -> {
          log.read(0, 1, all::offer);
          return null;
        });
    Model used =
        BlobModelStore.load(local.storage.blobs(), snapshot.resolution().model().address());
    return ModelFitter.fit(new TrainingSampleBySource(used.sources(), List.of(all))).version();
  }

  private Cut cut() throws IOException {
    return local.storage.log().cut(snapshot.cut());
  }
}
