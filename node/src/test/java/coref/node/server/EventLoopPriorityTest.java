package coref.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import coref.coordination.process.ThreadPriority;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventLoopPriorityTest {
  @Test
  void aLoopGoesFirstExceptWhileItTakesOverHalfOfACore() {
    List<ThreadPriority> changes = new ArrayList<>();
    EventLoopPriority way = new EventLoopPriority(changes::add, 0, 0);
    way.adjust(100, 10);
    way.adjust(200, 55);
    assertThat(changes).containsExactly(ThreadPriority.SERVER);
    way.adjust(300, 130);
    way.adjust(400, 190);
    assertThat(changes).containsExactly(ThreadPriority.SERVER, ThreadPriority.NONE);
    way.adjust(500, 200);
    assertThat(changes)
        .containsExactly(ThreadPriority.SERVER, ThreadPriority.NONE, ThreadPriority.SERVER);
  }
}
