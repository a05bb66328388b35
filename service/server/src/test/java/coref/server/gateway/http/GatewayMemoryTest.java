package coref.server.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class GatewayMemoryTest {
  private static final long MIB = 1 << 20;

  private final GatewayMemory budget = new GatewayMemory(100 * MIB);

  @Test
  void aRefusedRequestGivesBackWhatItHeldSoThatTheOtherFinishes() {
    GatewayMemory.Share first = open("ada");
    GatewayMemory.Share second = open("bo");
    first.charge(40 * MIB);
    second.charge(40 * MIB);

    assertThat(status(second, 30 * MIB)).isEqualTo(503);
    assertThat(status(first, 30 * MIB)).isEqualTo(200);
    assertThat(status(second, 1)).as("the refusal is final").isEqualTo(503);
  }

  @Test
  void whatCouldNeverFitIsNotToBeRepeated() {
    assertThat(status(open("ada"), 81 * MIB)).isEqualTo(422);
    assertThat(status(() -> open("ada").chargeBody(81 * MIB))).isEqualTo(413);
  }

  @Test
  void oneCallerLeavesRoomForOthersAndForItsOwnSmallRequests() {
    open("ada").charge(80 * MIB);

    assertThat(status(open("ada"), MIB)).isEqualTo(503);
    assertThat(status(() -> open("ada").chargeBody(MIB))).isEqualTo(429);
    assertThat(status(open("ada"), 1000)).isEqualTo(200);
    assertThat(status(open("bo"), 10 * MIB)).isEqualTo(200);
  }

  @Test
  void callersWithoutATokenGetAFifth() {
    budget.open(null).charge(20 * MIB);

    assertThat(status(budget.open(null), MIB)).isEqualTo(503);
  }

  @Test
  void whatWasPrepaidIsNotRefusedLater() {
    GatewayMemory.Share list = open("ada");
    list.prepay(10 * MIB);
    open("ada").charge(70 * MIB);

    assertThat(status(list, 10 * MIB)).isEqualTo(200);
    assertThat(status(list, 1)).isEqualTo(503);
  }

  @Test
  void oneBodyAtATimeMayExpandWhileOthersFillTheMemory() {
    GatewayMemory.Share first = open("ada");
    open("ada").chargeBody(80 * MIB);

    first.chargeExpansion(70 * MIB);
    assertThat(status(() -> open("ada").chargeExpansion(MIB))).isEqualTo(429);
    assertThat(status(open("ada"), 1000)).isEqualTo(200);
    assertThat(status(() -> first.chargeExpansion(11 * MIB))).isEqualTo(413);
    assertThat(status(() -> open("ada").chargeExpansion(MIB))).isEqualTo(200);
  }

  private GatewayMemory.Share open(String user) {
    return budget.open(user(user));
  }

  private static Caller user(String name) {
    return new Caller(name, Set.of(Right.READ), "token", null, false);
  }

  private static int status(GatewayMemory.Share share, long bytes) {
    return status(() -> share.charge(bytes));
  }

  private static int status(Runnable charge) {
    try {
      charge.run();
      return 200;
    } catch (ProblemException refusal) {
      return refusal.toReply().status();
    }
  }
}
