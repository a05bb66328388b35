package coref.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusCommandTest {
  @ParameterizedTest
  @CsvSource({
    "false, false, idle",
    "false, true, refitting the model",
    "true, false, at work between two stages",
    "true, true, at work between two stages"
  })
  void aDistributorWithoutAStageIsIdleOnlyIfItHasNoWork(
      boolean working, boolean refitting, String words) {
    ObjectNode distributor = JsonNodeFactory.instance.objectNode().put("leader", "n1");
    ObjectNode snapshot = JsonNodeFactory.instance.objectNode().put("refitting", refitting);
    assertThat(StatusCommand.activity(distributor.put("working", working), snapshot))
        .isEqualTo("on n1, " + words);
  }
}
