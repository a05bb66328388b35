package coref.cluster.spark;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TaskActivityTest {
  @Test
  void anExecutorIsIdleOnlyOnceItsLastTaskHasEndedAndIsReported() {
    TaskActivity tasks = new TaskActivity();
    tasks.onTaskStart();
    assertThat(tasks.hasWorked()).isTrue();
    assertThat(tasks.isIdle()).isFalse();

    tasks.onTaskEnd();
    assertThat(tasks.isIdle()).isFalse();

    assertThat(tasks.hasWorked()).isTrue();
    assertThat(tasks.isIdle()).isTrue();
  }
}
