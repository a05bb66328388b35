package coref.workers.executor;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import coref.model.Model;
import coref.rpc.RpcClient.PeerAddress;
import coref.workers.protocol.ExchangeSettings;
import coref.workers.protocol.Transport;
import coref.workers.protocol.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ModelRelayTest {
  private static final byte[] MODEL = {1, 2, 3};

  private final List<ModelRelay> relays = new ArrayList<>();

  /** How often the storage is read when each of 1,000 workers loads the model. */
  private int storageReads(Transport transport) throws IOException {
    List<PeerAddress> nodes =
        IntStream.range(0, 1000).mapToObj(i -> new PeerAddress("n", i)).toList();
    View view = new View(new View.Id(1, 1, 1), nodes, 29, new int[0], 1, ExchangeSettings.STANDARD);
    AtomicInteger reads = new AtomicInteger();
    relays.clear();
    for (PeerAddress node : nodes) {
      ModelRelay relay =
          new ModelRelay(
              transport,
              address -> {
                reads.incrementAndGet();
                return MODEL;
              });
      relay.setParent(view.parentInRow(node.port()));
      relays.add(relay);
    }
    for (int node = nodes.size() - 1; node >= 0; node--) {
      assertThat(relays.get(node).read("7:" + Model.versionOf(MODEL))).isEqualTo(MODEL);
    }
    return reads.get();
  }

  @Test
  void onlyTheFirstOfEachRowReadsTheStorage() throws IOException {
    assertThat(storageReads((peer, method, address) -> relays.get(peer.port()).answer(address)))
        .isEqualTo(29);
  }

  @Test
  void aWorkerThatGetsWrongBytesOrNoneReadsTheStorage() throws IOException {
    assertThat(storageReads((peer, method, address) -> completedFuture(new byte[3])))
        .isEqualTo(1000);
    assertThat(storageReads((peer, method, address) -> failedFuture(new IOException())))
        .isEqualTo(1000);
  }
}
