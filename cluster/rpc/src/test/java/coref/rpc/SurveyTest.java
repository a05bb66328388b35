package coref.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SurveyTest {
  private static final List<Integer> NODES = IntStream.range(0, 2000).boxed().toList();

  /** One thread stands for the core that makes all handshakes, in at least six seconds. */
  @Test
  void aColdProcessHearsEveryNodeThatAnswersAndNoOther() throws IOException {
    ExecutorService core = Executors.newSingleThreadExecutor();
    Map<Integer, Integer> answers =
        Survey.askAll(
            NODES,
            node ->
                switch (node % 20) {
                  case 0 -> new CompletableFuture<>();
                  case 1 -> CompletableFuture.failedFuture(new IOException("refused"));
                  default -> CompletableFuture.supplyAsync(() -> afterHandshake(node), core);
                });
    core.shutdown();
    assertThat(List.copyOf(answers.values()))
        .isEqualTo(NODES.stream().filter(node -> node % 20 > 1).toList());
  }

  private static int afterHandshake(int node) {
    Uninterruptibles.sleepUninterruptibly(4, MILLISECONDS);
    return node;
  }
}
