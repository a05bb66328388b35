package coref.replication.bookkeeper.bookie;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.apache.bookkeeper.net.BookieId;
import org.junit.jupiter.api.Test;

final class ArrivalsTest {
  private long now;
  private final Arrivals arrivals = new Arrivals(Duration.ofNanos(30), () -> now);

  private boolean haveEndedAt(long time, String... present) {
    now = time;
    return arrivals.haveEnded(Stream.of(present).map(BookieId::parse).collect(toSet()));
  }

  @Test
  void eachNewBookieBeginsTheWaitAnew() {
    assertThat(haveEndedAt(0, "a")).isFalse();
    assertThat(haveEndedAt(20, "a", "b")).isFalse();
    assertThat(haveEndedAt(49, "a", "b")).isFalse();
    assertThat(haveEndedAt(50, "a", "b")).isTrue();
  }

  @Test
  void aShortLapseDoesNotButALongOneDoes() {
    assertThat(haveEndedAt(0, "a", "b")).isFalse();
    assertThat(haveEndedAt(10, "a")).isFalse();
    assertThat(haveEndedAt(20, "a", "b")).isFalse();
    assertThat(haveEndedAt(30, "a", "b")).isTrue();

    assertThat(haveEndedAt(40, "a")).isTrue();
    assertThat(haveEndedAt(60, "a")).isTrue();
    assertThat(haveEndedAt(70, "a", "b")).isFalse();
  }
}
