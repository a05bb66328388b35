package coref.node.election;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResignationPolicyTest {
  private static final Duration RETENTION = Duration.ofDays(1);

  private long now;

  private ResignationPolicy after(int inheritedFailures) {
    return new ResignationPolicy(RETENTION, inheritedFailures, () -> now);
  }

  private void pass(Duration time) {
    now += time.toNanos();
  }

  @Test
  void aLongEpochIsLeftAloneUntilNothingMoves() {
    ResignationPolicy policy = after(0);
    pass(Duration.ofHours(3));
    assertThat(policy.reasonToResign(Duration.ofSeconds(45), 0, false, false)).isEmpty();
    assertThat(policy.reasonToResign(Duration.ofSeconds(61), 0, false, false)).isPresent();
  }

  @Test
  void aHostThatStaysCrowdedIsLeftIfAnotherCandidateHasAQuietOne() {
    ResignationPolicy policy = after(0);
    for (int minute = 0; minute < 10; minute++) {
      assertThat(policy.reasonToLeaveHost(60, List.of(60, 20, 50))).isEmpty();
      pass(Duration.ofMinutes(1));
    }
    for (int own : List.of(60, 60, 20, 60, 60)) {
      assertThat(policy.reasonToLeaveHost(own, List.of(own, 5, 50))).isEmpty();
      pass(Duration.ofMinutes(1));
    }
    assertThat(policy.reasonToLeaveHost(60, List.of(60, 5, 50))).isPresent();
  }

  @Test
  void aTermThatBeginsWithFailedReadsIsGivenUpOnlyIfTheyLast() throws IOException {
    ResignationPolicy.Step<String> read =
        () -> {
          pass(Duration.ofSeconds(15));
          if (now < Duration.ofSeconds(45).toNanos()) {
            throw new IOException("no answer in time");
          }
          return "epoch";
        };
    assertThat(ResignationPolicy.withGrace(read, () -> now)).isEqualTo("epoch");

    now = -Duration.ofSeconds(15).toNanos();
    assertThatIOException().isThrownBy(() -> ResignationPolicy.withGrace(read, () -> now));
  }

  @Test
  void theFirstDistributorThatFailsMakesWayWhateverTheFailureLooksLike() {
    ResignationPolicy policy = after(1);
    assertThat(policy.reasonToResign(ZERO, 3, true, false)).isEmpty();
    pass(Duration.ofSeconds(21));
    assertThat(policy.reasonToResign(ZERO, 3, true, false)).isPresent();
  }

  @Test
  void aSuccessorStaysOnlyWhileTasksFailOnSeveralNodesAndItsOwnDiskHasRoom() {
    ResignationPolicy policy = after(3);
    pass(Duration.ofHours(1));
    assertThat(policy.reasonToResign(ZERO, 3, false, false)).isPresent();
    assertThat(policy.reasonToResign(ZERO, 3, true, false)).isEmpty();
    assertThat(policy.reasonToResign(ZERO, 3, true, true)).isPresent();
    assertThat(policy.reasonToResign(Duration.ofSeconds(61), 3, true, false)).isPresent();
    pass(RETENTION);
    assertThat(policy.reasonToResign(ZERO, 3, true, false)).isPresent();
  }

  @Test
  void aPredecessorsFailuresSayNothingAboutLaterEpochs() {
    ResignationPolicy policy = after(3);
    policy.onEpochBuilt();
    pass(Duration.ofSeconds(21));
    assertThat(policy.reasonToResign(ZERO, 3, true, false)).isPresent();
  }
}
