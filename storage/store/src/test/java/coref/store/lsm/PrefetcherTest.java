package coref.store.lsm;

import static org.assertj.core.api.Assertions.assertThat;

import coref.store.segment.Layer.FileRange;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PrefetcherTest {
  private final List<Runnable> waiting = new ArrayList<>();
  private final List<String> read = new ArrayList<>();
  private final Prefetcher prefetcher =
      new Prefetcher(waiting::add, (range, readings) -> read.add(range.file().toString()), 30);

  @Test
  void lowerRanksComeFirstAndWhatDoesNotFitIsLeftOut() {
    request(7, 0, "keys 1");
    request(7, 2, "profiles 1");
    request(7, 1, "entities 1");
    request(7, 0, "keys 2");
    waiting.forEach(Runnable::run);
    assertThat(read).containsExactly("keys 1", "keys 2", "entities 1");
  }

  @Test
  void anotherEpochDropsWhatWaitsAndHasTheWholeBudget() {
    request(7, 0, "a");
    request(7, 0, "b");
    waiting.forEach(Runnable::run);
    request(7, 0, "outdated");
    request(8, 1, "c");
    request(8, 1, "d");
    waiting.forEach(Runnable::run);
    assertThat(read).containsExactly("a", "b", "c", "d");
  }

  @Test
  void theLaterWaveOfAnEpochHasABudgetOfItsOwn() {
    Stream.of("a", "b", "c").forEach(file -> request(7, 0, file));
    waiting.forEach(Runnable::run);
    prefetcher.request(
        new Prefetcher.Wave(7, false), 0, List.of(new FileRange(Path.of("profiles"), 5, 15)));
    waiting.forEach(Runnable::run);
    assertThat(read).containsExactly("a", "b", "c", "profiles");
  }

  @Test
  void whatIsRequestedAheadWaitsForTheYieldingThreadUntilItIsUrgent() {
    List<Runnable> yielding = new ArrayList<>();
    prefetcher.setYieldingThread(yielding::add);
    prefetcher.requestAhead(
        new Prefetcher.Wave(7, false), 0, List.of(new FileRange(Path.of("profiles"), 5, 15)));
    assertThat(waiting).isEmpty();

    prefetcher.hurry();
    waiting.forEach(Runnable::run);
    assertThat(read).containsExactly("profiles");
    assertThat(yielding).hasSize(1).allSatisfy(Runnable::run);
    assertThat(read).hasSize(1);
  }

  private void request(long epoch, int rank, String file) {
    prefetcher.request(
        new Prefetcher.Wave(epoch, true), rank, List.of(new FileRange(Path.of(file), 5, 15)));
  }
}
