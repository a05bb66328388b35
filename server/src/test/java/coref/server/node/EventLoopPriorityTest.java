package coref.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import coref.cluster.process.ThreadPriority;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventLoopPriorityTest {
  @Test
  void aLoopGoesFirstExceptWhileItTakesOverHalfOfACore() {
    List<ThreadPriority> changes = new ArrayList<>();
    EventLoopPriority way = new EventLoopPriority(changes::add, 0, 0);
    way.look(100, 10);
    way.look(200, 55);
    assertThat(changes).containsExactly(ThreadPriority.SERVER);
    way.look(300, 130);
    way.look(400, 190);
    assertThat(changes).containsExactly(ThreadPriority.SERVER, ThreadPriority.NONE);
    way.look(500, 200);
    assertThat(changes)
        .containsExactly(ThreadPriority.SERVER, ThreadPriority.NONE, ThreadPriority.SERVER);
  }
}
