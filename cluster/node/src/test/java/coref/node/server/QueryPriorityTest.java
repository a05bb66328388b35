package coref.node.server;

import static org.assertj.core.api.Assertions.assertThat;

import coref.coordination.process.ThreadPriority;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QueryPriorityTest {
  private final List<ThreadPriority> changes = new ArrayList<>();
  private final Map<Thread, Long> cpu = new HashMap<>();
  private final QueryPriority priority = new QueryPriority(changes::add, cpu::get, 0);
  private final Thread gateway = new Thread("vert.x-eventloop-thread-0");
  private final Thread reader = new Thread("query-7-1");

  private void at(long now, Map<Thread, Long> used) {
    cpu.putAll(used);
    priority.adjust(now, List.copyOf(used.keySet()));
  }

  @Test
  void queriesGoFirstExceptWhileTheirThreadsTogetherTakeOverHalfOfACore() {
    at(100, Map.of(gateway, 10L, reader, 0L));
    at(200, Map.of(gateway, 35L, reader, 20L, new Thread("parser-1"), 50L));
    assertThat(changes).containsExactly(ThreadPriority.SERVER);

    at(300, Map.of(gateway, 65L, reader, 50L));
    at(400, Map.of(gateway, 125L, reader, 50L));
    assertThat(changes).containsExactly(ThreadPriority.SERVER, ThreadPriority.NONE);

    at(500, Map.of(gateway, 135L));
    assertThat(changes)
        .containsExactly(ThreadPriority.SERVER, ThreadPriority.NONE, ThreadPriority.SERVER);
  }

  @Test
  void aThreadThatStartsLaterGoesFirstToo() {
    at(100, Map.of(gateway, 10L));
    at(200, Map.of(gateway, 20L, reader, 10L));

    assertThat(changes).containsExactly(ThreadPriority.SERVER, ThreadPriority.SERVER);
  }
}
