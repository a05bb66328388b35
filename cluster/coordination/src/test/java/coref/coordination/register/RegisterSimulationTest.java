package coref.coordination.register;

import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.coordination.register.RegisterReader.RelayChoice;
import coref.coordination.register.SimulatedRegisters.Bug;
import coref.coordination.register.SimulatedRegisters.Host;
import coref.coordination.zookeeper.VoterEnsemble;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Random faults strike three to five registers, while gateways read and announce. */
class RegisterSimulationTest {
  private static final int SEEDS = Integer.getInteger("seeds", 300);

  /** That of a large cluster. */
  private static final int RELAY_INTERVAL_MILLIS = 20;

  @Test
  void readsNeverGoBackAndNeedNoLeader() {
    for (long seed = 0; seed < SEEDS; seed++) {
      assertThat(new Run(seed, Bug.NONE, 0).violations()).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void readsThroughRelaysNeverGoBackAndNeedNoLeader() {
    for (long seed = 0; seed < SEEDS; seed++) {
      assertThat(new Run(seed, Bug.NONE, 2).violations()).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void readsThatOverlapAtOneGatewayNeverGoBack() {
    for (long seed = 0; seed < SEEDS; seed++) {
      Run run = new Run(seed, Bug.NONE, 2);
      run.bursts = true;
      assertThat(run.violations()).as("seed %d", seed).isEmpty();
    }
  }

  @Test
  void theVotersLoadDoesNotFollowTheReads() {
    Run run = new Run(2, Bug.NONE, 1, 100);
    int few = run.questionsInASecond(200);
    assertThat(run.questionsInASecond(2000)).isLessThan(few * 3 / 2).isLessThan(700);
  }

  @Test
  void readsGoOnWhileTheRelayIsPausedAndOnceItIsDead() {
    Run run = new Run(2, Bug.NONE, 1, 100);
    run.questionsInASecond(200);
    run.gateways.get(0).suspend(1500);
    run.questionsInASecond(200);
    run.cluster.run(5000);
    assertThat(run.questionsInASecond(2000)).as("the relay is used again").isLessThan(700);
    run.gateways.get(0).dead = true;
    for (int second = 0; second < 6; second++) {
      run.questionsInASecond(200);
    }
  }

  @Test
  void aBusyGatewaysReadsWaitForOneOfTheRelaysRoundsAndNotForTwo() {
    Run run = new Run(2, Bug.NONE, 2, 6);
    List<Long> waits = run.waitsOfBusyGateways();
    assertThat(waits.get(waits.size() / 2)).isLessThanOrEqualTo(RELAY_INTERVAL_MILLIS);
    assertThat(run.cluster.questions).as("three for each of 250 rounds").isLessThan(800);
  }

  @Test
  void gatewaysLeaveARelayThatOftenStalls() {
    Run run = new Run(2, Bug.NONE, 2, 6);
    Host stalling = run.gateways.get(0);
    for (int at = 0; at < 5000; at += 200) {
      run.cluster.after(at, () -> stalling.suspend(60));
    }
    List<Long> waits = run.waitsOfBusyGateways();
    assertThat(waits.get(waits.size() * 99 / 100)).isLessThan(2 * RELAY_INTERVAL_MILLIS);
    assertThat(run.cluster.relayed.count(stalling.address)).isLessThan(waits.size() / 10);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void aPlantedBugIsFound(Bug bug) {
    int relays = bug == Bug.RELAY_GIVES_ITS_LAST_READ ? 2 : 0;
    assertThat(
            LongStream.range(0, SEEDS)
                .anyMatch(it -> !new Run(it, bug, relays).violations().isEmpty()))
        .isTrue();
  }

  private static final class Run {
    private final SimulatedRegisters cluster;
    private final List<Host> gateways = new ArrayList<>();
    private final List<RegisterReader> readers = new ArrayList<>();
    private final List<String> violations = new ArrayList<>();
    private final Set<Long> lost = new HashSet<>();

    private boolean bursts;

    /** The newest transaction that has been read or announced. */
    private long floor;

    /** What the nodes' files say, which may be long out of date. */
    private VoterEnsemble knownVoters;

    Run(long seed, Bug bug, int relays) {
      this(seed, bug, relays, 3 + relays);
    }

    Run(long seed, Bug bug, int relays, int size) {
      cluster = new SimulatedRegisters(seed, 3 + (int) (seed % 3), bug);
      knownVoters = ensemble();
      for (int i = 0; i < size; i++) {
        readers.add(cluster.addGateway(() -> knownVoters));
      }
      gateways.addAll(cluster.gateways.values());
      List<NodeAddress> first = gateways.stream().limit(relays).map(it -> it.address).toList();
      readers.forEach(reader -> reader.useRelays(() -> first));
    }

    /** All gateways but the first read at this rate, and each read has to succeed in 80 ms. */
    int questionsInASecond(int reads) {
      cluster.faulty = false;
      int before = cluster.questions;
      for (int i = 0; i < reads; i++) {
        int gateway = 1 + i % (readers.size() - 1);
        cluster.after(
            i * 1000L / reads,
            () -> {
              CompletableFuture<RegisterValue> read = readers.get(gateway).read();
              cluster.after(80, () -> assertThat(read).isCompleted());
            });
      }
      cluster.run(1100);
      return cluster.questions - before;
    }

    /** Sorted. All but the two relays read 67 times a second, for five seconds. */
    List<Long> waitsOfBusyGateways() {
      cluster.faulty = false;
      List<Long> waits = new ArrayList<>();
      for (RegisterReader reader : readers) {
        reader.useRelays(pacedAsInALargeCluster(2));
      }
      for (RegisterReader reader : readers.subList(2, readers.size())) {
        for (int at = cluster.random.nextInt(15); at < 5000; at += 15) {
          cluster.after(
              at,
              () -> {
                long began = cluster.now;
                var unused = reader.read().thenRun(() -> waits.add(cluster.now - began));
              });
        }
      }
      cluster.run(5200);
      assertThat(waits).hasSizeGreaterThanOrEqualTo(333 * (readers.size() - 2));
      Collections.sort(waits);
      return waits;
    }

    private RelayChoice pacedAsInALargeCluster(int relays) {
      return new RelayChoice() {
        @Override
        public List<NodeAddress> forNextRead() {
          return gateways.stream().limit(relays).map(it -> it.address).toList();
        }

        @Override
        public long intervalMillis() {
          return RELAY_INTERVAL_MILLIS;
        }
      };
    }

    List<String> violations() {
      for (int step = 0; step < 400; step++) {
        step();
        cluster.run(cluster.random.nextInt(60));
      }
      readDuringAnElection();
      return violations;
    }

    private void step() {
      switch (cluster.random.nextInt(40)) {
        case 0, 1 -> cluster.restart(any(cluster.machines));
        case 2 -> cluster.voters.get(any(cluster.machines)).suspend(cluster.random.nextInt(3_000));
        case 3 -> any(gateways).suspend(cluster.random.nextInt(3_000));
        case 4 -> withoutCommits(() -> cluster.term++);
        case 5 -> replaceAVoter();
        case 6, 7 -> loseTheLastWriteWithTwoDisks();
        case 8, 9 -> reload(any(ensemble().voters()));
        case 10, 11 -> write(); // The writer dies before it announces.
        case 12, 13, 14, 15, 16 -> {
          write();
          check(any(readers).announce(), cluster.newest().version().zxid());
        }
        default -> {
          if (bursts) {
            readInABurst(any(readers));
          } else {
            check(any(readers).read(), floor);
          }
        }
      }
    }

    /** So that one gateway's reads overlap. */
    private void readInABurst(RegisterReader reader) {
      for (int i = 0; i < 5; i++) {
        cluster.after(
            cluster.random.nextInt(100),
            () -> {
              CompletableFuture<RegisterValue> read = reader.read();
              check(read, floor);
              check(read.thenCompose(value -> lastReadSoon(reader)), floor);
            });
      }
    }

    /** A request that has had its token checked goes by that for its epoch. */
    private CompletableFuture<RegisterValue> lastReadSoon(RegisterReader reader) {
      CompletableFuture<RegisterValue> value = new CompletableFuture<>();
      cluster.after(cluster.random.nextInt(100), () -> value.complete(reader.lastRead()));
      return value;
    }

    private void check(CompletableFuture<RegisterValue> round, long atLeast) {
      Set<Long> lostBefore = Set.copyOf(lost);
      var unused =
          round.thenAccept(
              value -> {
                long found = value.version().zxid();
                if ((found < atLeast && !lost.contains(atLeast)) || lostBefore.contains(found)) {
                  violations.add("found %d after %d; lost are %s".formatted(found, atLeast, lost));
                }
                floor = lost.contains(found) ? floor : Math.max(floor, found);
              });
    }

    private void write() {
      if (cluster.commits) {
        cluster.commit(ensemble());
      }
    }

    private void reload(NodeAddress machine) {
      var voter = cluster.voters.get(machine);
      voter.execute(
          () -> {
            var unused = voter.register.ask(true, List.of());
          });
    }

    private void withoutCommits(Runnable atTheEnd) {
      if (cluster.commits) {
        cluster.commits = false;
        cluster.after(
            cluster.random.nextInt(300),
            () -> {
              atTheEnd.run();
              cluster.commits = true;
            });
      }
    }

    /** Only a bare majority hears of it, and the replaced voter runs on. */
    private void replaceAVoter() {
      if (!cluster.commits) {
        return;
      }
      VoterEnsemble old = ensemble();
      NodeAddress spare =
          any(cluster.machines.stream().filter(it -> !old.voters().contains(it)).toList());
      VoterEnsemble next = old.without(any(old.voters())).joinedBy(spare).promoted();
      for (NodeAddress voter : some(old.voters(), old.quorum())) {
        cluster.voters.get(voter).acceptedVoters = old.version() + 1;
      }
      withoutCommits(
          () -> cluster.commit(new VoterEnsemble(old.version() + 1, next.byId(), next.joining())));
    }

    /** Such as a change of users that was in force, but not yet confirmed. */
    private void loseTheLastWriteWithTwoDisks() {
      int last = cluster.history.size() - 1;
      if (cluster.commits
          && ensemble().size() == 3
          && last > 0
          && cluster.history.get(last - 1).voters().equals(ensemble())) {
        lost.add(cluster.history.remove(last).version().zxid());
        floor = Math.min(floor, cluster.newest().version().zxid());
        some(ensemble().voters(), 2).forEach(cluster::restart);
        cluster.term++;
      }
    }

    /** The leader dies with a minority, when only one of the others has the newest value. */
    private void readDuringAnElection() {
      cluster.faulty = false;
      knownVoters = ensemble();
      for (int i = 0; i < 3; i++) {
        cluster.run(10_000);
        readers.forEach(reader -> check(reader.announce(), floor));
      }
      cluster.run(1_000);
      write();
      List<NodeAddress> voters = some(ensemble().voters(), ensemble().size());
      reload(voters.get(0));
      cluster.run(100);
      cluster.commits = false;
      voters.stream().skip(ensemble().quorum()).forEach(it -> cluster.voters.get(it).dead = true);
      for (int i = 0; i < 20; i++) {
        CompletableFuture<RegisterValue> read = any(readers).read();
        check(read, floor);
        cluster.run(50);
        if (!read.isDone() || read.isCompletedExceptionally()) {
          violations.add("a read waited for the election");
        }
      }
    }

    private VoterEnsemble ensemble() {
      return cluster.newest().voters();
    }

    private <T> T any(List<T> items) {
      return items.get(cluster.random.nextInt(items.size()));
    }

    private <T> List<T> some(List<T> items, int count) {
      List<T> shuffled = new ArrayList<>(items);
      Collections.shuffle(shuffled, cluster.random);
      return shuffled.subList(0, count);
    }
  }
}
