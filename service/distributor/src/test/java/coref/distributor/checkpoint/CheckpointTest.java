package coref.distributor.checkpoint;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import coref.store.Storage;
import coref.store.local.LocalStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each step takes ten minutes of a simulated clock. */
final class CheckpointTest {
  @TempDir Path folder;
  private Storage storage;
  private Checkpoint checkpoint;
  private long now;
  private final List<String> ran = new ArrayList<>();

  @BeforeEach
  void takeTwoSteps() throws IOException {
    storage = LocalStorage.open(folder, 1);
    takeOver(0);
    take("a", "b");
  }

  @AfterEach
  void close() {
    storage.close();
  }

  private void takeOver(long published) throws IOException {
    storage.close();
    storage = LocalStorage.open(folder, 1);
    checkpoint = new Checkpoint(storage, () -> now);
    checkpoint.onPublished(published);
    checkpoint.beginAttempt();
  }

  /** Returns those that had to be run. */
  private List<String> take(String... steps) throws IOException {
    ran.clear();
    for (String name : steps) {
      String result =
          checkpoint.step(
              name,
              () -> {
                now += MINUTES.toNanos(10);
                ran.add(name);
                return "result of " + name;
              });
      assertThat(result).isEqualTo("result of " + name);
    }
    return ran;
  }

  private void failAfter(int minutes) throws IOException {
    now += MINUTES.toNanos(minutes);
    checkpoint.failed(new IOException("a node is down"));
    takeOver(0);
  }

  @Test
  void stepsOutlastFailuresForAsLongAsTheyTookUnderAnyDistributors() throws IOException {
    for (int failure = 0; failure < 20; failure++) {
      failAfter(1);
    }
    assertThat(take("a", "b", "c")).containsExactly("c");
    for (int failure = 0; failure < 30; failure++) {
      failAfter(1);
      assertThat(take("a", "b", "c")).isEmpty();
    }
    failAfter(1);
    assertThat(checkpoint.blobs()).isEmpty();
    assertThat(take("a", "b")).containsExactly("a", "b");
  }

  @Test
  void stepsAtWhichEveryDistributorDiesAreGivenUp() throws IOException {
    for (String next : List.of("c", "d")) {
      for (int death = 0; death < 12; death++) {
        takeOver(0);
      }
      List<String> steps = List.of("a", "b", "c", "d").subList(0, next.equals("c") ? 3 : 4);
      assertThat(take(steps.toArray(String[]::new))).containsExactly(next);
    }
    for (int death = 0; death < 13; death++) {
      takeOver(0);
    }
    assertThat(take("a", "b")).containsExactly("a", "b");
  }

  @Test
  void twoFailuresAreTooFewHoweverLongTheyTake() throws IOException {
    failAfter(100);
    failAfter(100);
    assertThat(take("a", "b")).isEmpty();
  }

  @Test
  void aLackOfMemoryCallsForOtherSteps() throws IOException {
    checkpoint.failed(new OutOfMemoryError());
    takeOver(0);
    assertThat(take("a")).containsExactly("a");
  }

  @Test
  void soDoesALackOfDiskUnlessTheStepsTakeTheLeastRoom() throws IOException {
    IOException full = new IOException("No space left on device");
    checkpoint.noteLeastRoom();
    checkpoint.failed(full);
    checkpoint.beginAttempt();
    assertThat(take("a", "b")).isEmpty();

    checkpoint.failed(full);
    checkpoint.beginAttempt();
    assertThat(take("a", "b")).containsExactly("a", "b");
  }

  @Test
  void otherInputsBeginTheWorkAgain() throws IOException {
    takeOver(0);
    assertThatIOException().isThrownBy(() -> take("a", "other"));
    takeOver(0);
    assertThat(take("a", "other")).containsExactly("a", "other");
  }

  @Test
  void soDoesAnotherSnapshot() throws IOException {
    takeOver(1);
    assertThat(take("a", "b")).containsExactly("a", "b");
  }

  @Test
  void soDoesTheLossOfItsBlob() throws IOException {
    storage.blobs().deleteAll(List.copyOf(checkpoint.blobs()));
    takeOver(0);
    assertThat(take("a", "b")).containsExactly("a", "b");
  }

  @Test
  void aStepThatOnlyAFailureHasLedToIsNotKept() throws IOException {
    Checkpoint.Step<String> failing =
        () -> {
          throw new IOException("a mention cannot be read");
        };
    assertThatIOException().isThrownBy(() -> checkpoint.step("c", failing));
    take("quarantine", "c");
    takeOver(0);
    assertThat(take("a", "b", "c")).containsExactly("a", "b", "c");
  }

  @Test
  void aStepWithinAStepIsPartOfIt() throws IOException {
    checkpoint.step("outer", () -> take("inner").size());
    takeOver(0);
    take("a", "b");
    assertThat(checkpoint.step("outer", () -> 0)).isOne();
    assertThat(take("c")).containsExactly("c");
  }
}
