package coref.replication.storage;

import static coref.replication.storage.LastPacketsAgent.Reach.COMMIT;
import static coref.replication.storage.LastPacketsAgent.Reach.NEXT_PROPOSAL;
import static coref.replication.storage.LastPacketsAgent.Reach.NOTHING;
import static coref.replication.storage.LastPacketsAgent.Reach.PROPOSAL;
import static coref.replication.storage.StorageTestCluster.await;

import coref.common.DurableFiles;
import coref.config.NodeConfig;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.replication.storage.LastPacketsAgent.Reach;
import coref.replication.storage.VoterChanges.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The leader dies in the middle of a change of the voters, when one follower has heard more of it
 * than the rest. They must commit and answer without it. It then returns with its own disk, an old
 * copy or an empty one, and the change must end with nothing lost.
 */
@EnabledOnOs(OS.LINUX)
@Tag("slow")
class TornVoterChangeTest {
  /** For the acknowledgements, and the commit if they are enough. */
  private static final long COMMIT_MILLIS = 1_000;

  private enum Disk {
    OWN,
    OLD,
    EMPTY
  }

  /** What one follower hears, what the rest do, and what the leader returns with. */
  private record Death(Reach one, Reach rest, Disk disk) {}

  private static final List<Death> DEATHS =
      List.of(
          new Death(NEXT_PROPOSAL, PROPOSAL, Disk.EMPTY),
          new Death(COMMIT, PROPOSAL, Disk.OLD),
          new Death(PROPOSAL, NOTHING, Disk.OWN));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private StorageTestCluster fixture;
  private VoterChanges changes;

  @AfterEach
  void stop() throws Exception {
    fixture.close();
  }

  @Test
  void threeVotersGrowToFour() throws Exception {
    grow(4);
  }

  @Test
  void fourVotersGrowToFive() throws Exception {
    grow(5);
  }

  @Test
  void oneOfFourVotersIsDrained() throws Exception {
    drain(4, List.of(Role.LEAVING, Role.FOLLOWER));
  }

  @Test
  void oneOfFiveVotersIsDrained() throws Exception {
    drain(5, List.of(Role.LEAVING, Role.FOLLOWER));
  }

  @Test
  void aDrainedVoterIsReplaced() throws Exception {
    drain(6, List.of(Role.LEAVING, Role.NEWCOMER, Role.FOLLOWER));
  }

  private void up(int nodes) throws Exception {
    fixture = new StorageTestCluster(dir.resolve("cluster"), VoterChanges.NEVER_LOST_SECONDS);
    fixture.settings = Map.of("voter-java-options", LastPacketsAgent.option(choices()));
    changes = new VoterChanges(fixture);
    fixture.up(nodes);
  }

  private void grow(int voters) throws Exception {
    up(voters);
    for (Role ahead : List.of(Role.NEWCOMER, Role.FOLLOWER)) {
      for (Death death : DEATHS) {
        int newcomer = changes.awaitVoters(voters).get(Role.LEAVING);
        changes.setDraining(newcomer, true);
        Map<Role, Integer> roles = changes.awaitVoters(voters - 1);
        prepare(roles, ahead, death);
        changes.setDraining(newcomer, false);
        killLeader(roles, death.disk);
      }
    }
    changes.requireProgress(fixture.node(changes.awaitVoters(voters).get(Role.LEADER)));
  }

  private void drain(int nodes, List<Role> aheadInTurn) throws Exception {
    up(nodes);
    for (Role ahead : aheadInTurn) {
      for (Death death : DEATHS) {
        Map<Role, Integer> roles = changes.awaitVoters(Math.min(nodes, VoterEnsemble.VOTERS));
        prepare(roles, ahead, death);
        changes.setDraining(roles.get(Role.LEAVING), true);
        killLeader(roles, death.disk);
        NodeConfig leaving = fixture.node(roles.get(Role.LEAVING));
        await("the drain", () -> VoterEnsemble.known(leaving).idOf(leaving.address()).isEmpty());
        changes.requireProgress(fixture.node(changes.awaitVoters(nodes - 1).get(Role.LEADER)));
        changes.setDraining(roles.get(Role.LEAVING), false);
      }
    }
  }

  private void prepare(Map<Role, Integer> roles, Role ahead, Death death) throws Exception {
    System.out.printf("The %s is ahead in %s, of %s%n", ahead, death, roles);
    NodeConfig leader = fixture.node(roles.get(Role.LEADER));
    DurableFiles.deleteTree(oldDisk());
    FileUtils.copyDirectory(leader.path("voter").toFile(), oldDisk().toFile());

    VoterEnsemble voters = StorageTestCluster.retry(() -> changes.votersOf(leader));
    if (roles.containsKey(Role.NEWCOMER)) {
      voters = voters.joinedBy(fixture.node(roles.get(Role.NEWCOMER)).address());
    }
    long first = voters.idOf(fixture.node(roles.get(ahead)).address()).orElseThrow();
    Files.createDirectories(choices());
    for (long id : voters.all().keySet()) {
      Reach reach = id == first ? death.one : death.rest;
      Files.writeString(choices().resolve(Long.toString(id)), reach.name());
    }
  }

  /** It falls silent, as a machine without power does. */
  private void killLeader(Map<Role, Integer> roles, Disk disk) throws Exception {
    int leader = roles.get(Role.LEADER);
    long group = -fixture.status(leader).pid();
    await("the change", () -> Files.exists(choices().resolve(LastPacketsAgent.PROPOSED)));
    Thread.sleep(COMMIT_MILLIS);
    StorageTestCluster.signal("STOP", group);
    DurableFiles.deleteTree(choices());

    changes.requireProgress(fixture.node(roles.get(Role.FOLLOWER)));

    fixture.kill(leader);
    Path files = fixture.node(leader).path("voter");
    if (disk != Disk.OWN) {
      DurableFiles.deleteTree(files);
    }
    if (disk == Disk.OLD) {
      Files.move(oldDisk(), files);
    }
    fixture.start(leader);
  }

  private Path choices() {
    return dir.resolve("choices");
  }

  private Path oldDisk() {
    return dir.resolve("old");
  }
}
