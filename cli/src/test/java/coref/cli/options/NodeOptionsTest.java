package coref.cli.options;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import coref.model.mentions.BadInputException;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class NodeOptionsTest {
  @Test
  void aBulkLoadIsRefused() {
    NodeOptions options = new NodeOptions();
    options.settings.put("bulk-load", "on");
    assertThatThrownBy(() -> options.plan(3, Optional.empty()))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("bulk-load has been removed");
  }
}
