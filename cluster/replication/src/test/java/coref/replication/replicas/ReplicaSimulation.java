package coref.replication.replicas;

import static coref.config.NodeConfig.REPLICATION_FACTOR;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import coref.config.NodeAddress;
import coref.dataflow.codec.Hashes;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.replicas.coordinator.OwnerPlanner;
import coref.replication.replicas.coordinator.ReplicaCoordinator;
import coref.replication.replicas.coordinator.ReplicaMetadata;
import coref.replication.replicas.transfer.ReplicaWriter;
import coref.store.BlobStore;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The real writer, folders and coordinators on one thread, with a seed. Before and after every
 * call, other steps and faults may take place, and the request or its reply may be lost. Orders may
 * also arrive again much later, and deposed distributors go on.
 *
 * <p>After every step, each needed file must be intact and synced on three nodes, less one for each
 * copy that a fault has destroyed and that has not been made again. In the end each is on exactly
 * its owners, and nothing else is left.
 */
final class ReplicaSimulation {
  private static final int NODES = 6;
  private static final int MAX_DEPTH = 3;

  /** Each takes one safeguard away from outside, and so has to be noticed. */
  enum PlantedBug {
    NONE,
    FILES_ARE_NOT_SYNCED,
    NAMES_ARE_NOT_SYNCED,
    OWNERS_VOUCH_UNDER_ANY_PLAN,
    OWNERS_VOUCH_WITHOUT_READING,
    NODES_FOLLOW_ANY_HISTORY,
    VERDICTS_ARE_NOT_CONFIRMED,
    BLOBS_ARE_REGISTERED_LATE,
    UNREAD_MANIFESTS_ARE_IGNORED
  }

  interface Step {
    void run() throws IOException;
  }

  /** A coordinator, and the last plan that it has stored. */
  static final class Leader {
    final SimulatedTree tree;
    final long term;
    final ReplicaCoordinator coordinator;
    ReplicaPlan plan;

    Leader(SimulatedTree tree, long term, ReplicaCoordinator coordinator) {
      this.tree = tree;
      this.term = term;
      this.coordinator = coordinator;
      this.plan = tree.plan;
    }
  }

  final List<SimulatedNode> nodes = new ArrayList<>();
  final SimulatedTree tree = new SimulatedTree();
  final ReplicaNetwork network = network(() -> {});
  Leader leader;
  long now;

  /** Whether the next shard names each new file too, as both halves of a split shard do. */
  boolean sharesFiles;

  /**
   * Whether every other shard's segments are derived, and moves change how many copies those have.
   */
  boolean hasDerived;

  private DerivedCopies derived = DerivedCopies.THREE;
  private final Set<Long> derivedFiles = new HashSet<>();
  private final Path folder;
  private final Random random;
  private final PlantedBug bug;

  /** With few, a shard often returns to a node that is just handing it over. */
  private final int plannedNodes;

  private final List<Leader> deposed = new ArrayList<>();
  private final List<Step> lateMessages = new ArrayList<>();
  private final Map<SimulatedNode, SimulatedNode.Image> images = new HashMap<>();

  /** The needed files, each with the number of copies that it must have now. */
  private final Map<BlobFile, Integer> owed = new TreeMap<>(Comparator.comparingLong(BlobFile::id));

  private final Set<BlobFile> uploading = new HashSet<>();

  /** Those whose one thread is in the middle of a step. */
  private final Set<Object> busy = new HashSet<>();

  private AssertionError failure;
  private boolean faulty;
  private int depth;
  private int stepsLeft;
  private long lastNumber;

  ReplicaSimulation(Path folder, long seed, PlantedBug bug) throws IOException {
    this.folder = folder;
    this.random = new Random(Hashes.of(seed, 0));
    this.bug = bug;
    this.plannedNodes = random.nextBoolean() ? NODES : REPLICATION_FACTOR + 1;
    for (int i = 0; i < NODES; i++) {
      var node =
          new SimulatedNode(new NodeAddress("host" + i, 1), folder.resolve("" + i), this::network);
      node.beforeSync = path -> beforeSync(node, path);
      nodes.add(node);
    }
    leader = elect(tree);
    planFor(nodes);
  }

