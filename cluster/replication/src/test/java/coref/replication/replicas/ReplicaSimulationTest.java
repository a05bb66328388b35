package coref.replication.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import coref.common.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** For a longer search, give {@code -Dreplica.seeds=N}, and {@code -Dreplica.firstSeed=N}. */
@Tag("slow")
final class ReplicaSimulationTest {
  private static final int STEPS = 500;
  private static final int MAX_SEEDS_TO_FIND_A_BUG = 200;

  @TempDir Path folder;

  @Test
  void noNeededCopyIsDeletedAndEveryFolderComesToMatch() throws IOException {
    long first = Long.getLong("replica.firstSeed", 0);
    for (long seed = first; seed < first + Integer.getInteger("replica.seeds", 20); seed++) {
      assertThat(failureOf(seed, ReplicaSimulation.PlantedBug.NONE)).as("seed %d", seed).isNull();
    }
  }

  @Test
  void aFileThatTwoShardsShareEndsOnTheOwnersOfBoth() throws IOException {
    for (long seed = 0; seed < Integer.getInteger("replica.seeds", 5); seed++) {
      var cluster =
          new ReplicaSimulation(folder.resolve("" + seed), seed, ReplicaSimulation.PlantedBug.NONE);
      cluster.sharesFiles = true;
      cluster.run(STEPS);
    }
  }

  @Test
  void derivedFilesKeepTwoCopiesWhileTheirNumberChanges() throws IOException {
    for (long seed = 0; seed < Integer.getInteger("replica.seeds", 10); seed++) {
      var cluster =
          new ReplicaSimulation(folder.resolve("" + seed), seed, ReplicaSimulation.PlantedBug.NONE);
      cluster.hasDerived = true;
      cluster.sharesFiles = seed % 3 == 0;
      cluster.run(STEPS);
    }
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void aPlantedBugLosesACopy(ReplicaSimulation.PlantedBug bug) throws IOException {
    AssertionError found = null;
    // About one seed in thirty shows the rarest bug, and this is the first that does at present.
    int seed = 29;
    while (found == null && seed < MAX_SEEDS_TO_FIND_A_BUG) {
      found = failureOf(seed++, bug);
    }

    assertThat(found).hasMessageContaining("and is owed");
  }

  private AssertionError failureOf(long seed, ReplicaSimulation.PlantedBug bug) throws IOException {
    Path run = folder.resolve("run");
    try {
      new ReplicaSimulation(run, seed, bug).run(STEPS);
      return null;
    } catch (AssertionError e) {
      return e;
    } finally {
      DurableFiles.deleteTree(run);
    }
  }
}
