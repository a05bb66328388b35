package coref.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import org.junit.jupiter.api.Test;

class VoterBackOffTest {
  private static final NodeAddress VOTER = new NodeAddress("a", 7700);
  private static final int LARGEST_FACTOR = 4;

  private long millis;

  private VoterBackOff backOff(int timeoutFactor) {
    return new VoterBackOff(timeoutFactor, () -> MILLISECONDS.toNanos(millis));
  }

  /** The node's sessions want to know ten times a second. */
  private int questionsIn(int seconds, VoterBackOff backOff) {
    int asked = 0;
    for (long end = millis + 1000L * seconds; millis < end; millis += 100) {
      if (backOff.mayAsk(VOTER)) {
        asked++;
        backOff.note(VOTER, false);
      }
    }
    return asked;
  }

  @Test
  void twoThousandWaitingNodesAskEverLessOftenButNeverStop() {
    VoterBackOff backOff = backOff(LARGEST_FACTOR);
    assertThat(questionsIn(10, backOff)).isEqualTo(5);
    questionsIn(50, backOff);
    assertThat(2000 * questionsIn(600, backOff) / 600).as("a second").isBetween(250, 270);
  }

  @Test
  void anAnswerOrALongCalmBeginsAnew() {
    VoterBackOff backOff = backOff(LARGEST_FACTOR);
    questionsIn(60, backOff);
    backOff.note(VOTER, true);
    assertThat(questionsIn(10, backOff)).isEqualTo(5);
    millis += 60_000;
    assertThat(questionsIn(10, backOff)).isEqualTo(5);
  }

  @Test
  void aSmallClusterNeverWaits() {
    assertThat(questionsIn(10, backOff(1))).isEqualTo(100);
  }
}