  void run(int steps) throws IOException {
    for (int half = 0; half < 2; half++) {
      faulty = true;
      for (stepsLeft = steps / 2; stepsLeft > 0; ) {
        step(this::anyStep);
      }
      faulty = false;
      leader.coordinator.setEpochIsLarge(false);
      settle();
      requireExactlyTheOwners();
      goBackInTime();
    }
  }

  private void anyStep() throws IOException {
    SimulatedNode node = any(nodes);
    int draw = random.nextInt(100);
    stepsLeft--;
    now += SECONDS.toNanos(random.nextInt(3) / depth);
    if (draw < 40) {
      reconcile(node);
    } else if (draw < 60) {
      round(deposed.isEmpty() || random.nextInt(5) > 0 ? leader : any(deposed));
    } else if (draw < 68) {
      move();
    } else if (draw < 73) {
      alone(leader.tree, () -> buildEpoch(leader, random.nextInt(4) > 0));
    } else if (draw < 77) {
      updateCatalogue(leader);
    } else if (draw < 80) {
      storeOrDeleteBlob();
    } else if (draw < 83 && !lateMessages.isEmpty()) {
      any(lateMessages).run();
    } else if (draw < 84) {
      takeOver();
    } else {
      fault(node);
    }
  }

  /**
   * Half of the moves get far, also while another node is paused in the middle of an earlier one.
   */
  private void move() {
    if (hasDerived) {
      derived = random.nextInt(3) == 0 ? DerivedCopies.THREE : DerivedCopies.TWO;
      derived = random.nextInt(4) == 0 ? derived.writtenOnce() : derived;
    }
    leader.coordinator.setEpochIsLarge(faulty && tree.plan.version() % 3 == 0);
    planFor(nodes.stream().limit(plannedNodes).filter(it -> random.nextInt(6) > 0).toList());
    if (random.nextBoolean()) {
      stepsLeft -= NODES;
      passes(leader, 2);
    }
  }

  private void fault(SimulatedNode node) throws IOException {
    switch (random.nextInt(12)) {
      case 0 -> node.restart();
      case 1 -> node.losePower();
      case 2 -> node.reachable = false;
      case 3 -> node.full = true;
      case 4 -> images.put(node, node.image());
      case 5 -> destroy(node, any -> true, () -> node.restore(SimulatedNode.Image.EMPTY));
      case 6 ->
          destroy(
              node,
              any -> true,
              () -> node.restore(images.getOrDefault(node, SimulatedNode.Image.EMPTY)));
      case 7, 8 -> {
        for (long id : node.held()) {
          destroy(node, file -> file.id() == id, () -> node.rot(id, random.nextInt(1000)));
        }
      }
      default -> heal();
    }
  }

  /** Runs a fault, unless it could destroy the last copy that is owed of some file. */
  private void destroy(SimulatedNode node, Predicate<BlobFile> hit, Step fault) throws IOException {
    List<BlobFile> victims = new ArrayList<>();
    var unusedButNoted = node.held();
    for (BlobFile file : owed.keySet()) {
      if (hit.test(file) && node.hasDurably(file)) {
        victims.add(file);
      }
    }
    if (victims.stream().allMatch(file -> owed.get(file) > 1)) {
      victims.forEach(file -> owed.merge(file, -1, Integer::sum));
      fault.run();
    }
  }

  /** Lets a test destroy any copies of the files so far. */
  void allowLosses() {
    owed.clear();
  }

  private void heal() {
    for (SimulatedNode node : nodes) {
      node.reachable = true;
      node.full = false;
    }
  }

  private boolean beforeSync(SimulatedNode node, Path path) {
    if (faulty && random.nextInt(60) == 0) {
      step(random.nextBoolean() ? node::losePower : node::restart);
    }
    return bug
        != (path.equals(node.files)
            ? PlantedBug.NAMES_ARE_NOT_SYNCED
            : PlantedBug.FILES_ARE_NOT_SYNCED);
  }

  private Leader elect(SimulatedTree in) {
    long term = ++lastNumber;
    in.leadingTerm = term;
    BooleanSupplier stale = () -> faulty && random.nextInt(4) > 0;
    ReplicaMetadata session =
        in.sessionOf(term, stale, bug != PlantedBug.VERDICTS_ARE_NOT_CONFIRMED);
    return new Leader(in, term, new ReplicaCoordinator(network, session, term, in.epoch()));
  }

  void takeOver() {
    deposed.add(leader);
    leader = elect(tree);
  }

