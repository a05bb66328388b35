package coref.cli.service;

import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.base.Ticker;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ProgressDeadlineTest {
  private long now;

  @Test
  void onlyANewStatePutsTheDeadlineOff() throws IOException {
    ProgressDeadline deadline =
        new ProgressDeadline(
            new Ticker() {
              @Override
              public long read() {
                return now;
              }
            });
    for (String state : new String[] {"3 files", "2 files"}) {
      deadline.reached(state);
      now += ProgressDeadline.TIMEOUT.toNanos();
      deadline.check(state);
    }

    deadline.reached("3 files");
    now++;
    assertThatIOException()
        .isThrownBy(() -> deadline.check("3 files"))
        .withMessageEndingWith("3 files");
  }
}
