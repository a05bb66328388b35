package coref.coordination.health;

import static coref.coordination.health.LinkQuality.Answer.LATE;
import static coref.coordination.health.LinkQuality.Answer.LOST;
import static coref.coordination.health.LinkQuality.Answer.QUICK;
import static org.assertj.core.api.Assertions.assertThat;

import coref.config.NodeAddress;
import coref.coordination.health.LinkQuality.Answer;
import java.util.EnumSet;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class LinkQualityTest {
  private static final int PEERS = 4;
  private static final int PROBES_IN_TEN_SECONDS = 125;
  private static final int PROBES_IN_AN_HOUR = 45_000;

  private final Random random = new Random(1);

  /** All verdicts during so many probes. Probe i goes to peer i modulo 4. */
  private static Set<Impairment> verdicts(int probes, IntFunction<Answer> answers) {
    LinkQuality link = new LinkQuality();
    Set<Impairment> verdicts = EnumSet.noneOf(Impairment.class);
    for (int probe = 0; probe < probes; probe++) {
      link.add(new NodeAddress("peer" + probe % PEERS, 7700), answers.apply(probe));
      link.verdict().ifPresent(verdicts::add);
    }
    return verdicts;
  }

  private Answer withChance(double chance, Answer answer) {
    return random.nextDouble() < chance ? answer : QUICK;
  }

  @Test
  void aDelayIsFoundInTwoSecondsEvenIfAPeerIsDown() {
    assertThat(verdicts(25, probe -> LATE)).containsExactly(Impairment.DELAY);
    assertThat(verdicts(25, probe -> probe % PEERS == 0 ? LOST : LATE))
        .containsExactly(Impairment.DELAY);
  }

  @Test
  void theLossOfAFifthOfThePacketsIsFoundInTenSecondsNineteenTimesOfTwenty() {
    int found = 0;
    for (int trial = 0; trial < 1000; trial++) {
      found += verdicts(PROBES_IN_TEN_SECONDS, probe -> withChance(0.2, LOST)).size();
    }
    assertThat(found).isGreaterThan(950);
  }

  @Test
  void aVerdictEndsSoonAfterItsCause() {
    for (Answer bad : EnumSet.of(LATE, LOST)) {
      LinkQuality link = new LinkQuality();
      for (int probe = 0; probe < 100; probe++) {
        link.add(
            new NodeAddress("peer" + probe % PEERS, 7700), withChance(bad == LATE ? 1 : 0.4, bad));
      }
      assertThat(link.verdict()).isPresent();
      for (int probe = 0; probe < (bad == LATE ? 2 : 48); probe++) {
        link.add(new NodeAddress("peer" + probe % PEERS, 7700), QUICK);
      }
      assertThat(link.verdict()).isEmpty();
    }
  }

  @Test
  void aBusyTunnelAndRareLossesAreNoImpairment() {
    assertThat(verdicts(PROBES_IN_AN_HOUR, probe -> withChance(0.4, LATE))).isEmpty();
    assertThat(verdicts(PROBES_IN_AN_HOUR, probe -> withChance(0.005, LOST))).isEmpty();
  }

  @Test
  void twoBadPeersOrOneOutageAreNotHeldAgainstThisNode() {
    assertThat(verdicts(1000, probe -> probe % PEERS < 2 ? withChance(0.5, LOST) : QUICK))
        .isEmpty();
    assertThat(verdicts(1000, probe -> probe % PEERS < 3 ? LATE : QUICK)).isEmpty();
    assertThat(verdicts(1000, probe -> probe > 100 && probe < 140 ? LOST : QUICK)).isEmpty();
  }
}
