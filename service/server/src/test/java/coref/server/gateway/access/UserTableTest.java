package coref.server.gateway.access;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UserTableTest {
  /** This process stands for a gateway whose clock is a year ahead. */
  private static final Instant TRUE_TIME = Instant.now().minus(365, DAYS);

  private static UserTable.Token until(Instant end) {
    return new UserTable.Token("ann", "hash", "", false, false, "issuer", null, end.toString());
  }

  @Test
  void aClockThatIsAheadDeletesNoValidToken() {
    Map<String, UserTable.Token> tokens = new LinkedHashMap<>();
    for (int i = 0; i < UserTable.MAX_ROWS; i++) {
      tokens.put("valid" + i, until(TRUE_TIME.plus(30, DAYS)));
    }
    Set<String> valid = Set.copyOf(tokens.keySet());
    for (int i = 0; i < 3000; i++) {
      tokens.put("ended" + i, until(TRUE_TIME.minus(1, DAYS)));
    }
    UserTable table = new UserTable(Map.of(), tokens, Set.of(), false, Map.of(), Set.of(), null);

    for (Instant lastPublished : new Instant[] {TRUE_TIME, TRUE_TIME.minus(2, DAYS)}) {
      Set<String> kept =
          table.withToken("new", until(Instant.MAX), lastPublished).tokens().keySet();
      assertThat(kept.containsAll(valid)).isTrue();
      assertThat(kept.size()).isLessThanOrEqualTo(valid.size() + 1001);
    }
  }
}
