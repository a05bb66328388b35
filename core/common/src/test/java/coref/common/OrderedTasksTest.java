package coref.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Random;
import org.junit.jupiter.api.Test;

final class OrderedTasksTest {
  @Test
  void resultsComeInOrderAndFewBytesAreHeld() {
    Random random = new Random(1);
    int[] sizes = random.ints(100_000, 0, 2000).toArray();
    sizes[500] = 1 << 20;
    OrderedTasks<Integer> tasks = new OrderedTasks<>();
    long held = 0;
    for (int added = 0, taken = 0; taken < sizes.length; ) {
      if (added < sizes.length && !tasks.isFull()) {
        int index = added++;
        tasks.add(sizes[index], () -> index);
        held += sizes[index];
        assertThat(held).isLessThan(3 << 20);
      } else {
        assertThat(tasks.take()).isEqualTo(taken);
        held -= sizes[taken++];
      }
    }
    assertThat(tasks.isEmpty()).isTrue();
  }

  @Test
  void aFewTasksRunOnTheCallersThread() {
    OrderedTasks<Thread> tasks = new OrderedTasks<>();
    tasks.add(100, Thread::currentThread);
    assertThat(tasks.take()).isSameAs(Thread.currentThread());
  }

  @Test
  void aFailureReachesTheTaker() {
    OrderedTasks<String> tasks = new OrderedTasks<>();
    tasks.add(
        1 << 20,
        () -> {
          throw new BadInputException("bad");
        });
    assertThatThrownBy(tasks::take).isInstanceOf(BadInputException.class);
  }
}
