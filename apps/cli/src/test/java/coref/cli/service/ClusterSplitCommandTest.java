package coref.cli.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.api.Test;

class ClusterSplitCommandTest {
  private static ObjectNode status(int failures, boolean running, boolean stalled) {
    ObjectNode status = JsonNodeFactory.instance.objectNode();
    status
        .putObject("epochs")
        .put("next", 7)
        .put("failures", failures)
        .put("failing", failures > 0)
        .put("running", running && failures > 0)
        .put("stalled", stalled);
    status.putObject("distributor").put("working", running);
    return status;
  }

  private static boolean isAtWork(ObjectNode now) {
    return ClusterSplitCommand.isAtWork(MissingNode.getInstance(), now);
  }

  @Test
  void aSplitWaitsBehindARebuildOfHoursButNotForEpochsThatFailOrStall() {
    assertThat(isAtWork(status(0, true, false))).isTrue();
    assertThat(isAtWork(status(3, true, false))).isTrue();
    assertThat(isAtWork(status(0, true, false).without("distributor"))).isTrue();
    assertThat(ClusterSplitCommand.isAtWork(status(3, true, false), status(3, true, false)))
        .isTrue();

    assertThat(ClusterSplitCommand.isAtWork(status(3, true, false), status(4, true, false)))
        .isFalse();
    assertThat(isAtWork(status(3, false, false))).isFalse();
    assertThat(isAtWork(status(0, true, true))).isFalse();
    assertThat(isAtWork(status(0, true, false).putNull("distributor"))).isFalse();
  }
}
