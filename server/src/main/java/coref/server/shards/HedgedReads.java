package coref.server.shards;

import coref.server.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Reads a shard from whichever of its copies answers. The next copy is asked as soon as the one
 * before has failed or is late, and the first answer wins (Dean and Barroso, "The Tail at Scale",
 * 2013). A node that lost is asked last for a while, so that few reads wait for a paused one.
 */
public final class HedgedReads {
  /** When a copy counts as late, and when the read is given up. */
  public record Patience(Duration hedge, Duration deadline) {
    public static final Patience QUERY = new Patience(Duration.ofMillis(40), Duration.ofSeconds(4));
    public static final Patience BULK = new Patience(Duration.ofSeconds(2), Duration.ofSeconds(60));
  }

  /** Asks one node. */
  public interface Attempt {
    CompletableFuture<byte[]> at(String node);
  }

  private final EventLoop loop;
  private final Duration suspicion;
  private final Map<String, Long> lostAt = new HashMap<>();

  /** A node that lost is asked last for as long as the suspicion lasts. */
  public HedgedReads(EventLoop loop, Duration suspicion) {
    this.loop = loop;
    this.suspicion = suspicion;
  }

  /** Asks the nodes in this order, but for those that lost lately. */
  public CompletableFuture<byte[]> read(List<String> nodes, Patience patience, Attempt attempt) {
    Race race = new Race(new ArrayList<>(nodes), patience, attempt);
    loop.execute(race::start);
    return race.result;
  }

  private boolean isSuspect(String node, long now) {
    Long lost = lostAt.get(node);
    return lost != null && now - lost < suspicion.toNanos();
  }

  /** One read. Used on the event loop only. */
  private final class Race {
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final List<String> nodes;
    private final Patience patience;
    private final Attempt attempt;
    private int asked;
    private int failed;
    private long timer = -1;

    Race(List<String> nodes, Patience patience, Attempt attempt) {
      this.nodes = nodes;
      this.patience = patience;
      this.attempt = attempt;
    }

    void start() {
      long now = System.nanoTime();
      nodes.sort(Comparator.comparing(node -> isSuspect(node, now)));
      if (nodes.isEmpty()) {
        giveUp("no node holds it yet");
      } else {
        askNext();
      }
    }

    private void askNext() {
      int index = asked++;
      loop.vertx().cancelTimer(timer);
      timer =
          asked < nodes.size()
              ? loop.vertx().setTimer(patience.hedge.toMillis(), late -> askNext())
              : loop.vertx().setTimer(patience.deadline.toMillis(), late -> giveUp("all are late"));
      var unused =
          attempt
              .at(nodes.get(index))
              .whenCompleteAsync((reply, failure) -> ended(index, reply, failure), loop);
    }

    private void ended(int index, byte[] reply, Throwable failure) {
      if (result.isDone()) {
        return;
      }
      if (failure == null) {
        loop.vertx().cancelTimer(timer);
        nodes.subList(0, index).forEach(loser -> lostAt.put(loser, System.nanoTime()));
        result.complete(reply);
      } else if (++failed == nodes.size()) {
        giveUp(
            (failure instanceof CompletionException ? failure.getCause() : failure).getMessage());
      } else if (asked < nodes.size()) {
        askNext();
      }
    }

    private void giveUp(String why) {
      loop.vertx().cancelTimer(timer);
      result.completeExceptionally(
          new IOException("No copy of a shard answered (nodes " + nodes + ": " + why + ")"));
    }
  }
}
