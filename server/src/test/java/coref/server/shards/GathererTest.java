package coref.server.shards;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import coref.server.EventLoop;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class GathererTest {
  @Test
  void anItemWaitsOnlyForWhatIsLeftOfThePause() throws Exception {
    AtomicLong nanos = new AtomicLong();
    BlockingQueue<List<String>> groups = new LinkedBlockingQueue<>();
    try (EventLoop loop = new EventLoop()) {
      var gatherer = new Gatherer<String>(loop, nanos::get, () -> HOURS.toNanos(1), groups::add);
      nanos.addAndGet(HOURS.toNanos(1));
      gatherer.add("after the pause");
      assertThat(groups.poll(1, MINUTES)).containsExactly("after the pause");

      nanos.addAndGet(HOURS.toNanos(1) - MILLISECONDS.toNanos(5));
      loop.execute(() -> List.of("near", "its end").forEach(gatherer::add));
      assertThat(groups.poll(1, MINUTES)).containsExactly("near", "its end");

      gatherer.add("at its start");
      CompletableFuture.runAsync(() -> {}, loop).get(1, MINUTES);
      assertThat(groups).isEmpty();
    }
  }
}
