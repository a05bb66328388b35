package coref.cluster.spark;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ExecutorRegistryTest {
  private long now;
  private final ExecutorRegistry executors = new ExecutorRegistry(() -> now);

  @Test
  void anIdleExecutorThatGetsNoneOfItsTasksWhileOthersDoIsPassedOver() {
    List<String> ids = List.of("served", "busy", "forgotten", "unwanted");
    for (String id : ids) {
      executors.add(id, "host");
      executors.onExecutorReady(id, id);
    }
    executors.expectTasks(Set.of("served", "busy", "forgotten"));
    now += SECONDS.toNanos(100);
    assertThat(ids).as("while the driver is slow to begin").noneMatch(executors::isPassedOver);

    executors.recordTask("served");
    executors.onActivity("busy", true);
    executors.onActivity("forgotten", false);
    assertThat(ids).noneMatch(executors::isPassedOver);
    now += SECONDS.toNanos(11);
    assertThat(ids).filteredOn(executors::isPassedOver).containsExactly("forgotten");
  }

  @Test
  void soIsOneThatReportsOnlyItsWorkForTheFailedAttempt() {
    List<String> ids = List.of("served", "busy", "forgotten");
    for (String id : ids) {
      executors.add(id, "host");
      executors.onExecutorReady(id, id);
    }
    executors.expectTasks(Set.copyOf(ids));
    executors.recordTask("served");
    for (boolean worked : new boolean[] {true, false, false}) {
      executors.onActivity("forgotten", worked);
    }
    for (boolean worked : new boolean[] {true, true, false}) {
      executors.onActivity("busy", worked);
    }
    now += SECONDS.toNanos(11);
    assertThat(ids).filteredOn(executors::isPassedOver).containsExactly("forgotten");
  }

  @Test
  void soAreAllIfNoneGetsATaskOfAStageThatWasSubmitted() {
    List<String> ids = List.of("forgotten", "also forgotten", "busy");
    for (String id : ids) {
      executors.add(id, "host");
      executors.onExecutorReady(id, id);
    }
    executors.onStageSubmitted(null);
    executors.expectTasks(Set.copyOf(ids));
    now += SECONDS.toNanos(100);
    assertThat(ids).as("an earlier stage does not count").noneMatch(executors::isPassedOver);

    executors.onStageSubmitted(null);
    executors.onActivity("busy", true);
    now += SECONDS.toNanos(19);
    assertThat(ids).noneMatch(executors::isPassedOver);
    now += SECONDS.toNanos(2);
    assertThat(ids).filteredOn(executors::isPassedOver).isEqualTo(ids.subList(0, 2));
  }

  @Test
  void anExecutorOfAnotherApplicationShowsThatTheDriverWasRegisteredTwice() {
    executors.onApplication("app-1");
    assertThat(executors.hasOtherApplicationThan("app-1")).isFalse();
    executors.onApplication("app-2");
    assertThat(executors.hasOtherApplicationThan("app-1")).isTrue();
  }
}
