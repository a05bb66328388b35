package coref.cluster.spark;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.apache.spark.Success$;
import org.apache.spark.TaskEndReason;
import org.apache.spark.TaskResultLost$;
import org.apache.spark.scheduler.SparkListenerExecutorExcluded;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.junit.jupiter.api.Test;

class ExecutorRegistryTest {
  private long now;
  private final ExecutorRegistry executors = new ExecutorRegistry(() -> now);

  private List<String> afterAFailedTask(String... ids) {
    for (String id : ids) {
      executors.add(id, "host");
      executors.onExecutorReady(id, id);
    }
    endTask(TaskResultLost$.MODULE$);
    return List.of(ids);
  }

  private void endTask(TaskEndReason reason) {
    executors.onTaskEnd(new SparkListenerTaskEnd(0, 0, "", reason, null, null, null));
  }

  @Test
  void anIdleExecutorThatGetsNoneOfItsTasksWhileOthersDoIsPassedOver() {
    List<String> ids = afterAFailedTask("served", "forgotten", "unwanted");
    executors.expectTasks(Set.of("served", "forgotten"), true);
    now += SECONDS.toNanos(100);
    assertThat(ids).as("while the driver is slow to begin").noneMatch(executors::isPassedOver);

    executors.onStageSubmitted(null);
    executors.recordTask("served");
    executors.onActivity("forgotten", false);
    assertThat(ids).noneMatch(executors::isPassedOver);
    now += SECONDS.toNanos(11);
    assertThat(ids).filteredOn(executors::isPassedOver).containsExactly("forgotten");
  }

  @Test
  void soIsOneThatReportsOnlyItsWorkForTheFailedAttemptHoweverLongThatLasts() {
    List<String> ids = afterAFailedTask("served", "forgotten");
    executors.expectTasks(Set.copyOf(ids), true);
    executors.onStageSubmitted(null);
    executors.recordTask("served");
    for (int report = 0; report < 100; report++) {
      now += SECONDS.toNanos(2);
      executors.onActivity("forgotten", true);
      assertThat(ids).as("it may have no core free").noneMatch(executors::isPassedOver);
    }
    now += SECONDS.toNanos(11);
    assertThat(ids).filteredOn(executors::isPassedOver).containsExactly("forgotten");
  }

  @Test
  void soAreAllIfNoneGetsATaskOfAStageThatWasSubmitted() {
    List<String> ids = afterAFailedTask("forgotten", "also forgotten");
    executors.onStageSubmitted(null);
    executors.expectTasks(Set.copyOf(ids), true);
    now += SECONDS.toNanos(100);
    assertThat(ids).as("an earlier stage does not count").noneMatch(executors::isPassedOver);

    executors.onStageSubmitted(null);
    now += SECONDS.toNanos(19);
    assertThat(ids).noneMatch(executors::isPassedOver);
    now += SECONDS.toNanos(2);
    assertThat(ids).allMatch(executors::isPassedOver);
  }

  @Test
  void soIsOneThatIsIdleThroughAWholeLaterStage() {
    List<String> ids = afterAFailedTask("served", "busy", "late", "excluded", "forgotten");
    executors.expectTasks(Set.copyOf(ids), false);
    executors.onStageSubmitted(null);
    executors.recordTask("served");
    executors.onActivity("busy", true);
    executors.onActivity("busy", false);
    executors.onExecutorExcluded(new SparkListenerExecutorExcluded(0, "excluded", 1));
    now += SECONDS.toNanos(1_000);
    assertThat(ids).as("lost output may be computed first").noneMatch(executors::isPassedOver);

    executors.onStageDone();
    executors.onActivity("late", true);
    executors.expectTasks(Set.of("busy"), false);
    assertThat(ids).filteredOn(executors::isPassedOver).containsExactly("forgotten");
    executors.onStageDone();
    assertThat(ids).filteredOn(executors::isPassedOver).containsExactly("busy", "forgotten");
  }

  @Test
  void noneIsUntilATaskHasFailed() {
    executors.add("idle", "host");
    executors.onExecutorReady("idle", "idle");
    executors.expectTasks(Set.of("idle"), true);
    executors.onStageSubmitted(null);
    endTask(Success$.MODULE$);
    now += SECONDS.toNanos(1_000);
    executors.onStageDone();
    assertThat(executors.isPassedOver("idle")).isFalse();
  }

  @Test
  void anExecutorOfAnotherApplicationShowsThatTheDriverWasRegisteredTwice() {
    executors.onApplication("app-1");
    assertThat(executors.hasOtherApplicationThan("app-1")).isFalse();
    executors.onApplication("app-2");
    assertThat(executors.hasOtherApplicationThan("app-1")).isTrue();
  }
}
