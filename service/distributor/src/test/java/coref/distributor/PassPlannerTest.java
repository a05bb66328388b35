package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;

import coref.dataflow.KeyRange;
import coref.store.Storage;
import coref.store.local.LocalStorage;
import coref.store.snapshot.PassScope;
import coref.store.snapshot.PassScope.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Passes that find no room or no memory, where there is enough for the control. */
final class PassPlannerTest {
  @TempDir Path folder;
  private final List<Kind> passes = new ArrayList<>();
  private Storage storage;
  private AttemptLog log;

  @BeforeEach
  void open() throws IOException {
    storage = LocalStorage.open(folder, 2);
    log = new AttemptLog(storage.pointer());
  }

  @AfterEach
  void close() {
    storage.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 50})
  void aCutThatHasLackedRoomIsTakenWholeOnceOnlyThatFits(int failures) throws IOException {
    for (int i = 0; i < failures; i++) {
      assertThat(attempt(pass -> pass.kind() == Kind.ORDINARY || pass.kind() == Kind.ISOLATED))
          .isFalse();
      assertThat(passes).as("the passes that have left files").hasSize(1);
    }

    Predicate<PassScope> inParts = pass -> pass.kind() != Kind.ORDINARY;
    if (!attempt(inParts)) {
      assertThat(attempt(inParts)).isTrue();
    }
    assertThat(passes).containsExactly(Kind.ORDINARY);
  }

  @Test
  void optionalWorkThatNeverFitsIsGivenUp() throws IOException {
    repeat(pass -> pass.kind() == Kind.ORDINARY || pass.kind() == Kind.CLOSING);

    assertThat(passes).containsOnly(Kind.ISOLATED, Kind.ABANDONING);
  }

  @Test
  void aCutWhoseMessagesFitOnlyInPartsIsTakenInParts() throws IOException {
    repeat(pass -> pass.kind() != Kind.CLOSING && pass.every() < 8);

    assertThat(passes).hasSize(8 + 1).containsOnly(Kind.ISOLATED, Kind.CLOSING);
  }

  @Test
  void twoMentionsThatExhaustTheHeapAreNarrowedDownAtTheCostOfFewWorkers() throws IOException {
    long[] keys = new Random(1).longs(2000, 0, Long.MAX_VALUE).toArray();
    List<KeyRange> quarantined = new ArrayList<>();
    Runner runner =
        new Runner(pass -> false) {
          @Override
          public void run(PassScope scope, String error, boolean last, boolean limited) {
            if (error != null) {
              quarantined.add(scope.keys());
            } else if (scope.keys().contains(keys[0]) || scope.keys().contains(keys[1])) {
              throw new OutOfMemoryError();
            }
          }
        };
    log.startEpoch(1);
    log.failed(new OutOfMemoryError());
    log.failed(new OutOfMemoryError());
    new PassPlanner(runner, log).run(1, false);

    assertThat(log.current().failures()).isLessThan(10);
    assertThat(
            Arrays.stream(keys)
                .filter(key -> quarantined.stream().anyMatch(it -> it.contains(key))))
        .contains(keys[0], keys[1])
        .hasSizeLessThan(20);
  }

  private void repeat(Predicate<PassScope> lacksRoom) throws IOException {
    for (int failures = 1; !attempt(lacksRoom); failures++) {
      assertThat(failures).isLessThan(30);
    }
  }

  /** Returns whether it succeeded. */
  private boolean attempt(Predicate<PassScope> lacksRoom) throws IOException {
    passes.clear();
    log.startEpoch(1);
    try {
      new PassPlanner(new Runner(lacksRoom), log).run(1, false);
      return true;
    } catch (IOException e) {
      log.failed(e);
      return false;
    }
  }

  private class Runner implements PassPlanner.PassRunner {
    private final Predicate<PassScope> lacksRoom;

    Runner(Predicate<PassScope> lacksRoom) {
      this.lacksRoom = lacksRoom;
    }

    @Override
    public void run(PassScope scope, String error, boolean last, boolean limited)
        throws IOException {
      passes.add(scope.kind());
      if (lacksRoom.test(scope)) {
        throw new IOException("No space left on device");
      }
    }

    @Override
    public void runControlPass() {}

    @Override
    public CountInputStage.Result countInput(PassScope scope) {
      return new CountInputStage.Result(1000, scope.keys(), true, false);
    }

    @Override
    public void failed(Throwable failure) {}
  }
}