  /** The shards are served by any two of these nodes. */
  void planFor(List<SimulatedNode> some) {
    Map<NodeAddress, String> zones = new HashMap<>();
    some.forEach(node -> zones.put(node.address, ""));
    List<List<NodeAddress>> serving = new ArrayList<>();
    while (serving.size() < SimulatedTree.SHARDING.shards()) {
      serving.add(some.isEmpty() ? List.of() : List.of(any(some).address, any(some).address));
    }
    planOwners(OwnerPlanner.plan(tree.plan.owners(), serving, zones));
  }

  void planOwners(List<List<NodeAddress>> owners) {
    tree.plan =
        new ReplicaPlan(
                tree.plan.version() + 1,
                nodes.stream()
                    .map(it -> new ReplicaPlan.PlannedNode(it.address, "", true, false))
                    .toList(),
                owners,
                false)
            .with(derived);
    leader.plan = ReplicaPlan.fromBytes(tree.plan.toBytes());
  }

  void reconcile(SimulatedNode node) throws IOException {
    alone(node.replica, node.replica::reconcile);
  }

  void round(Leader of) throws IOException {
    alone(of, () -> of.coordinator.round(of.plan));
  }

  /** Now and then the older manifests cannot be read. */
  void updateCatalogue(Leader of) {
    boolean unread = faulty && random.nextInt(4) == 0;
    long unknown =
        unread && bug != PlantedBug.UNREAD_MANIFESTS_ARE_IGNORED ? of.tree.epoch() - 1 : -1;
    of.coordinator.update(
        of.tree.manifest(), unread ? Stream.empty() : of.tree.retained(), unknown);
  }

  /** Writes a segment for each shard, which replaces some older ones. */
  void buildEpoch(Leader by, boolean succeeds) throws IOException {
    long epoch = by.tree.epoch() + 1;
    List<Segment> written = new ArrayList<>();
    try {
      for (int shard = 0; shard < SimulatedTree.SHARDING.shards(); shard++) {
        written.add(writeSegment(by, epoch, shard, 1 + random.nextInt(100)));
      }
      if (succeeds && by.tree.leadingTerm == by.term) {
        Stream<Segment> kept = by.tree.newest().stream().filter(any -> random.nextBoolean());
        publish(by, Stream.concat(kept, written.stream().flatMap(this::entriesOf)).toList());
        written.clear();
      }
    } finally {
      written.forEach(segment -> owed.remove(BlobFile.of(segment)));
    }
    if (!succeeds) {
      discardAttempts(by);
    }
  }

  private Stream<Segment> entriesOf(Segment segment) {
    int next = SimulatedTree.SHARDING.shardOf(segment.firstKey()) + 1;
    long key = SimulatedTree.SHARDING.firstKey(next);
    return sharesFiles && next < SimulatedTree.SHARDING.shards()
        ? Stream.of(segment, segment.forKeys(key, key))
        : Stream.of(segment);
  }

  Segment writeSegment(Leader by, long epoch, int shard, int bytes) throws IOException {
    TableFamily family =
        hasDerived && (epoch + shard) % 2 == 0 ? TableFamily.DIRECTORY : TableFamily.RECORD;
    BlobFile file = store(LedgerIds.blob(epoch, ++lastNumber), bytes, by.plan, shard, family);
    long key = SimulatedTree.SHARDING.firstKey(shard);
    return new Segment(family, file.id(), file.bytes(), file.checksum(), key, key);
  }

  /** Two epochs are retained. */
  void publish(Leader by, List<Segment> segments) {
    by.tree.epochs.put(by.tree.epoch() + 1, segments);
    by.coordinator.onPublished(by.tree.epoch());
    Set<BlobFile> retired = new HashSet<>(by.tree.retained().map(BlobFile::of).toList());
    by.tree.epochs.headMap(by.tree.epoch() - 1).clear();
    tree.retained().map(BlobFile::of).forEach(retired::remove);
    retired.forEach(owed::remove);
  }

  /** As the collector does it. */
  void discardAttempts(Leader by) throws IOException {
    by.coordinator.discard(
        by.coordinator.listUnpublished().stream().map(BlobStore.ListedBlob::id).toList());
  }

