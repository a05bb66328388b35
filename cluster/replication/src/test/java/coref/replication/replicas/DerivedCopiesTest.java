package coref.replication.replicas;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class DerivedCopiesTest {
  @Test
  void aPlanFromBeforeTheNumberCouldChangeHasThree() {
    ReplicaPlan plan = ReplicaPlan.NONE.with(DerivedCopies.TWO.writtenOnce());
    byte[] bytes = plan.toBytes();

    assertThat(ReplicaPlan.fromBytes(bytes)).isEqualTo(plan);
    assertThat(ReplicaPlan.fromBytes(Arrays.copyOf(bytes, bytes.length - 2)).derived())
        .isEqualTo(DerivedCopies.THREE);
  }
}
