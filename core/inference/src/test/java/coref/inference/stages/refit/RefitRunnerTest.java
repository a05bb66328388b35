package coref.inference.stages.refit;

import static org.assertj.core.api.Assertions.assertThat;

import coref.common.ThreadPools;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.KeyRange;
import coref.dataflow.Workers;
import coref.dataflow.plan.Pipeline;
import coref.inference.EpochResolver;
import coref.inference.TestPopulation;
import coref.inference.context.InMemoryModelStore;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.context.RecoveryPass;
import coref.inference.context.RefitDiskSpace;
import coref.inference.pass.PassSpec;
import coref.inference.pass.RefitAllowance;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.ModelRef;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.inference.schema.ResolutionState.RefitProgress;
import coref.inference.schema.ResolutionState.Slice;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.fitting.ModelFitter;
import coref.inference.stages.fitting.RefitTrial;
import coref.model.Model;
import coref.model.TrainingSampleBySource;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RefitRunnerTest {
  /** What a distributor keeps from one pass to the next. */
  private record Refits(ModelStore models, InferenceSettings settings, BackgroundFit fit) {
    Refits(
        ModelStore models,
        InferenceSettings settings,
        BiFunction<Model, TrainingSampleBySource, RefitTrial> fitter) {
      this(models, settings, new BackgroundFit(fitter));
    }

    RefitRunner in(Workers workers, ResolutionState previous) {
      return new RefitRunner(
          workers, models, settings, fit, previous, PassSpec.of(MentionInput.NOTHING));
    }
  }

  /** The fit here needs 2 KiB for each mention of its sample. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aPurgesRefitTakesASampleThatTheHeapHasRoomFor(int mebibytes) {
    InferenceSettings settings = InferenceSettings.STANDARD.withFitBytes(mebibytes << 20);
    InMemoryModelStore models = new InMemoryModelStore();
    Refits refits =
        new Refits(
            models,
            settings,
            (old, sample) -> {
              int mentions = sample.samples().get(0).uniformMentions().size();
              if (mentions > 500 * mebibytes) {
                throw new OutOfMemoryError("Java heap space");
              }
              return RefitTrial.of(old, sample);
            });
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 1)) {
      Pipeline pipeline = new Pipeline(workers);
      MentionInput input = TestPopulation.source(new TestPopulation(1).mentions("m", 5000, 1200));
      ResolutionState stored =
          new EpochResolver(models, settings, TestPopulation.MODEL)
              .runEpoch(pipeline, ResolutionState.EMPTY, PassSpec.of(input))
              .resolution();
      pipeline.await();
      workers.endEpoch();

      ModelState state = new ModelState(stored.model(), 0, stored.score(), RefitProgress.FOR_PURGE);
      while (state.isFitting()) {
        state = refits.in(workers, stored).advance(state, new CorpusSize(5000, 0), false);
      }

      assertThat(state.model().refitGivenUp()).isNull();
      assertThat(state.generation()).isOne();
    }
  }

  @Test
  void aPassThatIsThrownAwayLeavesItsFitToTheSameEpochAndToNoOther() {
    InMemoryModelStore models = new InMemoryModelStore();
    AtomicInteger fits = new AtomicInteger();
    Refits refits =
        new Refits(
            models,
            InferenceSettings.STANDARD,
            (old, sample) -> {
              fits.incrementAndGet();
              return RefitTrial.of(old, sample);
            });
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 1)) {
      Pipeline pipeline = new Pipeline(workers);
      EpochResolver resolver =
          new EpochResolver(models, InferenceSettings.STANDARD, TestPopulation.MODEL);
      MentionInput input = TestPopulation.source(new TestPopulation(1).mentions("m", 500, 120));
      ResolutionState stored =
          resolver.runEpoch(pipeline, ResolutionState.EMPTY, PassSpec.of(input)).resolution();
      ResolutionState later = resolver.runEpoch(pipeline, stored, PassSpec.of(input)).resolution();
      pipeline.await();
      workers.endEpoch();

      ModelState fitting =
          new ModelState(stored.model(), 0, stored.score(), RefitProgress.FOR_PURGE);
      List<Integer> counts = new ArrayList<>();
      for (ResolutionState previous : List.of(stored, stored, later)) {
        ModelState state = fitting;
        while (state.isFitting()) {
          state = refits.in(workers, previous).advance(state, new CorpusSize(500, 0), false);
        }
        workers.run(new ClearGenerationStage(1));
        counts.add(fits.get());
      }

      assertThat(counts).containsExactly(1, 1, 2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 200})
  void aPurgesRefitHasAReviewIfOneWasDueAndElseLeavesGrowthCounted(int fittedTo) {
    InMemoryModelStore models = new InMemoryModelStore();
    Refits refits = new Refits(models, InferenceSettings.STANDARD, RefitTrial::of);
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 1)) {
      Pipeline pipeline = new Pipeline(workers);
      MentionInput input = TestPopulation.source(new TestPopulation(1).mentions("m", 500, 120));
      ResolutionState stored =
          new EpochResolver(models, InferenceSettings.STANDARD, TestPopulation.MODEL)
              .runEpoch(pipeline, ResolutionState.EMPTY, PassSpec.of(input))
              .resolution();
      pipeline.await();
      workers.endEpoch();

      var earlier = new CorpusSize(fittedTo, 0).save(TestPopulation.MODEL, models);
      earlier = new ModelRef(earlier.version(), earlier.address(), fittedTo, 0, fittedTo);
      earlier = earlier.withArrived(Map.of(Model.UNFAMILIAR, 8L));
      ModelState state = new ModelState(earlier, 0, stored.score(), RefitProgress.FOR_PURGE);
      while (state.isFitting()) {
        state = refits.in(workers, stored).advance(state, new CorpusSize(500, 0), false);
      }

      assertThat(state.generation()).isOne();
      assertThat(state.model().arrived())
          .as("they may have come after the sample")
          .containsEntry(Model.UNFAMILIAR, 8L);
      boolean due = fittedTo == 200;
      assertThat(refits.in(workers, stored).sliceToReview(state, true) != null).isEqualTo(due);
      assertThat(state.model().corpusSize()).isEqualTo(due ? 500 : fittedTo);
    }
  }

  /** The count at the sample, in an epoch of the fit, and at its end. Kind -1 keeps the model. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, 0, 800, 800",
    "1, 300, 300, 800, 500",
    "1, 800, 800, 800, 0",
    "-1, 0, 0, 800, 800",
    "-1, 800, 100, 600, 500",
    "-1, 800, 800, 800, 0"
  })
  void onlyWhatCameAfterATrialsSampleCallsForAnother(
      int kind, long atSample, long meanwhile, long atEnd, long left) {
    InMemoryModelStore models = new InMemoryModelStore();
    CompletableFuture<Double> regret = new CompletableFuture<>();
    Refits refits =
        new Refits(
            models,
            InferenceSettings.STANDARD,
            (old, sample) -> new RefitTrial(ModelFitter.fit(sample), regret.join()));
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 1)) {
      Pipeline pipeline = new Pipeline(workers);
      MentionInput input = TestPopulation.source(new TestPopulation(1).mentions("m", 500, 120));
      ResolutionState stored =
          new EpochResolver(models, InferenceSettings.STANDARD, TestPopulation.MODEL)
              .runEpoch(pipeline, ResolutionState.EMPTY, PassSpec.of(input))
              .resolution();
      pipeline.await();
      workers.endEpoch();
      ModelRef old = new ModelRef(stored.model().version(), stored.model().address(), 500, 0, 500);
      RefitProgress trying = new RefitProgress(RefitPhase.TRYING, null, null, 0);
      LongFunction<ModelState> counting =
          sum -> new ModelState(old.withArrived(Map.of(kind, sum)), 0, stored.score(), trying);

      // An epoch that adds a mention does not wait for the fit.
      refits.in(workers, stored).advance(counting.apply(atSample), new CorpusSize(501, 0), false);
      refits.in(workers, stored).advance(counting.apply(meanwhile), new CorpusSize(501, 0), false);
      regret.complete(0.0);
      CorpusSize size = new CorpusSize(500, 0);
      ModelState state = refits.in(workers, stored).advance(counting.apply(atEnd), size, false);
      if (kind == Model.UNFAMILIAR) {
        state = state.reviewed(refits.in(workers, stored).sliceToReview(state, true));
        state = refits.in(workers, stored).advance(state, size, false);
      }

      assertThat(state.model().arrived().getOrDefault(kind, 0L)).isEqualTo(left);
      assertThat(state.is(RefitPhase.DUE)).isEqualTo(left > 0);
      assertThat(state.refit() == null).isEqualTo(left == 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 280})
  void aLesserSourceThatDoublesDuringARefitCallsForAnother(int arriving) {
    InMemoryModelStore models = new InMemoryModelStore();
    Refits refits = new Refits(models, InferenceSettings.STANDARD, RefitTrial::of);
    TestPopulation people = new TestPopulation(1);
    List<Mention> corpus = new ArrayList<>(people.mentions("m", 1500, 300));
    for (Mention m : people.mentions("n", 600, 150)) {
      Map<String, String> attrs = Map.of("ward", m.name(), "roll", m.id(), "desk", "3");
      corpus.add(new Mention(m.id(), null, m.type(), m.name() + "escu", attrs, null));
    }
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 1)) {
      Pipeline pipeline = new Pipeline(workers);
      ResolutionState stored =
          new EpochResolver(models, InferenceSettings.STANDARD, null)
              .runEpoch(pipeline, ResolutionState.EMPTY, PassSpec.of(TestPopulation.source(corpus)))
              .resolution();
      pipeline.await();
      workers.endEpoch();
      int kind = models.load(stored.model().address()).kindOf(corpus.get(2000));
      assertThat(kind).isGreaterThan(Model.UNFAMILIAR);

      RefitProgress rescoring =
          new RefitProgress(RefitPhase.RESCORING, stored.model(), new Slice(0, 1), 0);
      ModelRef old = stored.model().withArrived(Map.of(kind, (long) arriving));
      CorpusSize size = new CorpusSize(corpus.size(), 0);
      ModelState state = new ModelState(old, 0, stored.score(), rescoring);
      state = refits.in(workers, stored).advance(state, size, false);
      state = state.reviewed(refits.in(workers, stored).sliceToReview(state, true));
      state = refits.in(workers, stored).advance(state, size, false);

      assertThat(state.is(RefitPhase.DUE)).isEqualTo(arriving > 600);
    }
  }

  /** A slice may take 64 KiB on each shard. */
  @ParameterizedTest
  @ValueSource(ints = {10, 200})
  void aTinyCorpusIsRefittedAtOnceOnlyIfItsTextFitsOneSlice(int longMentions) {
    List<Mention> corpus = new ArrayList<>(new TestPopulation(1).mentions("m", 200, 50));
    for (int i = 0; i < longMentions; i++) {
      Mention m = corpus.get(i);
      corpus.set(i, new Mention(m.id(), null, m.type(), m.name(), m.attrs(), "word ".repeat(400)));
    }
    EpochResolver resolver =
        new EpochResolver(
            new InMemoryModelStore(), InferenceSettings.STANDARD.withTaskBytes(1 << 20), null);
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 1)) {
      ResolutionState state = ResolutionState.EMPTY;
      int epochsOnTheOldTables = 0;
      for (int epoch = 0; epoch < 20 && state.generation() == 0; epoch++) {
        Pipeline pipeline = new Pipeline(workers);
        MentionInput input = TestPopulation.source(corpus.subList(0, epoch == 0 ? 199 : 200));
        state =
            resolver
                .runEpoch(pipeline, state, PassSpec.of(input).withRefitRequested(epoch == 1))
                .resolution();
        pipeline.await();
        workers.endEpoch();
        epochsOnTheOldTables += 1 - state.generation();
      }

      assertThat(state.generation()).isOne();
      assertThat(epochsOnTheOldTables > 1).as("in slices").isEqualTo(longMentions == 200);
    }
  }

  @Test
  void aRecoveryPassGivesUpARescoringThatHasNoRoom() {
    InMemoryModelStore models = new InMemoryModelStore();
    CorpusSize size = new CorpusSize(100, 0);
    ModelRef model = size.save(TestPopulation.MODEL, models);
    RefitProgress rescoring = new RefitProgress(RefitPhase.RESCORING, model, new Slice(1, 2), 0);
    RecoveryPass pass = new RecoveryPass(RecoveryPass.RecoveryAction.RESOLVE, KeyRange.ALL, null);

    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      PassSpec spec =
          PassSpec.of(MentionInput.NOTHING, pass)
              .with(new RefitAllowance(() -> RefitDiskSpace.NONE, true));
      ModelState state =
          new RefitRunner(
                  workers,
                  models,
                  InferenceSettings.STANDARD,
                  new BackgroundFit(),
                  ResolutionState.EMPTY,
                  spec)
              .duringRecovery(new ModelState(model, 0, 0, rescoring), size, false);

      assertThat(state.refit()).isNull();
      assertThat(state.model().refitGivenUp()).contains("no room");
    }
  }

  @Test
  void aFitThatOutgrowsTheHeapIsGivenUpAndNotBegunAgain() {
    InMemoryModelStore models = new InMemoryModelStore();
    Refits refits =
        new Refits(
            models,
            InferenceSettings.STANDARD,
            (old, sample) -> {
              throw new OutOfMemoryError("Java heap space");
            });
    ModelState state =
        new ModelState(new CorpusSize(100, 0).save(TestPopulation.MODEL, models), 0, 0, null);
    CorpusSize outgrown = new CorpusSize(3000, 0);
    ResolutionState previous =
        new ResolutionState(
            1, 3000, 0, 0, 0, state.model(), 0, 0, null, 0, 0, 0, 0, null, 0, null, 0);

    try (InMemoryWorkers workers = new InMemoryWorkers(1, 1)) {
      state = refits.in(workers, previous).advance(state, outgrown, true);
      assertThat(state.refit()).isNull();
      assertThat(state.model().refitGivenUp()).contains("memory");

      assertThat(refits.in(workers, previous).advance(state, outgrown, false)).isEqualTo(state);
    }
  }

  @Test
  void noEpochOfAServiceWaitsForItsFitAndOneThatKeepsBeingLostIsGivenUp() throws Exception {
    InMemoryModelStore models = new InMemoryModelStore();
    Semaphore mayEnd = new Semaphore(0);
    Semaphore ended = new Semaphore(0);
    BackgroundFit fit =
        new BackgroundFit(
            (old, sample) -> {
              ThreadPools.acquire(mayEnd, 1);
              return RefitTrial.of(old, sample);
            },
            ended::release);
    Refits refits = new Refits(models, InferenceSettings.STANDARD, fit);
    try (InMemoryWorkers workers = new InMemoryWorkers(2, 1)) {
      Pipeline pipeline = new Pipeline(workers);
      MentionInput input = TestPopulation.source(new TestPopulation(1).mentions("m", 500, 120));
      ResolutionState stored =
          new EpochResolver(models, InferenceSettings.STANDARD, TestPopulation.MODEL)
              .runEpoch(pipeline, ResolutionState.EMPTY, PassSpec.of(input))
              .resolution();
      pipeline.await();
      workers.endEpoch();
      UnaryOperator<ModelState> epoch =
          state -> refits.in(workers, stored).advance(state, new CorpusSize(500, 0), false);
      ModelState asked = new ModelState(stored.model(), 0, stored.score(), RefitPolicy.FITTING);

      ModelState lost = asked;
      for (int distributor = 0; distributor < 10; distributor++) {
        lost = epoch.apply(epoch.apply(lost));
        assertThat(lost.isFitting()).isTrue();
        fit.forget();
        ended.acquire();
      }
      assertThat(epoch.apply(lost).model().refitGivenUp()).contains("ending with its distributor");

      ModelState fitting = epoch.apply(asked);
      ResolutionState waiting = ResolutionState.EMPTY.with(stored.model(), fitting.refit());
      assertThat(fit.isAllThatIsLeft(waiting)).isTrue();
      mayEnd.release();
      ended.acquire();
      assertThat(fit.isAllThatIsLeft(waiting)).isFalse();
      assertThat(epoch.apply(fitting).generation()).isOne();
    }
  }
}
