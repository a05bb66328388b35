package coref.cluster.shifts;

import static org.assertj.core.api.Assertions.assertThat;

import coref.cluster.shifts.Crew.Seat;
import coref.cluster.shifts.Tasks.Ended;
import coref.inference.stage.Tally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One node is at shards 0 to 3. Their second holders took a second for each of their own four. */
class ReliefTest implements Courier.Errand, Relief.Helpers {
  private static final Seat SLOW = new Seat("slow", "slow", 1);
  private static final List<Seat> OTHERS =
      List.of(
          new Seat("a", "a", 1),
          new Seat("b", "b", 1),
          new Seat("c", "c", 1),
          new Seat("d", "d", 1));

  private final Step step = new Step(new Work.RunStage(new Gossip(0), null), 20, null);
  private final Running task = running(SLOW);
  private final List<Integer> skipped = new ArrayList<>();
  private double paceOfOthers = 1;
  private long bytesWritten;

  @Test
  void aTaskThatWillSoonBeDoneIsLeftAlone() {
    task.reached(3, seconds(3.6));
    assertThat(reliefAt(4)).isEmpty();
  }

  @Test
  void freeCoresTakeOverTheShardsThatASlowTaskHasYetToBegin() {
    task.reached(1, seconds(3));
    assertThat(reliefAt(4)).isEqualTo(Map.of(2, OTHERS.get(2), 3, OTHERS.get(3)));
    assertThat(skipped).containsExactly(3, 2);
    assertThat(task.parts()).containsExactly(0, 1);
  }

  @Test
  void aCoreThatWouldTakeLongerTakesNothingOver() {
    task.reached(2, seconds(3));
    paceOfOthers = 2;
    assertThat(reliefAt(4)).isEmpty();
    paceOfOthers = 1;
    assertThat(reliefAt(4)).containsOnlyKeys(3);
  }

  @Test
  void aShardThatHasWrittenMuchStays() {
    task.reached(2, seconds(3));
    bytesWritten = 100 << 20;
    assertThat(reliefAt(4)).isEmpty();
  }

  @Test
  void aLateTaskIsBackedUpAndGoesOn() {
    task.reached(3, seconds(3));
    assertThat(reliefAt(7)).containsOnlyKeys(0, 1, 2, 3);
    assertThat(skipped).isEmpty();
  }

  private Map<Integer, Seat> reliefAt(double now) {
    List<Outcome> outcomes =
        task.order.parts().stream()
            .map(s -> new Outcome(s, new Tally(), 0, 0, seconds(1)))
            .toList();
    Reply done = new Reply.Done(null, 0, new BitSet(), outcomes, 0);
    return new Relief(List.of(task), this, seconds(now))
        .find(OTHERS.stream().map(seat -> new Ended(running(seat), done, seconds(4))).toList());
  }

  private Running running(Seat seat) {
    Order order = new Order(List.of(0, 1, 2, 3), new byte[0], List.of(), Duration.ZERO);
    Running running = new Running(step, seat, order, 0);
    running.sent(this);
    return running;
  }

  private static long seconds(double seconds) {
    return (long) (seconds * 1e9);
  }

  @Override
  public List<Seat> of(int shard) {
    return List.of(SLOW, OTHERS.get(shard));
  }

  @Override
  public double pace(Seat seat) {
    return paceOfOthers;
  }

  @Override
  public long bytesToFetch(int shard, Seat seat) {
    return bytesWritten;
  }

  @Override
  public void skip(int shard) {
    skipped.add(shard);
  }

  @Override
  public void cancel() {}
}
