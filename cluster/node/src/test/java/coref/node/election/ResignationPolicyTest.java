package coref.node.election;

import static java.time.Duration.ZERO;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.Lists;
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
    assertThat(ResignationPolicy.reasonToAbandonAttempt(Duration.ofSeconds(45))).isEmpty();
    assertThat(ResignationPolicy.reasonToAbandonAttempt(Duration.ofSeconds(61))).isPresent();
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

  /** Every history of four failures, against the rule as the manual states it. */
  @Test
  void failuresEndATermOnlyIfTheyAreThreeAndHaveLastedOrTheDiskIsFull() {
    List<Duration> pauses = List.of(ZERO, Duration.ofSeconds(11), Duration.ofHours(13));
    List<Boolean> either = List.of(false, true);
    List<List<Duration>> timings = Lists.cartesianProduct(nCopies(4, pauses));
    List<List<Boolean>> flags = Lists.cartesianProduct(nCopies(4, either));
    for (int inherited : List.of(0, 2, 3)) {
      ResignationPolicy policy = after(inherited);
      for (List<Duration> timing : timings) {
        for (List<Boolean> onSeveral : flags) {
          for (List<Boolean> full : flags) {
            check(policy, inherited, timing, onSeveral, full);
          }
        }
      }
    }
  }

  private void check(
      ResignationPolicy policy,
      int inherited,
      List<Duration> pauses,
      List<Boolean> onSeveral,
      List<Boolean> full) {
    now = 0;
    Duration lasted = pauses.get(0).negated();
    for (int i = 0; i < pauses.size(); i++) {
      pass(pauses.get(i));
      lasted = lasted.plus(pauses.get(i));
      boolean notItsOwn = inherited >= 3 && onSeveral.subList(0, i + 1).contains(true);
      Duration limit = notItsOwn ? RETENTION.plusMinutes(5) : Duration.ofSeconds(20);
      boolean resigns = full.get(i) || (i >= 2 && lasted.compareTo(limit) > 0);
      assertThat(policy.reasonAfterFailure(i + 1, onSeveral.get(i), full.get(i)).isPresent())
          .as("failure %d after %d: %s, %s, %s", i + 1, inherited, pauses, onSeveral, full)
          .isEqualTo(resigns);
      if (resigns) {
        return;
      }
    }
  }

  @Test
  void aPredecessorsFailuresSayNothingAboutLaterEpochs() {
    ResignationPolicy policy = after(3);
    policy.onEpochBuilt();
    assertThat(policy.reasonAfterFailure(1, true, false)).isEmpty();
    assertThat(policy.reasonAfterFailure(2, true, false)).isEmpty();
    pass(Duration.ofSeconds(21));
    assertThat(policy.reasonAfterFailure(3, true, false)).isPresent();
  }
}
