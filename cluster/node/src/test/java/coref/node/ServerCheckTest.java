package coref.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ServerCheckTest {
  private final ServerCheck check = new ServerCheck();

  private int pingsUntilKilled(long pid) {
    return pingsUntilKilled(pid, Duration.ZERO);
  }

  private int pingsUntilKilled(long pid, Duration cpuForEach) {
    int pings = 1;
    while (!check.hasHung(OptionalLong.of(pid), false, cpuForEach.multipliedBy(pings))) {
      pings++;
    }
    return pings;
  }

  @Test
  void aSilentServerIsKilledAndItsSuccessorIsGivenTimeToStart() {
    assertThat(check.hasHung(OptionalLong.of(1), true)).isFalse();
    assertThat(pingsUntilKilled(1)).isEqualTo(ServerCheck.MAX_UNANSWERED);
    assertThat(pingsUntilKilled(2)).isEqualTo(ServerCheck.MAX_UNANSWERED_AT_START);
  }

  @Test
  void aServerThatComputesIsGivenLongerToStartAndOnlyForThat() {
    Duration little = Duration.ofMillis(10);
    assertThat(pingsUntilKilled(1, little))
        .isEqualTo(ServerCheck.MAX_UNANSWERED_AT_START + ServerCheck.MAX_FORGIVEN_AT_START);

    assertThat(check.hasHung(OptionalLong.of(2), true)).isFalse();
    assertThat(pingsUntilKilled(2, little)).isEqualTo(ServerCheck.MAX_UNANSWERED);
  }

  @Test
  void aServerThatKeepsExitingStaysDownUntilItAnswers() {
    for (int pid = 0; pid < ServerCheck.MAX_UNANSWERED_IN_ALL; pid++) {
      assertThat(check.staysDown()).isFalse();
      assertThat(check.hasHung(OptionalLong.of(pid), false)).isFalse();
    }
    assertThat(check.staysDown()).isTrue();
    assertThat(check.hasHung(OptionalLong.of(1), true)).isFalse();
    assertThat(check.staysDown()).isFalse();
  }

  @Test
  void aServerThatAnswersNowAndThenIsLeftAlone() {
    for (int ping = 0; ping < 1_000; ping++) {
      assertThat(check.hasHung(OptionalLong.of(1), ping % ServerCheck.MAX_UNANSWERED == 0))
          .isFalse();
    }
  }
}
