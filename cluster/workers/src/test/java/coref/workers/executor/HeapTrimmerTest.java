package coref.workers.executor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.junit.jupiter.api.Test;

final class HeapTrimmerTest {
  /** It has no thread, so what is scheduled stays in its queue. */
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(1, task -> null);

  private double share = 1;
  private final HeapTrimmer heap = new HeapTrimmer(timer, () -> share);

  @Test
  void aFullHeapIsCollectedOnlyOnceAPassHasEndedAndNoTaskRuns() {
    timer.setRemoveOnCancelPolicy(true);
    heap.onTaskBegun();
    heap.onTaskEnded(/* endsPass= */ false);
    heap.onTaskBegun();
    heap.onTaskBegun();
    heap.onTaskEnded(/* endsPass= */ true);
    assertThat(timer.getQueue()).isEmpty();

    heap.onTaskEnded(/* endsPass= */ true);
    assertThat(timer.getQueue()).hasSize(1);

    heap.onTaskBegun();
    assertThat(timer.getQueue()).as("once the next pass has begun").isEmpty();

    share = 0.6;
    heap.onTaskEnded(/* endsPass= */ true);
    assertThat(timer.getQueue()).as("after a day").isEmpty();
  }
}
