package coref.workers;

import coref.config.NodeAddress;
import coref.coordination.health.Impairment;
import coref.dataflow.codec.ByteWriter;
import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.rpc.Scheduler;
import coref.workers.protocol.Failure;
import coref.workers.protocol.Heartbeat;
import coref.workers.protocol.Outcome;
import coref.workers.protocol.Transport;
import coref.workers.protocol.View;
import coref.workers.protocol.WorkerBudget;
import coref.workers.stragglers.NodeSpeeds;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What one distributor knows of the workers. It sends them {@link Heartbeat}s in turn, which also
 * keeps a connection to each ready for the moment when all have to be asked at once. Thread-safe.
 */
final class WorkerRegistry {
  private static final Duration TICK = Duration.ofSeconds(1);

  /** Up to so many workers get a heartbeat at every tick. */
  private static final int MIN_PER_TICK = 50;

  /** Each worker gets one within so many ticks. */
  private static final int MAX_TICKS_PER_ROUND = 20;

  /** A distributor that has begun no attempt for so long will not continue its predecessor's. */
  private static final Duration MAX_UNDECIDED = Duration.ofSeconds(30);

  /** A worker is told its slowness again once that has changed by this share. */
  private static final double MAX_SLOWNESS_ERROR = 0.1;

  /** For a node that has starved or is impaired, which its tasks' times may not show. */
  static final double MIN_SLOWNESS_IF_UNWELL = 4;

  private static final double MIN_SLOWNESS_IF_SPARED = 2;

  /**
   * @param since when the distributor first heard of it, without a break
   */
  record Impaired(Impairment kind, long since) {}

  private static final class Entry {
    String name;

    /** Null if its last heartbeat was not answered. */
    Heartbeat.Reply reply;

    CompletableFuture<Void> lastHeartbeat;
    boolean probed;
  }

  final long term;
  final String version;
  final Scheduler scheduler;
  final Transport transport;
  final DropHistory drops;
  final NodeSpeeds speeds = new NodeSpeeds();
  final GridSeats seats = new GridSeats();
  private final Supplier<Map<PeerAddress, String>> liveNodes;
  private final Map<PeerAddress, Entry> workers = new HashMap<>();

  /** The nodes that take part in each open attempt. */
  private final Map<Long, Set<PeerAddress>> attempts = new TreeMap<>();

  private Map<PeerAddress, Impaired> impaired = Map.of();
  private long nextAttempt;
  private int nextInTurn;
  private long progress;
  private boolean deposed;
  private boolean undecided = true;

  /**
   * @param firstAttempt an id far from those of any other distributor
   * @param liveNodes the workers' addresses and their nodes' names, in a steady order
   */
  WorkerRegistry(
      long term,
      long firstAttempt,
      String version,
      Scheduler scheduler,
      Transport transport,
      Supplier<Map<PeerAddress, String>> liveNodes) {
    this.term = term;
    this.nextAttempt = firstAttempt;
    this.version = version;
    this.scheduler = scheduler;
    this.transport = transport;
    this.liveNodes = liveNodes;
    drops = new DropHistory(scheduler);
    scheduler.repeat(TICK, this::tick);
    scheduler.schedule(MAX_UNDECIDED, this::markDecided);
  }

  private synchronized void markDecided() {
    undecided = false;
  }

  /** A node that has lost its ZooKeeper session may still be at work, and needs its lease. */
  private synchronized void tick() {
    Set<PeerAddress> wanted = new LinkedHashSet<>(live().keySet());
    attempts.values().forEach(wanted::addAll);
    workers.keySet().retainAll(wanted);
    List<PeerAddress> all = List.copyOf(wanted);
    int count = Math.min(all.size(), Math.max(MIN_PER_TICK, all.size() / MAX_TICKS_PER_ROUND));
    for (int i = 0; i < count && !deposed; i++) {
      nextInTurn = (nextInTurn + 1) % all.size();
      var unused = probe(all.get(nextInTurn));
    }
  }

  /** The workers of the nodes that are members, whether or not they answer. */
  synchronized Map<PeerAddress, String> live() {
    Map<PeerAddress, String> live = liveNodes.get();
    live.forEach((node, name) -> entry(node).name = name);
    return live;
  }

  /** Those of them that can be given work. */
  synchronized Map<PeerAddress, String> usable() {
    Map<PeerAddress, String> usable = new LinkedHashMap<>(live());
    usable.keySet().removeIf(node -> !isUsable(node));
    return usable;
  }

  /** The cores of those. */
  synchronized int usableCores() {
    return usable().keySet().stream().mapToInt(node -> entry(node).reply.cores()).sum();
  }

  /** What each of those has the memory for. */
  synchronized WorkerBudget smallestBudget() {
    return usable().keySet().stream()
        .map(node -> entry(node).reply.budget())
        .reduce(WorkerBudget.UNLIMITED, WorkerBudget::min);
  }

  private Entry entry(PeerAddress node) {
    return workers.computeIfAbsent(node, any -> new Entry());
  }

  /** Whether it has answered its last heartbeat, and runs this version of coref. */
  synchronized boolean isUsable(PeerAddress node) {
    Heartbeat.Reply reply = entry(node).reply;
    return reply != null && reply.version().equals(version);
  }

  synchronized boolean asksToBeSpared(PeerAddress node) {
    Heartbeat.Reply reply = entry(node).reply;
    return reply != null && reply.asksToBeSpared();
  }

