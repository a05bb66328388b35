package coref.server.shards;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.rpc.BusyException;
import coref.rpc.EventLoop;
import coref.server.shards.HedgedReads.ReplicaRead;
import coref.server.shards.HedgedReads.Timeouts;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HedgedReadsTest {
  private static final Duration SOON = Duration.ofMillis(5);
  private static final Duration NEVER = Duration.ofHours(1);

  private final EventLoop loop = new EventLoop();
  private final AtomicLong nanos = new AtomicLong();
  private final HedgedReads reads = new HedgedReads(loop, "self", NEVER, nanos::get);
  private final List<String> asked = new CopyOnWriteArrayList<>();

  private final CompletableFuture<byte[]> stalled = new CompletableFuture<>();

  @AfterEach
  void stop() {
    loop.close();
  }

  private String read(Timeouts timeout, String... nodes) throws Exception {
    return new String(reads.read(List.of(nodes), timeout, this::ask).get(1, MINUTES), UTF_8);
  }

  private CompletableFuture<byte[]> ask(String node) {
    asked.add(node);
    return switch (node) {
      case "paused" -> new CompletableFuture<>();
      case "stalled" -> stalled;
      case "dead" -> failedFuture(new IOException("refused"));
      case "busy" -> failedFuture(new BusyException());
      default -> completedFuture(node.getBytes(UTF_8));
    };
  }

  @Test
  void aCopyThatAnswersIsTheOnlyOneAsked() throws Exception {
    assertThat(read(new Timeouts(NEVER, NEVER), "a", "b")).isEqualTo("a");
    assertThat(asked).containsExactly("a");
  }

  /** Begins a read of each shard, which is given by its holders, and waits for them all. */
  private void readTogether(Timeouts timeout, String... shards) throws Exception {
    CompletableFuture.supplyAsync(
            () ->
                Stream.of(shards)
                    .map(holders -> reads.read(List.of(holders.split(" ", -1)), timeout, this::ask))
                    .toArray(CompletableFuture[]::new),
            loop)
        .thenCompose(CompletableFuture::allOf)
        .get(1, MINUTES);
  }

  @Test
  void thisNodesOwnCopyGoesFirst() throws Exception {
    assertThat(read(new Timeouts(NEVER, NEVER), "a", "self")).isEqualTo("self");
  }

  @Test
  void aNodeThatLostIsAskedLastForItsOtherShardsToo() throws Exception {
    read(new Timeouts(SOON, NEVER), "paused", "a");
    asked.clear();
    readTogether(new Timeouts(NEVER, NEVER), "paused a", "paused b", "paused c");
    assertThat(asked).containsExactly("a", "b", "c");
  }

  @Test
  void eachOfAPausedNodesReadsGoesToItsOwnOtherCopy() throws Exception {
    readTogether(new Timeouts(SOON, NEVER), "paused a", "paused b");
    assertThat(asked).containsExactly("paused", "paused", "a", "b");
  }

  @Test
  void aSuspicionEnds() throws Exception {
    assertThat(read(new Timeouts(SOON, NEVER), "stalled", "b")).isEqualTo("b");
    nanos.addAndGet(NEVER.toNanos());
    stalled.complete("stalled".getBytes(UTF_8));
    assertThat(read(new Timeouts(NEVER, NEVER), "stalled", "b")).isEqualTo("stalled");
  }

  @Test
  void aNodeThatKeepsLosingIsTriedLessAndLessOften() throws Exception {
    List<Integer> tried = new ArrayList<>();
    for (int turn = 0; turn < 50; turn++) {
      asked.clear();
      read(new Timeouts(SOON, NEVER), "paused", "b");
      if (asked.contains("paused")) {
        tried.add(turn);
      }
      nanos.addAndGet(NEVER.toNanos());
    }
    assertThat(tried).containsExactly(0, 1, 3, 7, 15, 31, 47);
  }

  @Test
  void anAnswerInTimeMakesTheNextSuspicionShortAgain() throws Exception {
    for (boolean answers : List.of(false, true, false, true)) {
      ReplicaRead attempt = node -> ask(node.equals("a") && !answers ? "dead" : node);
      byte[] winner =
          reads.read(List.of("a", "b"), new Timeouts(NEVER, NEVER), attempt).get(1, MINUTES);
      assertThat(winner).asString(UTF_8).isEqualTo(answers ? "a" : "b");
      nanos.addAndGet(NEVER.toNanos());
    }
  }

  private String readWithStandby(Duration deadline, String... nodes) throws Exception {
    var answer =
        reads.read(
            List.of(nodes), () -> Optional.of("third"), new Timeouts(SOON, deadline), this::ask);
    return new String(answer.get(1, MINUTES), UTF_8);
  }

  @Test
  void theStandbyAnswersForTwoCopiesThatAreSilentOrDead() throws Exception {
    assertThat(readWithStandby(Duration.ofSeconds(1), "paused", "stalled")).isEqualTo("third");
    assertThat(readWithStandby(Duration.ofSeconds(1), "dead", "paused")).isEqualTo("third");
    assertThat(readWithStandby(NEVER, "dead", "dead")).isEqualTo("third");
  }

  @Test
  void theStandbyIsSparedWhileACopyAnswersOrIsMerelyBusy() throws Exception {
    assertThat(readWithStandby(NEVER, "paused", "b")).isEqualTo("b");
    assertThatThrownBy(() -> readWithStandby(NEVER, "busy", "busy"))
        .hasCauseInstanceOf(IOException.class);
    assertThat(asked).doesNotContain("third");
  }

  @Test
  void aDeadCopyIsNotWaitedFor() throws Exception {
    assertThat(read(new Timeouts(NEVER, NEVER), "dead", "b")).isEqualTo("b");
  }

  @Test
  void aPausedCopyIsOvertakenAndThenAskedLast() throws Exception {
    assertThat(read(new Timeouts(SOON, NEVER), "paused", "b")).isEqualTo("b");
    assertThat(read(new Timeouts(NEVER, NEVER), "paused", "b")).isEqualTo("b");
    assertThat(asked).containsExactly("paused", "b", "b");
  }

  @Test
  void aCopyWhoseAnswerFollowsSoonIsForgiven() throws Exception {
    assertThat(read(new Timeouts(SOON, NEVER), "stalled", "b")).isEqualTo("b");
    assertThat(read(new Timeouts(NEVER, NEVER), "stalled", "c")).isEqualTo("c");
    stalled.complete("stalled".getBytes(UTF_8));
    assertThat(read(new Timeouts(NEVER, NEVER), "stalled", "b")).isEqualTo("stalled");
  }

  @Test
  void aBusyCopyIsPassedOverButNotTakenForLost() throws Exception {
    assertThat(read(new Timeouts(NEVER, NEVER), "busy", "b")).isEqualTo("b");
    assertThatThrownBy(() -> read(new Timeouts(NEVER, NEVER), "busy", "dead"))
        .hasCauseExactlyInstanceOf(IOException.class);
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // None of these reads is ever answered.
  void whenEveryReadIsLateOnlySomeAreAskedTwice() throws Exception {
    // Timers fire in order, so this one comes after every read's hedge and before its second.
    Timeouts timeout = new Timeouts(Duration.ofMillis(200), NEVER);
    List<String> nodes = List.of("paused", "paused");
    int many = 3 * HedgedReads.MAX_HEDGE_BURST;
    CompletableFuture<Integer> attempts = new CompletableFuture<>();
    loop.execute(
        () -> {
          Collections.nCopies(many, nodes).forEach(same -> reads.read(same, timeout, this::ask));
          loop.execute(() -> loop.vertx().setTimer(201, timer -> attempts.complete(asked.size())));
        });
    assertThat(attempts.get(1, MINUTES)).isEqualTo(many + HedgedReads.MAX_HEDGE_BURST);
  }

  @Test
  void aReadFailsOnceNoCopyCanAnswer() {
    assertThatThrownBy(() -> read(new Timeouts(NEVER, NEVER), "dead", "dead"))
        .hasCauseInstanceOf(HedgedReads.AllReplicasFailedException.class);
    assertThatThrownBy(() -> read(new Timeouts(SOON, SOON), "dead", "paused"))
        .hasCauseExactlyInstanceOf(IOException.class);
    assertThatThrownBy(() -> read(new Timeouts(NEVER, NEVER)))
        .hasCauseInstanceOf(IOException.class);
  }
}
