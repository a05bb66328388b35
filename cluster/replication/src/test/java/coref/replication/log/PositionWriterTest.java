package coref.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import coref.rpc.Scheduler;
import coref.store.log.Cut.StreamPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways and the writer of their positions, with a simulated clock, network and ZooKeeper. */
class PositionWriterTest {
  private static final int COMMIT_MILLIS = 5;

  private record Znode(int version, long entries, boolean sealed) {}

  private final Scheduler scheduler = new SimulatedScheduler();
  private final Random random = new Random(1);
  private final List<Znode> streams = new ArrayList<>();
  private final Map<String, PositionWriter> writers = new HashMap<>();
  private final List<PositionUpdate> acknowledgedTooEarly = new ArrayList<>();
  private double faults;
  private int transactions;
  private int acknowledged;

  @Test
  void aThousandStreamsShareAboutFortyTransactionsASecond() {
    run(1_000, Duration.ofSeconds(2));

    assertThat(transactions).isLessThan(90);
    assertThat(acknowledged).isGreaterThan(70_000);
  }

  @Test
  void aLoneStreamWaitsForNoInterval() {
    run(1, Duration.ofSeconds(1));

    assertThat(acknowledged).isGreaterThan(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void whatIsAcknowledgedIsRecordedWhateverFails(int seed) {
    random.setSeed(seed);
    faults = 0.01;
    run(10, Duration.ofSeconds(120));

    assertThat(acknowledgedTooEarly).isEmpty();
    assertThat(acknowledged).isGreaterThan(10_000);
  }

  @Test
  void aSilentWriterDelaysOneAppendOfEachGateway() {
    writers.put("first", new PositionWriter(updates -> new CompletableFuture<>(), scheduler));
    run(3, PositionForwarder.TIMEOUT.plusSeconds(1));

    assertThat(acknowledged).isGreaterThan(300);
  }

  private void run(int gateways, Duration time) {
    LogForwarder.WriterClient network =
        (writer, request) ->
            deliver(request)
                .thenCompose(
                    writers.computeIfAbsent(
                            writer, id -> new PositionWriter(this::record, scheduler))
                        ::answer)
                .thenCompose(this::deliver);
    for (int gateway = 0; gateway < gateways; gateway++) {
      beginStream(
          new PositionForwarder(
              () -> Optional.of(fails() ? "second" : "first"), network, scheduler, 1));
    }
    scheduler.sleep(time);
  }

  private void beginStream(PositionForwarder gateway) {
    streams.add(new Znode(0, 0, false));
    append(gateway, streams.size() - 1, 0);
  }

  /** Appends one entry after another, and begins a new stream after any failure. */
  private void append(PositionForwarder gateway, int stream, int version) {
    PositionUpdate update = new PositionUpdate(stream, version, new StreamPosition(version + 1, 0));
    var unused =
        gateway
            .offer(update)
            .thenCompose(recorded -> recorded ? after(0) : record(List.of(update)))
            .whenComplete(
                (done, failure) -> {
                  if (failure != null) {
                    beginStream(gateway);
                    return;
                  }
                  acknowledged++;
                  Znode found = streams.get(stream);
                  if (found.entries != update.position().entries()) {
                    acknowledgedTooEarly.add(update);
                  }
                  if (fails()) {
                    streams.set(stream, new Znode(found.version + 1, found.entries, true));
                  }
                  append(gateway, stream, version + 1);
                });
  }

  /** A transaction may fail before it takes effect, or after. */
  private CompletableFuture<Void> record(List<PositionUpdate> updates) {
    return after(COMMIT_MILLIS)
        .thenRun(
            () -> {
              transactions++;
              failIf(fails());
              updates.forEach(it -> failIf(streams.get((int) it.stream()).version != it.version()));
              for (PositionUpdate it : updates) {
                streams.set(
                    (int) it.stream(), new Znode(it.version() + 1, it.position().entries(), false));
              }
              failIf(fails());
            });
  }

  /** A message may be refused, or take longer than anybody waits. */
  private CompletableFuture<byte[]> deliver(byte[] message) {
    return after(fails() ? random.nextInt(20_000) : 1)
        .thenRun(() -> failIf(fails()))
        .thenApply(arrived -> message);
  }

  private CompletableFuture<Void> after(int millis) {
    CompletableFuture<Void> due = new CompletableFuture<>();
    scheduler.schedule(Duration.ofMillis(millis), () -> due.complete(null));
    return due;
  }

  private boolean fails() {
    return random.nextDouble() < faults;
  }

  private static void failIf(boolean condition) {
    if (condition) {
      throw new IllegalStateException("a simulated failure");
    }
  }
}
