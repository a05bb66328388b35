package coref.server.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AuditForwarderTest {
  private final List<CompletableFuture<Void>> sent = new ArrayList<>();
  private final List<CompletableFuture<Void>> storedHere = new ArrayList<>();
  private long now;
  private final AuditForwarder forwarder =
      new AuditForwarder(entry -> Optional.of(pending(sent)), () -> now);

  @Test
  void aReadWaitsUntilSomeGatewayHasStoredItsEntry() {
    CompletableFuture<Void> forwarded = read();
    assertThat(forwarded).isNotDone();
    sent.get(0).complete(null);
    assertThat(forwarded).isCompleted();
    assertThat(storedHere).isEmpty();

    CompletableFuture<Void> refused = read();
    sent.get(1).completeExceptionally(new IOException());
    assertThat(refused).isNotDone();
    storedHere.get(0).completeExceptionally(new IOException());
    assertThat(refused).isCompletedExceptionally();
  }

  @Test
  void aWriterThatHasFailedIsAvoidedForAWhile() {
    var unused = read();
    sent.get(0).completeExceptionally(new IOException());
    unused = read();
    assertThat(sent).hasSize(1);
    assertThat(storedHere).hasSize(2);

    now += AuditForwarder.BACKOFF.toNanos();
    unused = read();
    assertThat(sent).hasSize(2);
  }

  private CompletableFuture<Void> read() {
    return forwarder.forward(new byte[1], entry -> pending(storedHere));
  }

  private static CompletableFuture<Void> pending(List<CompletableFuture<Void>> calls) {
    calls.add(new CompletableFuture<>());
    return calls.get(calls.size() - 1);
  }
}
