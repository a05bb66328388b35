package coref.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import coref.cluster.process.Niceness;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RightOfWayTest {
  @Test
  void aLoopGoesFirstExceptWhileItTakesOverHalfOfACore() {
    List<Niceness> changes = new ArrayList<>();
    RightOfWay way = new RightOfWay(changes::add, 0, 0);
    way.look(100, 10);
    way.look(200, 55);
    assertThat(changes).containsExactly(Niceness.SERVER);
    way.look(300, 130);
    way.look(400, 190);
    assertThat(changes).containsExactly(Niceness.SERVER, Niceness.NONE);
    way.look(500, 200);
    assertThat(changes).containsExactly(Niceness.SERVER, Niceness.NONE, Niceness.SERVER);
  }
}
