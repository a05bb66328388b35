package coref.replication.replicas.store;

import static org.assertj.core.api.Assertions.assertThat;

import coref.replication.replicas.DerivedCopies;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class ThirdCopyLoanTest {
  private static final int STEPS = 8;
  private static final long STEP_NANOS = ThirdCopyLoan.RETURN_DELAY.toNanos() / 2;

  private enum Event {
    REST,
    BORROW,
    REWRITE,
    TAKEOVER
  }

  /** Each history of so many events, which are half of the delay apart. */
  @Test
  void thereAreTwoCopiesOnlyFromALoanUntilTwoRestsInARow() {
    for (int history = 0; history < 1 << 2 * STEPS; history++) {
      AtomicLong now = new AtomicLong();
      DerivedCopies copies = DerivedCopies.THREE;
      ThirdCopyLoan loan = new ThirdCopyLoan(copies, now::get);
      boolean expectsTwo = false;
      Event last = Event.REST;
      for (int step = 0; step < STEPS; step++) {
        Event event = Event.values()[history >> 2 * step & 3];
        now.addAndGet(STEP_NANOS);
        if (event == Event.BORROW) {
          loan.begin();
        } else if (event == Event.TAKEOVER) {
          loan = new ThirdCopyLoan(copies, now::get);
        }
        copies = loan.copies(event == Event.REWRITE);

        expectsTwo =
            event == Event.BORROW || (expectsTwo && (event != Event.REST || last != Event.REST));
        assertThat(copies.kept()).as("history %d", history).isEqualTo(expectsTwo ? 2 : 3);
        last = event;
      }
    }
  }
}
