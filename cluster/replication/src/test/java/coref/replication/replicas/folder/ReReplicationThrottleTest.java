package coref.replication.replicas.folder;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ReReplicationThrottleTest {
  private static final long BLOB = 8 << 20;

  private long room;
  private long now;
  private final ReReplicationThrottle rule = new ReReplicationThrottle(() -> room, () -> now);

  private void rebuild() {
    while (rule.admitsBlob()) {
      room -= BLOB;
    }
  }

  @Test
  void onATightDiskItTakesAFifthAtATimeAndNeverTheLast() {
    room = 250 * BLOB;
    rebuild();
    assertThat(room).isEqualTo(199 * BLOB);
    for (int pauses = 0; pauses < 20; pauses++) {
      now += ReReplicationThrottle.PAUSE.toNanos();
      rebuild();
    }
    assertThat(room).isEqualTo(ReReplicationThrottle.MIN_FREE_BYTES - BLOB);
  }

  @Test
  void onALargeDiskItDoesNotWait() {
    room = 100L << 30;
    rebuild();
    assertThat(room).isEqualTo(ReReplicationThrottle.AMPLE_FREE_BYTES - BLOB);
  }
}