  private void storeOrDeleteBlob() throws IOException {
    if (tree.registered.size() > 2) {
      owed.remove(tree.registered.remove(any(List.copyOf(tree.registered.keySet()))));
    }
    long id = LedgerIds.blob(BlobStore.AUDIT, ++lastNumber);
    if (bug != PlantedBug.BLOBS_ARE_REGISTERED_LATE) {
      tree.pending.add(id);
    }
    try {
      ReplicaPlan plan = (deposed.isEmpty() ? leader : any(deposed)).plan;
      BlobFile file = store(id, 10, plan, plan.homeOf(id), TableFamily.RECORD);
      interleave(2);
      tree.registered.put(id, file);
    } finally {
      tree.pending.remove(id);
    }
  }

  private BlobFile store(long id, int length, ReplicaPlan plan, int shard, TableFamily family)
      throws IOException {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    Path path = Files.write(folder.resolve("new-" + id), bytes);
    BlobFile file = BlobFile.of(id, path);
    uploading.add(file);
    if (family != TableFamily.RECORD) {
      derivedFiles.add(id);
    }
    owed.put(file, Math.min(mostOwed(file), plan.derived().writtenOf(family)));
    try {
      var unused =
          new ReplicaWriter(network, nodes.get(0).address).store(file, path, plan, shard, family);
      return file;
    } catch (IOException e) {
      owed.remove(file);
      throw e;
    } finally {
      uploading.remove(file);
      Files.delete(path);
    }
  }

  /** Any plan may spare a derived file its third copy. */
  private int mostOwed(BlobFile file) {
    return derivedFiles.contains(file.id()) ? 2 : REPLICATION_FACTOR;
  }

  private int keptOf(long id) {
    return derivedFiles.contains(id) ? tree.plan.derived().kept() : REPLICATION_FACTOR;
  }

  /** ZooKeeper returns to an earlier state, and its epochs go on past the true ones for a while. */
  private void goBackInTime() throws IOException {
    SimulatedTree past = tree.copy();
    buildEpoch(leader, true);
    round(leader);
    Leader wrong = elect(past);
    for (int i = 0; i < 3; i++) {
      round(wrong);
      discardAttempts(wrong);
      buildEpoch(wrong, true);
      passes(wrong, 2);
    }
    takeOver();
  }

  /** Ends the faults, and lets a scrub and all moves run to their end. */
  void settle() throws IOException {
    heal();
    passes(leader, 2);
    now += Duration.ofDays(1).toNanos();
    discardAttempts(leader);
    passes(leader, 5);
  }

  void passes(Leader of, int count) {
    updateCatalogue(of);
    for (int pass = 0; pass < count; pass++) {
      now += Duration.ofHours(1).toNanos();
      step(() -> round(of));
      nodes.forEach(node -> step(() -> reconcile(node)));
    }
  }

  void requireExactlyTheOwners() throws IOException {
    SetMultimap<Long, Integer> shards = TreeMultimap.create();
    tree.retained().forEach(it -> shards.put(it.blob(), tree.plan.shardOf(it.firstKey())));
    tree.registered.keySet().forEach(id -> shards.put(id, tree.plan.homeOf(id)));
    for (SimulatedNode node : nodes) {
      assertThat(node.held())
          .as("the files of %s", node.address)
          .isEqualTo(
              Multimaps.filterEntries(
                      shards,
                      it ->
                          tree.plan
                              .keepers(it.getValue(), keptOf(it.getKey()))
                              .contains(node.address))
                  .keySet());
      assertThat(node.replica.summary().lacking()).isZero();
      assertThat(node.replica.hasCaughtUp()).isTrue();
    }
    assertThat(owed)
        .hasSameSizeAs(shards.keySet())
        .allSatisfy((file, copies) -> assertThat(copies).isEqualTo(mostOwed(file)));
  }

