package coref.workers.stragglers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class NodeSpeedsTest {
  private static final IntFunction<String> THREE_EACH = shard -> "n" + shard / 3;

  private final NodeSpeeds speeds = new NodeSpeeds();

  /** As the distributor receives them. */
  private static TaskTimes stage(long... millis) {
    TaskTimes times = new TaskTimes();
    for (int shard = 0; shard < millis.length; shard++) {
      times.add(shard, millis[shard] * 1_000_000, millis[shard] * 500_000);
    }
    ByteWriter out = new ByteWriter();
    times.writeTo(out);
    TaskTimes received = new TaskTimes();
    received.readFrom(new ByteReader(out.toBytes()));
    return received;
  }

  @Test
  void aHeavyShardIsNotHeldAgainstItsNode() {
    for (int stage = 0; stage < 20; stage++) {
      speeds.record(stage(9000, 900, 900, 900, 900, 900, 1800, 1800, 1800), THREE_EACH);
      assertThat(speeds.cost("n0")).isEqualTo(1);
      assertThat(speeds.cost("n2")).isGreaterThan(1);
    }
    assertThat(speeds.cost("n2")).isGreaterThan(1.25);
  }

  @Test
  void otherWorkThatHoldsUpOneOfItsTasksIsHeldAgainstANode() {
    TaskTimes times = stage(900, 900, 900, 900, 900, 900, 900, 900);
    times.add(8, 3_600_000_000L, 450_000_000);
    for (int stage = 0; stage < 20; stage++) {
      speeds.record(times, THREE_EACH);
    }
    assertThat(speeds.cost("n2")).isCloseTo(2, within(0.01));
  }

  @Test
  void aNodeThatStarvesAgainIsForgottenMoreSlowly() {
    speeds.recordStarved("once");
    speeds.recordStarved("twice");
    speeds.recordStarved("twice");
    for (int stage = 0; stage < 25; stage++) {
      speeds.record(stage(900, 900, 900), THREE_EACH);
    }
    assertThat(speeds.slowness("once")).isLessThan(2.5);
    assertThat(speeds.slowness("twice")).isGreaterThan(2.5);
  }

  /** The registry names the runners under its own lock, and holds that while it asks for speeds. */
  @Test
  void theRunnersAreLookedUpWithoutTheLock() {
    speeds.record(
        stage(900, 900, 900),
        shard -> {
          assertThat(Thread.holdsLock(speeds)).isFalse();
          return THREE_EACH.apply(shard);
        });
  }

  @Test
  void shortStagesCountForNothing() {
    speeds.record(stage(2, 2, 2, 2, 2, 2, 90, 90, 90), THREE_EACH);
    assertThat(speeds.cost("n2")).isEqualTo(1);
  }

  @Test
  void theLogNamesTheSlowestNodeFirst() {
    assertThat(stage(10, 0, 0, 30, 20).byNode(THREE_EACH))
        .isEqualTo("n1 50 (3:30/15 4:20/10), n0 10 (0:10/5)");
  }
}
