package coref.workers;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.rpc.RpcServer.RpcHandler;
import coref.rpc.Scheduler;
import coref.workers.protocol.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Processes and the links between them, on one thread and in simulated time. One seed gives one
 * history. Messages overtake each other, and one that a cut has held up arrives once that heals,
 * even if its call has failed meanwhile.
 */
final class SimulatedNetwork {
  private static final long WATCH_NANOS = MILLISECONDS.toNanos(500);
  private static final Duration GIVE_UP = Duration.ofHours(1);

  private record Event(long time, long number, Process process, Runnable action) {}

  final Random random;
  final Map<RpcMethod, Integer> callsByMethod = new EnumMap<>(RpcMethod.class);
  private final Queue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::number));
  private final Map<PeerAddress, Process> listening = new HashMap<>();
  private final Set<List<String>> cuts = new HashSet<>();
  private final Map<Long, Runnable> afterCalls = new HashMap<>();
  private final Process world = new Process("world");
  private long now;
  private long eventsMade;
  private long calls;

  SimulatedNetwork(long seed) {
    random = new Random(seed);
  }

  Duration now() {
    return Duration.ofNanos(now);
  }

  void after(Duration delay, Runnable action) {
    world.schedule(delay, action);
  }

  /** Acts once so many more calls have been made, and so at any point of the protocol. */
  void afterCalls(long more, Runnable action) {
    afterCalls.merge(
        calls + 1 + more,
        action,
        (first, second) ->
            () -> {
              first.run();
              second.run();
            });
  }

  /** Holds up what one host sends to another. */
  void cut(String from, String to) {
    cuts.add(List.of(from, to));
  }

  void heal(String from, String to) {
    cuts.remove(List.of(from, to));
  }

  private boolean isCut(Process from, Process to) {
    return cuts.contains(List.of(from.host, to.host));
  }

  void pass(Duration time) {
    world.sleep(time);
  }

  private void runUntil(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      Event event = events.remove();
      now = event.time;
      if (now > GIVE_UP.toNanos()) {
        throw new AssertionError("the wait never ends");
      }
      if (event.process.pausedUntil > now) {
        event.process.in(event.process.pausedUntil - now, event.action);
      } else if (!event.process.dead) {
        event.action.run();
      }
    }
  }

  private long latency() {
    return MICROSECONDS.toNanos(50 + random.nextInt(random.nextInt(20) == 0 ? 20_000 : 500));
  }

  /** One JVM. */
  final class Process implements Scheduler, Transport {
    final String host;
    private RpcHandler handler;
    private long pausedUntil;
    private final Map<PeerAddress, Process> connections = new HashMap<>();
    private boolean dead;
    private boolean vanished;

    Process(String host) {
      this.host = host;
    }

    void listen(PeerAddress address, RpcHandler handler) {
      this.handler = handler;
      listening.put(address, this);
    }

    void kill() {
      dead = true;
    }

    void vanish() {
      vanished = true;
    }

    boolean isDead() {
      return dead;
    }

    void pause(Duration time) {
      pausedUntil = Math.max(pausedUntil, now + time.toNanos());
    }

    /** A thread that runs its tasks in order. Each takes so many nanoseconds. */
    Executor thread(LongSupplier nanos) {
      Queue<Runnable> tasks = new ArrayDeque<>();
      long[] busyUntil = {0};
      return task -> {
        tasks.add(task);
        busyUntil[0] = Math.max(now, busyUntil[0]) + nanos.getAsLong();
        in(busyUntil[0] - now, () -> tasks.remove().run());
      };
    }

    private void in(long nanos, Runnable action) {
      events.add(new Event(now + nanos, eventsMade++, this, action));
    }

    @Override
    public long nanoTime() {
      return now;
    }

    @Override
    public void execute(Runnable task) {
      in(0, task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      in(delay.toNanos(), task);
    }

    @Override
    public <T> T await(CompletableFuture<T> result) {
      runUntil(result::isDone);
      return result.join();
    }

    @Override
    public CompletableFuture<byte[]> call(PeerAddress peer, RpcMethod method, byte[] payload) {
      CompletableFuture<byte[]> reply = new CompletableFuture<>();
      callsByMethod.merge(method, 1, Integer::sum);
      Runnable fault = afterCalls.remove(++calls);
      if (fault != null) {
        world.execute(fault);
      }
      Process callee = listening.get(peer);
      Process connected = connections.put(peer, callee);
      if (connected != null && connected.vanished && !connected.equals(callee)) {
        in(latency(), () -> reply.completeExceptionally(new IOException("hung up")));
      } else if (callee == null || callee.dead) {
        connections.remove(peer);
        in(latency(), () -> reply.completeExceptionally(new IOException("cannot be reached")));
      } else {
        send(callee, () -> callee.answer(this, method, payload, reply));
        watch(callee, reply, 0);
      }
      return reply;
    }

    private void answer(
        Process caller, RpcMethod method, byte[] payload, CompletableFuture<byte[]> reply) {
      if (method == RpcMethod.PING) {
        send(caller, () -> reply.complete(payload));
        return;
      }
      var unused =
          handler
              .answer(method, payload)
              .whenComplete(
                  (answer, failure) ->
                      send(
                          caller,
                          failure == null
                              ? () -> reply.complete(answer)
                              : () -> reply.completeExceptionally(failure)));
    }

    private void send(Process to, Runnable arrival) {
      if (dead) {
        return;
      }
      if (isCut(this, to)) {
        in(4 * WATCH_NANOS, () -> send(to, arrival));
      } else {
        to.in(latency(), arrival);
      }
    }

    /** As the real client's pings do. */
    private void watch(Process callee, CompletableFuture<byte[]> reply, long silentNanos) {
      in(
          WATCH_NANOS,
          () -> {
            if (reply.isDone()) {
              return;
            }
            boolean silent = callee.pausedUntil > now || isCut(this, callee) || isCut(callee, this);
            long silence = silent ? silentNanos + WATCH_NANOS : 0;
            if (callee.dead || silence >= MAX_SILENCE.toNanos()) {
              reply.completeExceptionally(new IOException(callee.dead ? "hung up" : "is silent"));
            } else {
              watch(callee, reply, silence);
            }
          });
    }
  }
}
