package coref.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RefusalNoticeTest {
  private final List<String> said = new ArrayList<>();
  private final AtomicLong clock = new AtomicLong();
  private final RefusalNotice notice = new RefusalNotice(said::add, clock::get);

  @Test
  void requestsThatAreRefusedForLongShareOneNoticeInEachInterval() {
    for (int second = 0; second < 300; second++) {
      clock.set(Duration.ofSeconds(second).toNanos());
      notice.refused(0, "No room.");
      notice.refused(0, "No room.");
    }
    assertThat(said)
        .containsExactly(
            "still trying after 2 minutes. No room.", "still trying after 4 minutes. No room.");
  }

  @Test
  void aFeedThatIsMerelyAheadOfTheEpochsSaysNothing() {
    for (int minute = 1; minute < 10; minute++) {
      long sentAt = clock.getAndSet(Duration.ofMinutes(minute).toNanos());
      notice.refused(sentAt, "Too fast.");
    }
    assertThat(said).isEmpty();
  }
}