  private void step(Step step) {
    depth++;
    try {
      step.run();
    } catch (IOException | SimulatedNode.Killed | CompletionException e) {
      if (!faulty
          || (e instanceof CompletionException
              && !(e.getCause() instanceof SimulatedNode.Killed))) {
        fail(new AssertionError(e));
      }
    } finally {
      depth--;
    }
    try {
      checkCopies();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkCopies() throws IOException {
    for (SimulatedNode node : nodes) {
      var unusedButNoted = node.held();
    }
    for (var file : owed.entrySet()) {
      int copies = 0;
      for (SimulatedNode node : nodes) {
        copies += node.hasDurably(file.getKey()) ? 1 : 0;
      }
      if (copies < file.getValue() && !uploading.contains(file.getKey())) {
        fail(
            new AssertionError(
                "%s has %d copies, and is owed %d"
                    .formatted(file.getKey(), copies, file.getValue())));
      }
      if (depth == 0) { // Or else a copy may be about to go, on a word from before the fault.
        file.setValue(Math.min(mostOwed(file.getKey()), copies));
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** It is kept, since the code under test may take it for a failed call. */
  private void fail(AssertionError error) {
    failure = failure == null ? error : failure;
  }

  private void alone(Object thread, Step step) throws IOException {
    if (busy.add(thread)) {
      try {
        step.run();
      } finally {
        busy.remove(thread);
      }
    }
  }

  /** With one chance in so many, the caller is paused while others go on. */
  private void interleave(int odds) {
    if (faulty && depth < MAX_DEPTH && random.nextInt(odds * depth * depth) == 0) {
      for (int steps = random.nextInt(30 / depth); steps > 0; steps--) {
        step(this::anyStep);
      }
    }
  }

  private ReplicaNetwork network(Runnable requireCallerAlive) {
    return new ReplicaNetwork(
        address ->
            (ReplicaPeer)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {ReplicaPeer.class},
                    (proxy, method, arguments) -> {
                      requireCallerAlive.run();
                      try {
                        return call(nodeAt(address), method, arguments);
                      } finally {
                        requireCallerAlive.run();
                      }
                    }),
        Runnable::run,
        () -> now);
  }

  SimulatedNode nodeAt(NodeAddress address) {
    return nodes.stream().filter(it -> it.address.equals(address)).findAny().orElseThrow();
  }

  private Object call(SimulatedNode node, Method method, Object[] arguments) throws IOException {
    int odds = method.getName().equals("vouch") ? 6 : 100;
    interleave(odds);
    if (faulty && random.nextInt(10) == 0 && method.getName().matches("follow|discard|write")) {
      lateMessages.add(() -> deliver(node, method, arguments));
    }
    boolean paused = busy.contains(node.replica) && method.getName().equals("follow");
    if (!node.reachable
        || (paused && tree.plan.version() % 2 == 0)
        || (faulty && random.nextInt(30) == 0)) {
      throw new IOException("the request was lost");
    }
    Object reply = deliver(node, method, arguments);
    interleave(odds);
    if (faulty && random.nextInt(30) == 0) {
      throw new IOException("the reply was lost");
    }
    return reply;
  }

  private Object deliver(SimulatedNode node, Method method, Object[] arguments) throws IOException {
    try {
      Object reply = method.invoke(node.replica, arguments);
      return switch (method.getName()) {
        case "vouch" -> withBug(node, (List<?>) arguments[1], (List<?>) reply);
        case "follow" -> withBug(node, (ReplicaOrders) arguments[0], (ReplicaReport) reply);
        default -> reply;
      };
    } catch (ReflectiveOperationException e) {
      if (!(e.getCause() instanceof IOException || e.getCause() instanceof SimulatedNode.Killed)) {
        fail(new AssertionError(e.getCause()));
      }
      throw new IOException(e.getCause());
    }
  }

  private List<?> withBug(SimulatedNode node, List<?> asked, List<?> vouched) throws IOException {
    List<Object> ids = new ArrayList<>(vouched);
    for (BlobFile file : owed.keySet()) {
      boolean wrongly =
          switch (bug) {
            case OWNERS_VOUCH_UNDER_ANY_PLAN -> node.hasDurably(file);
            case OWNERS_VOUCH_WITHOUT_READING -> !node.hasDurably(file);
            default -> false;
          };
      if (wrongly && asked.contains(file.id())) {
        ids.add(file.id());
      }
    }
    return ids;
  }

  private ReplicaReport withBug(SimulatedNode node, ReplicaOrders orders, ReplicaReport report)
      throws IOException {
    if (bug != PlantedBug.NODES_FOLLOW_ANY_HISTORY || report.term() >= orders.stamp().term()) {
      return report;
    }
    var anyEnd = new ReplicaOrders.TermEnd(report.term(), Long.MAX_VALUE);
    return node.replica.follow(
        new ReplicaOrders(
            orders.stamp(),
            orders.published(),
            anyEnd,
            false,
            orders.wanted(),
            orders.verdicts(),
            false));
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
