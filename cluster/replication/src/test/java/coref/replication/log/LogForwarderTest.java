package coref.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.ClusterMembers;
import coref.model.mentions.Mention;
import coref.rpc.Scheduler;
import coref.store.log.Cut;
import coref.store.log.LogEntry;
import coref.store.log.Precondition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways and their writers in one process, with a simulated clock, network and log. */
class LogForwarderTest {
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  private final Map<Long, List<LogEntry>> streams = new HashMap<>();
  private final Set<String> durable = new HashSet<>();
  private final List<LogForwarder> gateways = new ArrayList<>();
  private final Random random = new Random(1);
  private double faults;
  private int acknowledged;
  private int refused;

  private final Scheduler scheduler = new SimulatedScheduler();

  private final class SimulatedStream implements StreamAppender {
    private final long id = gateways.size();
    private final UnpublishedAppends unpublished = new UnpublishedAppends();

    @Override
    public CompletableFuture<EntryAddress> store(LogEntry batch, Precondition precondition) {
      return after(5)
          .thenApply(
              due -> {
                failSometimes();
                streams.computeIfAbsent(id, absent -> new ArrayList<>()).add(batch);
                batch.forEach(mention -> durable.add(mention.id()), decision -> {});
                failSometimes();
                return new EntryAddress(id, streams.get(id).size() - 1);
              });
    }

    @Override
    public void count(EntryAddress stored, int mentions) {
      unpublished.add(stored, mentions);
    }

    @Override
    public long backlog(Cut published) {
      return unpublished.mentionsBeyond(published);
    }

    @Override
    public void close() {}
  }

  @Test
  void aThousandGatewaysShareThreeStreamsAndAboutFiftyCommitsASecond() {
    start(1_000);
    feed(460, 10);

    assertThat(acknowledged).isEqualTo(4_600);
    assertThat(streams).hasSize(Writers.COUNT);
    assertThat(streams.values().stream().mapToInt(List::size).sum()).isLessThan(550);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void whatIsAcknowledgedIsDurableAndCountedOnceWhateverFails(int seed) {
    random.setSeed(seed);
    faults = 0.02;
    start(100);
    feed(50, 60);

    assertThat(acknowledged + refused).isEqualTo(3_000);
    assertThat(refused).as("only the failures of a gateway's own stream").isBetween(1, 150);
    assertThat(backlog(Cut.EMPTY)).isEqualTo(acknowledged);
    assertThat(backlog(cutBeforeLast(1))).isPositive();
    assertThat(backlog(cutBeforeLast(0))).isZero();
  }

  @Test
  void aClientThatSendsOneRequestAfterAnotherSoonWaitsForNoWriter() {
    start(10);
    for (int i = 0; i < 1_000; i++) {
      scheduler.await(gateways.get(9).append(mentions(i, 1)));
    }
    assertThat(Duration.ofNanos(scheduler.nanoTime())).isLessThan(Duration.ofSeconds(6));
  }

  @Test
  void theEndOfALargeRequestFollowsItsStart() {
    start(10);
    for (int count : List.of(10_000, 1)) {
      scheduler.await(gateways.get(9).append(mentions(0, count)));
    }
    assertThat(streams).containsOnlyKeys(9L);
  }

  private void start(int nodes) {
    List<ClusterMember> all = new ArrayList<>();
    for (int node = 0; node < nodes; node++) {
      all.add(
          new ClusterMember(
              "n%04d".formatted(node), NodeAddress.parse("h" + node + ":7700"), "", true, false));
    }
    ClusterMembers members = new ClusterMembers(all, List.of(all.get(0).address()));
    Map<String, LogWriter> writers = new HashMap<>();
    LogForwarder.WriterClient network =
        (writer, request) ->
            deliver(request).thenCompose(writers.get(writer)::answer).thenCompose(this::deliver);
    for (ClusterMember member : all) {
      StreamAppender own = new SimulatedStream();
      writers.put(member.id(), new LogWriter(own, scheduler));
      Optional<String> writer = Writers.among(members).ofMentions(member.id());
      gateways.add(new LogForwarder(own, () -> writer, network, scheduler, TIMEOUT));
    }
  }

  private void feed(int requestsPerSecond, int seconds) {
    for (int i = 0; i < requestsPerSecond * seconds; i++) {
      String id = "m" + i;
      var unused =
          gateways
              .get(random.nextInt(gateways.size()))
              .append(mentions(i, 1))
              .whenComplete(
                  (done, failure) -> {
                    refused += failure == null ? 0 : 1;
                    acknowledged += failure == null && durable.contains(id) ? 1 : 0;
                  });
      scheduler.sleep(Duration.ofSeconds(1).dividedBy(requestsPerSecond));
    }
    scheduler.sleep(TIMEOUT.multipliedBy(2));
  }

  private static LogEntry mentions(int first, int count) {
    return LogEntry.of(
            IntStream.range(first, first + count)
                .mapToObj(i -> Mention.tombstone("m" + i))
                .toList())
        .get(0);
  }

  /** A message may be refused, or take longer than anybody waits. */
  private CompletableFuture<byte[]> deliver(byte[] message) {
    return after(random.nextDouble() < faults ? random.nextInt(100_000) : 1)
        .thenRun(this::failSometimes)
        .thenApply(arrived -> message);
  }

  private CompletableFuture<Void> after(int millis) {
    CompletableFuture<Void> due = new CompletableFuture<>();
    scheduler.schedule(Duration.ofMillis(millis), () -> due.complete(null));
    return due;
  }

  private void failSometimes() {
    if (random.nextDouble() < faults) {
      throw new IllegalStateException("a simulated failure");
    }
  }

  private long backlog(Cut published) {
    return gateways.stream().mapToLong(gateway -> gateway.backlog(published)).sum();
  }

  private Cut cutBeforeLast(int entries) {
    SortedMap<Long, Cut.StreamPosition> positions = new TreeMap<>();
    streams.forEach(
        (id, all) -> positions.put(id, new Cut.StreamPosition(all.size() - entries, 0)));
    return new Cut(positions);
  }
}
