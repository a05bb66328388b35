package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.ResolutionState;
import coref.inference.schema.ResolutionState.RefitPhase;
import coref.model.mentions.Mention;
import coref.store.snapshot.Manifest;
import coref.store.worker.EpochWorkers;
import coref.store.worker.ThreadPoolWorkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeSet;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Pins what the service's epochs compute. It replays {@link FixedCuts}, checks each snapshot's
 * invariants, and compares each table with a committed digest.
 *
 * <p>A refactoring has to keep every digest. After an intended change of the model, the search or a
 * table's rows, write them again with {@code -Ddigests=write}: see docs/testing.md.
 */
@Timeout(600)
final class EpochDigestTest {
  private static final Path DIGESTS = Path.of("src/test/resources/epoch-digests");
  private static final int SHARDS = 4;

  @TempDir Path folder;

  private final List<String> lines = new ArrayList<>();
  private Map<String, String> previousDigests = Map.of();
  private String step;
  private boolean isFinished;

  /**
   * @param cachedHalves for how many halves of the mentions the results are computed ahead
   */
  @ParameterizedTest
  @CsvSource({
    "one-pass, 1000000, 1, 0",
    "several-passes, 80, 3, 0",
    "one-pass, 1000000, 2, 1",
    "one-pass, 1000000, 2, 2"
  })
  void everyEpochHasItsCommittedDigests(
      String name, long passMentions, int threads, int cachedHalves) throws Exception {
    replay(
        InferenceSettings.STANDARD.withFullMentions(passMentions).withSliceMentions(400),
        threads,
        cachedHalves);

    Path file = DIGESTS.resolve(name + ".txt");
    if ("write".equals(System.getProperty("digests"))) {
      Files.write(file, lines);
    }
    List<String> committed = Files.readAllLines(file);
    for (int i = 0; i < Math.min(lines.size(), committed.size()); i++) {
      assertThat(lines.get(i)).as("line %d of %s", i + 1, file).isEqualTo(committed.get(i));
    }
    assertThat(lines).hasSameSizeAs(committed);
  }

  /** Each step is taken just before a snapshot is published, so the next cut holds all of it. */
  private void replay(InferenceSettings search, int threads, int cachedHalves) throws Exception {
    try (LocalTestEnvironment local = new LocalTestEnvironment(folder, SHARDS);
        ThreadPoolWorkers workers = new ThreadPoolWorkers(local.environment, threads)) {
      FixedCuts history = new FixedCuts(local.storage);
      Queue<FixedCuts.Step> steps = new ArrayDeque<>(history.steps());
      take(steps.remove(), new FixedCuts.Seen(0, Map.of()));
      EpochLoop.SnapshotLoader judge =
          snapshot -> {
            FixedCuts.Seen seen = record(local, snapshot, history.sent);
            if (!steps.isEmpty() && takesInput(snapshot.resolution())) {
              take(steps.remove(), seen);
            } else {
              isFinished = steps.isEmpty() && snapshot.resolution().settled();
            }
          };
      PrecomputingWorkers cached =
          new PrecomputingWorkers(
              workers,
              local.environment,
              () ->
                  history.sent.values().stream()
                      .filter(it -> (it.id().hashCode() & 1) < cachedHalves)
                      .toList());
      try (EpochLoop loop = loop(local, cachedHalves == 0 ? workers : cached, judge, search)) {
        loop.runWhile(() -> !isFinished && loop.status().failuresInARow() == 0);
        assertThat(loop.status().lastError()).as("in the step \"%s\"", step).isNull();
      }
      assertThat(cached.summariesFound).isGreaterThanOrEqualTo(500L * cachedHalves);
      assertThat(cached.indexEntriesFound).isGreaterThanOrEqualTo(2000L * cachedHalves);
    }
  }

  private static EpochLoop loop(
      LocalTestEnvironment local,
      EpochWorkers.Factory workers,
      EpochLoop.SnapshotLoader loader,
      InferenceSettings search) {
    EpochLoop.Settings usual = EpochLoop.Settings.DEFAULT;
    return new EpochLoop(
        local.environment,
        workers,
        loader,
        new EpochLoop.Settings(
            usual.retention(),
            usual.idlePoll(),
            usual.burstWindow(),
            search,
            null,
            usual.erasureDeadline(),
            usual.autoSplitMentions()));
  }

  /** An epoch with mentions does not wait for a fit, so the clock would decide which uses it. */
  private static boolean takesInput(ResolutionState state) {
    return state.refit() == null
        || state.refit().phase() == RefitPhase.RESCORING
        || state.refit().phase() == RefitPhase.REVIEWING;
  }

  private void take(FixedCuts.Step next, FixedCuts.Seen seen) throws IOException {
    step = next.name();
    next.action().perform(seen);
  }

  /** Adds a line for the epoch, and one for each table that the epoch has changed. */
  private FixedCuts.Seen record(
      LocalTestEnvironment local, Manifest snapshot, Map<String, Mention> sent) throws IOException {
    try (StoredSnapshot stored = new StoredSnapshot(local, snapshot)) {
      Map<String, List<Mention>> entities = stored.check();
      assertThat(entities.values().stream().flatMap(List::stream))
          .hasSameSizeAs(sent.keySet())
          .allMatch(mention -> mention.equals(sent.get(mention.id())));
      ResolutionState state = snapshot.resolution();
      lines.add(
          "epoch %d, after %s: %d shards, %d mentions, %d entities, score %d, %s"
              .formatted(
                  snapshot.epoch(),
                  step,
                  snapshot.sharding().shards(),
                  state.mentions(),
                  state.entities(),
                  state.score(),
                  state.refit() != null
                      ? state.refit().phase()
                      : state.settled() ? "settled" : "unsettled"));
      Map<String, String> digests = stored.digests();
      for (String table : new TreeSet<>(Sets.union(digests.keySet(), previousDigests.keySet()))) {
        String digest = digests.getOrDefault(table, "empty");
        if (!digest.equals(previousDigests.get(table))) {
          lines.add("  %s: %s".formatted(table, digest));
        }
      }
      previousDigests = digests;
      return new FixedCuts.Seen(snapshot.epoch(), entities);
    }
  }
}
