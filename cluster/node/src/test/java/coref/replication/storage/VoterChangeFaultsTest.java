package coref.replication.storage;

import static coref.replication.storage.StorageTestCluster.await;
import static coref.replication.storage.VoterChanges.NEVER_LOST_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.replication.storage.VoterChanges.Role;
import java.io.BufferedReader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills a node in each role at each step of a change of the voters: after the leader has decided on
 * the step, and before it proposes it. The others must commit and answer while it stays down.
 */
@EnabledOnOs(OS.LINUX)
@Tag("slow")
class VoterChangeFaultsTest {

  /** By what the leader logs. */
  private enum Step {
    JOIN("Changing the voters .* with \\{.+} joining"),
    VOTE("Changing the voters .* with \\{} joining"),
    RESIGN("This voter is to leave");

    final Pattern line;

    Step(String line) {
      this.line = Pattern.compile(line);
    }
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private StorageTestCluster fixture;
  private VoterChanges changes;

  @AfterEach
  void stop() throws Exception {
    fixture.close();
  }

  @Test
  void threeVotersGrowToFour() throws Throwable {
    grow(4);
  }

  @Test
  void fourVotersGrowToFive() throws Throwable {
    grow(5);
  }

  @Test
  void oneOfFourVotersIsDrained() throws Throwable {
    up(4, NEVER_LOST_SECONDS);
    for (Role victim : List.of(Role.FOLLOWER, Role.LEADER, Role.LEAVING)) {
      drain(4, Role.LEAVING, Step.VOTE, victim);
    }
    for (Role victim : List.of(Role.FOLLOWER, Role.LEADER)) {
      drain(4, Role.LEADER, Step.RESIGN, victim);
    }
  }

  @Test
  void aDrainedVoterIsReplaced() throws Throwable {
    up(6, NEVER_LOST_SECONDS);
    for (Step step : List.of(Step.VOTE, Step.JOIN)) {
      for (Role victim : Role.values()) {
        drain(5, Role.LEAVING, step, victim);
      }
    }
  }

  @Test
  void aLostVoterIsReplaced() throws Throwable {
    up(6, 15);
    for (Step step : List.of(Step.VOTE, Step.JOIN)) {
      for (Role victim : List.of(Role.FOLLOWER, Role.LEADER, Role.NEWCOMER)) {
        Map<Role, Integer> roles = changes.awaitVoters(5);
        killAt(step, roles, victim, () -> fixture.kill(roles.get(Role.LEAVING)));
        changes.awaitVoters(5);
        fixture.start(roles.get(Role.LEAVING));
      }
    }
  }

  private void up(int nodes, int lostAfterSeconds) throws Exception {
    fixture = new StorageTestCluster(dir, lostAfterSeconds);
    changes = new VoterChanges(fixture);
    fixture.up(nodes);
  }

  private void grow(int voters) throws Throwable {
    up(voters, NEVER_LOST_SECONDS);
    for (Step step : List.of(Step.VOTE, Step.JOIN)) {
      for (Role victim : List.of(Role.FOLLOWER, Role.LEADER, Role.NEWCOMER)) {
        int newcomer = changes.awaitVoters(voters).get(Role.LEAVING);
        changes.setDraining(newcomer, true);
        killAt(
            step,
            changes.awaitVoters(voters - 1),
            victim,
            () -> changes.setDraining(newcomer, false));
      }
    }
    changes.awaitVoters(voters);
  }

  private void drain(int voters, Role drained, Step step, Role victim) throws Throwable {
    Map<Role, Integer> roles = changes.awaitVoters(voters);
    int leaving = roles.get(drained);
    killAt(step, roles, victim, () -> changes.setDraining(leaving, true));
    NodeConfig node = fixture.node(leaving);
    await("the drain", () -> VoterEnsemble.known(node).idOf(node.address()).isEmpty());
    changes.setDraining(leaving, false);
  }

  /** Starts the victim again once the others have gone on without it. */
  private void killAt(Step step, Map<Role, Integer> roles, Role victim, Executable change)
      throws Throwable {
    System.out.printf("Killing the %s at %s, of %s%n", victim, step, roles);
    List<ProcessHandle> processes = fixture.cluster.processes(fixture.node(roles.get(victim)));
    awaitLogged(step, change);
    processes.forEach(ProcessHandle::destroyForcibly);
    fixture.kill(roles.get(victim));

    NodeConfig survivor =
        fixture.node(roles.get(victim == Role.FOLLOWER ? Role.LEADER : Role.FOLLOWER));
    changes.requireProgress(survivor);
    fixture.start(roles.get(victim));
  }

  private void awaitLogged(Step step, Executable change) throws Throwable {
    try (Closer closer = Closer.create()) {
      List<BufferedReader> logs = new ArrayList<>();
      for (NodeConfig node : fixture.cluster.nodes()) {
        if (Files.exists(node.path("logs/voter.log"))) {
          BufferedReader log =
              closer.register(Files.newBufferedReader(node.path("logs/voter.log")));
          log.transferTo(Writer.nullWriter());
          logs.add(log);
        }
      }
      change.execute();
      long deadline = System.nanoTime() + StorageTestCluster.TIMEOUT.toNanos();
      while (logs.stream().flatMap(BufferedReader::lines).noneMatch(step.line.asPredicate())) {
        assertThat(deadline - System.nanoTime()).as("the time left for %s", step).isPositive();
        Thread.sleep(1);
      }
    }
  }
}
