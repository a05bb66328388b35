package coref.inference.stages.admission;

import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MentionInputTest {
  private static final int PARTS = 8;
  private static final int IN_EACH = 20;

  private static final MentionInput.WithDecisions RULINGS =
      (part, parts, mentions, rulings) -> {
        for (int i = 0; i < IN_EACH; i++) {
          Decision decision = new Decision(Decision.Kind.SAME, "a", "b");
          var attribution = new DecisionEvent.Attribution(part * IN_EACH + i, 0, "", "");
          rulings.accept(new DecisionEvent(decision, false, attribution));
        }
      };

  /** A share that overflows is halved until it does not, so no two items may stay together. */
  @Test
  void halvingLeavesEveryItemAloneInOneShare() {
    assertThat(singledOut(0, 1)).hasSize(PARTS * IN_EACH).doesNotHaveDuplicates();
  }

  private static List<DecisionEvent> singledOut(long index, long of) {
    List<DecisionEvent> found = new ArrayList<>();
    for (int part = 0; part < PARTS; part++) {
      RULINGS.split(index, of).read(part, PARTS, mention -> {}, found::add);
    }
    if (found.size() > 1) {
      assertThat(of).as("shares that do not part %s", found).isLessThan(1L << 40);
      found = new ArrayList<>(singledOut(index, 2 * of));
      found.addAll(singledOut(index + of, 2 * of));
    }
    return found;
  }
}
