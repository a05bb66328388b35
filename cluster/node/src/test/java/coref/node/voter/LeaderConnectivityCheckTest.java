package coref.node.voter;

import static org.assertj.core.api.Assertions.assertThat;

import coref.node.voter.LeaderConnectivityCheck.ProbeHistory;
import org.junit.jupiter.api.Test;

class LeaderConnectivityCheckTest {
  /** An x is a probe that got no answer. */
  private static boolean isBad(String probes) {
    ProbeHistory link = ProbeHistory.GOOD;
    for (int i = 0; i < probes.length(); i++) {
      link = link.after(probes.charAt(i) != 'x');
    }
    return link.isBad();
  }

  @Test
  void aLinkIsBadWhileThreeOfTheLastEightProbesFailed() {
    assertThat(isBad("..xx..")).isFalse();
    assertThat(isBad("x..x...x")).isTrue();
    assertThat(isBad("x..x...x.")).isFalse();
  }
}
