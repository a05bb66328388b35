package coref.distributor.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import coref.store.BlobStore;
import coref.store.Storage;
import coref.store.log.Cut;
import coref.store.snapshot.DataLoss;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ReadablePartsTest {
  private static final DataLoss LOSS =
      new DataLoss(
          1, List.of(new DataLoss.LostLedger(7, DataLoss.Kind.RECORD, 0, null, List.of())));

  private final ReadableParts.RestartCounts restarts = new ReadableParts.RestartCounts();
  private final Map<String, Integer> damaged = new HashMap<>(Map.of("a", 0));
  private boolean isSound;

  @Test
  void aDamagedCopyThatReturnsOrChangesRestartsTheSalvage() throws IOException {
    assertThat(restartsIf(() -> {})).isFalse();
    assertThat(restartsIf(() -> damaged.put("b", 1))).isTrue();
    assertThat(restartsIf(() -> damaged.put("a", 2))).isTrue();
    assertThat(restartsIf(() -> damaged.remove("a"))).isFalse();
  }

  @Test
  void noiseRestartsItOnlySoOftenAndHidesNoOtherReturn() throws IOException {
    Runnable noise = () -> damaged.merge("a", 1, Integer::sum);
    for (int attempt = 0; attempt < 10; attempt++) {
      assertThat(restartsIf(noise)).isEqualTo(attempt < 3);
    }
    assertThat(restartsIf(() -> damaged.put("b", 0))).isTrue();
    assertThat(restartsIf(() -> isSound = true)).isTrue();
  }

  private boolean restartsIf(Runnable meanwhile) throws IOException {
    BlobStore blobs = fake(BlobStore.class, (proxy, method, arguments) -> read(arguments[2]));
    Storage storage = fake(Storage.class, (proxy, method, arguments) -> blobs);
    ReadableParts readable = new ReadableParts(storage, LOSS, Cut.EMPTY, Cut.EMPTY);
    meanwhile.run();
    try {
      readable.requireNoMore(restarts);
      return false;
    } catch (IOException e) {
      return true;
    }
  }

  private Void read(Object consumer) throws IOException {
    BlobStore.PartConsumer parts = (BlobStore.PartConsumer) consumer;
    if (isSound) {
      parts.accept(1, new byte[1]);
    }
    for (var copy : damaged.entrySet()) {
      parts.acceptDamaged(copy.getKey(), 0, new byte[] {copy.getValue().byteValue()});
    }
    return null;
  }

  private static <T> T fake(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
