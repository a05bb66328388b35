package coref.coordination.register;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import coref.config.NodeAddress;
import coref.coordination.register.RegisterValue.Version;
import coref.coordination.zookeeper.VoterEnsemble;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Real registers and readers, on a simulated ZooKeeper, network and clock. */
final class SimulatedRegisters {
  enum Bug {
    NONE,
    FIRST_LOAD_FROM_AN_OLD_DISK,
    CHANGE_OF_VOTERS_IGNORED,
    TERMS_IGNORED,
    ANNOUNCEMENT_LOADS_NOTHING,
    ANSWERS_LAST_FOR_A_LEASE,
    NO_CATCHING_UP,
    RELAY_GIVES_ITS_LAST_READ
  }

  private record Event(long at, long order, Runnable task) {}

  final Random random;
  final List<NodeAddress> machines =
      IntStream.range(0, 7).mapToObj(it -> new NodeAddress("voter" + it, 7700)).toList();
  final Map<NodeAddress, Voter> voters = new HashMap<>();

  final Map<NodeAddress, Host> gateways = new LinkedHashMap<>();
  final Map<NodeAddress, RegisterReader> readers = new HashMap<>();

  /** How often a register was asked for its version. */
  int questions;

  /** The calls that each relay was sent. */
  final Multiset<NodeAddress> relayed = HashMultiset.create();

  /** What ZooKeeper has committed, oldest first. */
  final List<RegisterValue> history = new ArrayList<>();

  /** False during an election, and while a proposed change of the voters awaits its commit. */
  boolean commits = true;

  boolean faulty = true;
  long term = 1;

  private final Bug bug;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(comparingLong(Event::at).thenComparingLong(Event::order));
  long now;
  private long order;
  private long zxid;

  SimulatedRegisters(long seed, int size, Bug bug) {
    this.random = new Random(seed);
    this.bug = bug;
    commit(VoterEnsemble.initial(machines.subList(0, size)));
    machines.forEach(this::restart);
  }

  RegisterValue newest() {
    return history.get(history.size() - 1);
  }

  void commit(VoterEnsemble ensemble) {
    zxid++;
    history.add(
        RegisterValue.of(
            zxid,
            ensemble,
            Map.of("pointer", Longs.toByteArray(zxid), "users", Longs.toByteArray(zxid / 4))));
  }

  void restart(NodeAddress machine) {
    Voter before = voters.put(machine, new Voter());
    if (before != null) {
      before.dead = true;
    }
  }

  RegisterReader addGateway(Supplier<VoterEnsemble> knownVoters) {
    Host host = new Host();
    host.address = new NodeAddress("gateway" + gateways.size(), 7700);
    gateways.put(host.address, host);
    readers.put(host.address, new RegisterReader(host.address, host, knownVoters));
    return readers.get(host.address);
  }

  void after(long millis, Runnable task) {
    events.add(new Event(now + millis, order++, task));
  }

  void run(long millis) {
    long end = now + millis;
    while (!events.isEmpty() && events.peek().at <= end) {
      now = events.peek().at;
      events.poll().task.run();
    }
    now = end;
  }

  private long delay() {
    return random.nextInt(faulty && random.nextInt(8) == 0 ? 300 : 3);
  }

  /** A process. Its clock does not show its suspensions. */
  class Host implements RegisterTransport {
    private final Map<NodeAddress, Version> leases = new HashMap<>();
    NodeAddress address;
    boolean dead;
    private long resumesAt;

    void suspend(long millis) {
      resumesAt = now + millis;
    }

    @Override
    public Runnable schedule(long millis, Runnable task) {
      boolean[] cancelled = {false};
      after(millis, () -> execute(cancelled[0] ? () -> {} : task));
      return () -> cancelled[0] = true;
    }

    @Override
    public void execute(Runnable task) {
      if (now < resumesAt) {
        after(resumesAt - now, () -> execute(task));
      } else if (!dead) {
        task.run();
      }
    }

    @Override
    public CompletableFuture<Version> ask(
        NodeAddress voter, boolean reload, List<NodeAddress> ahead) {
      if (!reload && leases.containsKey(voter)) {
        return completedFuture(leases.get(voter));
      }
      questions++;
      boolean loads = reload && bug != Bug.ANNOUNCEMENT_LOADS_NOTHING;
      return call(voter, it -> it.ask(loads, bug == Bug.NO_CATCHING_UP ? List.of() : ahead))
          .thenApply(
              version -> {
                if (bug == Bug.ANSWERS_LAST_FOR_A_LEASE) {
                  leases.put(voter, version);
                  var unused = schedule(20, () -> leases.remove(voter));
                }
                return version;
              });
    }

    @Override
    public CompletableFuture<Register.Held> fetch(NodeAddress voter, RegisterValue known) {
      return call(voter, it -> completedFuture(it.held()))
          .thenApply(
              held -> {
                ByteWriter sent = new ByteWriter();
                held.value().writeTo(sent, known.partsByHash().keySet());
                return new Register.Held(
                    RegisterValue.read(new ByteReader(sent.toBytes()), known.partsByHash()),
                    held.term());
              });
    }

    @Override
    public CompletableFuture<RegisterValue> readAt(NodeAddress relay, RegisterValue known) {
      RegisterReader reader = readers.get(relay);
      relayed.add(relay);
      return call(
          gateways.get(relay),
          () ->
              bug == Bug.RELAY_GIVES_ITS_LAST_READ
                  ? completedFuture(reader.lastRead())
                  : reader.readFor(address));
    }

    private <T> CompletableFuture<T> call(
        NodeAddress to, Function<Register, CompletableFuture<T>> method) {
      Voter peer = voters.get(to);
      return call(peer, () -> method.apply(peer.register));
    }

    private <T> CompletableFuture<T> call(Host peer, Supplier<CompletableFuture<T>> method) {
      CompletableFuture<T> reply = new CompletableFuture<>();
      var unusedTimer = schedule(2_000, () -> reply.completeExceptionally(new IOException()));
      send(
          peer,
          () -> {
            var unused = method.get().thenAccept(it -> send(this, () -> reply.complete(it)));
          });
      return reply;
    }

    private void send(Host to, Runnable arrival) {
      if (!faulty || random.nextInt(50) > 0) {
        after(delay(), () -> to.execute(arrival));
      }
    }
  }

  final class Voter extends Host implements Register.Source {
    final Register register = new Register(this, this);
    long acceptedVoters;
    long levelTerm;

    @Override
    public CompletableFuture<RegisterValue> load(RegisterValue last) {
      CompletableFuture<RegisterValue> loaded = new CompletableFuture<>();
      boolean stale = bug == Bug.FIRST_LOAD_FROM_AN_OLD_DISK && last.equals(RegisterValue.EMPTY);
      after(
          delay(),
          () -> {
            RegisterValue value = stale ? history.get(0) : newest();
            if (commits) {
              levelTerm = faulty && random.nextInt(4) == 0 ? levelTerm : term;
              after(delay(), () -> loaded.complete(value));
            } else {
              loaded.completeExceptionally(new IOException("no leader"));
            }
          });
      return loaded;
    }

    @Override
    public long term() {
      return bug == Bug.TERMS_IGNORED ? 1 : levelTerm;
    }

    @Override
    public long acceptedVoters() {
      return bug == Bug.CHANGE_OF_VOTERS_IGNORED ? 0 : acceptedVoters;
    }
  }
}
