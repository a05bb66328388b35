package coref.workers.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.rpc.RpcClient.PeerAddress;
import org.junit.jupiter.api.Test;

final class TransportTest {
  /** The simulated supervisors listen wherever this says, so they cannot show a wrong port. */
  @Test
  void aWorkerAndItsSupervisorAreCalledOnTheirDocumentedPorts() {
    PeerAddress worker = Transport.workerAt(new NodeAddress("127.0.0.1", 7700));

    assertThat(worker.port()).isEqualTo(7708);
    assertThat(Transport.supervisorOf(worker).port()).isEqualTo(7709);
  }
}