  /** How long it would take for a task now, against a usual node. */
  synchronized double slownessNow(PeerAddress node) {
    boolean unwell = impaired.containsKey(node) || drops.isSlow(node);
    double least =
        unwell ? MIN_SLOWNESS_IF_UNWELL : asksToBeSpared(node) ? MIN_SLOWNESS_IF_SPARED : 0;
    return Math.max(least, speeds.current(nameOf(node)));
  }

  /** See {@link Heartbeat.Reply}. */
  synchronized int stealPercent(PeerAddress node) {
    Heartbeat.Reply reply = entry(node).reply;
    return reply == null ? 0 : reply.stealPercent();
  }

  /** The furthest stage that it has been ordered to run, or -1 if it holds no attempt. */
  synchronized int stageOf(PeerAddress node) {
    Heartbeat.Reply reply = entry(node).reply;
    return reply == null ? -1 : reply.stage();
  }

  /** The nodes to go around for a slow link or disk. */
  synchronized Map<PeerAddress, Impaired> impaired() {
    return impaired;
  }

  synchronized void setImpaired(Map<NodeAddress, Impairment> nodes) {
    Map<PeerAddress, Impaired> next = new LinkedHashMap<>();
    nodes.forEach(
        (node, kind) -> {
          Impaired before = impaired.get(Transport.workerAt(node));
          long since = before == null ? scheduler.nanoTime() : before.since;
          next.put(Transport.workerAt(node), new Impaired(kind, since));
        });
    impaired = next;
  }

  synchronized boolean wasProbed(PeerAddress node) {
    return entry(node).probed;
  }

  /** Its first answer is no longer waited for. */
  synchronized void markProbed(PeerAddress node) {
    entry(node).probed = true;
  }

  /** The version of some worker that is left out for it. */
  synchronized Optional<String> otherVersion() {
    return workers.values().stream()
        .filter(worker -> worker.reply != null && !worker.reply.version().equals(version))
        .map(worker -> worker.reply.version())
        .findAny();
  }

  synchronized String nameOf(PeerAddress node) {
    String name = entry(node).name;
    return name == null ? node.host() + ":" + node.port() : name;
  }

  /** Sends a heartbeat, unless one is under way. Completes when that is answered or has failed. */
  synchronized CompletableFuture<Void> probe(PeerAddress node) {
    Entry worker = entry(node);
    if (worker.lastHeartbeat == null || worker.lastHeartbeat.isDone()) {
      List<Long> open =
          attempts.keySet().stream().filter(id -> attempts.get(id).contains(node)).toList();
      long next = undecided ? Heartbeat.UNDECIDED : nextAttempt;
      worker.lastHeartbeat =
          transport
              .call(node, RpcMethod.HEARTBEAT, new Heartbeat(term, next, open).toBytes())
              .thenApply(Heartbeat.Reply::of)
              .exceptionally(failure -> null)
              .thenAccept(reply -> record(node, worker, reply));
    }
    return worker.lastHeartbeat;
  }

  /** Never completes exceptionally. */
  CompletableFuture<Outcome> callLeader(View view, int row, RpcMethod method, byte[] order) {
    int leader = view.leader(row);
    return Outcome.ofCall(
        Failure.DISTRIBUTOR, leader, transport.call(view.nodes.get(leader), method, order));
  }

  CompletableFuture<Void> probeAll(Collection<PeerAddress> nodes) {
    return CompletableFuture.allOf(
        nodes.stream().map(this::probe).toArray(CompletableFuture<?>[]::new));
  }

  private synchronized void record(PeerAddress node, Entry worker, Heartbeat.Reply reply) {
    if (reply != null && worker.reply != null && reply.progress() != worker.reply.progress()) {
      progress++;
    }
    deposed |= reply != null && reply.term() > term;
    worker.reply = reply;
    worker.probed = true;
    if (reply != null && reply.version().equals(version) && !deposed) {
      shareSlowness(node, reply.slownessPercent() / 100.0);
    }
  }

  /** Each worker keeps its own figure, or a successor would give slow nodes their full share. */
  private void shareSlowness(PeerAddress node, double noted) {
    double slowness = speeds.slownessOrAdopt(nameOf(node), noted);
    if (Math.abs(slowness - noted) > MAX_SLOWNESS_ERROR * slowness) {
      byte[] percent = new ByteWriter().varint(Math.round(100 * slowness)).toBytes();
      var unused = transport.call(node, RpcMethod.NOTE_SLOWNESS, percent);
    }
  }

  /** It is left out until it answers a heartbeat. */
  synchronized void markUnreachable(PeerAddress node) {
    entry(node).reply = null;
  }

  /** Changes whenever a worker's tasks have got anywhere, or a stage has ended. */
  synchronized long progress() {
    return progress;
  }

  synchronized void onProgress() {
    progress++;
  }

  /** Whether a worker has said that it knows a later distributor. */
  synchronized boolean isDeposed() {
    return deposed;
  }

  synchronized void markDeposed() {
    deposed = true;
  }

  /** Returns the new attempt's id. */
  synchronized long open(Collection<PeerAddress> nodes) {
    markDecided();
    attempts.put(nextAttempt, new LinkedHashSet<>(nodes));
    return nextAttempt++;
  }

  /** The node keeps what it has of the attempt, if it hears a heartbeat within its lease. */
  synchronized void join(long attempt, PeerAddress node) {
    attempts.get(attempt).add(node);
  }

  /** The node's next heartbeat tells it to drop what it has of the attempt. */
  synchronized void leave(long attempt, PeerAddress node) {
    attempts.get(attempt).remove(node);
  }

  synchronized void close(long attempt) {
    attempts.remove(attempt);
  }
}
