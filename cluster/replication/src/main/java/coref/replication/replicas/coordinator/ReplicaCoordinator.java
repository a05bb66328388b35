package coref.replication.replicas.coordinator;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import coref.config.NodeAddress;
import coref.replication.bookkeeper.naming.LedgerIds;
import coref.replication.replicas.BlobFile;
import coref.replication.replicas.PlanStamp;
import coref.replication.replicas.ReplicaNetwork;
import coref.replication.replicas.ReplicaOrders;
import coref.replication.replicas.ReplicaPlan;
import coref.replication.replicas.ReplicaReport;
import coref.store.BlobStore;
import coref.store.SegmentCatalogue;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Segment;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells each node which files the retained snapshots name for its shards, and judges the others
 * that it reports. Only the leading distributor has one. It moves no bytes, and no epoch waits for
 * it. Thread-safe.
 *
 * <p>A file is garbage if it was written for a published epoch L or an earlier one, no retained
 * snapshot up to L names it, and it is not registered. That stays true however stale L is. The
 * verdict is sent only once the retirement behind it is on three disks.
 */
public final class ReplicaCoordinator implements SegmentCatalogue {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaCoordinator.class);

  /** A node that is later than this keeps a failed attempt's files until their epoch is over. */
  private static final Duration DISCARD_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration MIN_UPDATE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_UPDATE_INTERVAL = Duration.ofSeconds(30);

  /** Between two exchanges with a node that takes long to list its folder. */
  private static final Duration MAX_PAUSE = Duration.ofSeconds(3);

  /** Making and sending the lists takes time in their size, so long ones are made less often. */
  private static final int UPDATE_TIME_FACTOR = 20;

  /** What is known of one node. */
  private static final class Contact {
    final AtomicBoolean busy = new AtomicBoolean();
    volatile ReplicaReport report = ReplicaReport.empty(0);
    volatile long endedAt;
    volatile long pauseNanos;

    /** Its last report on its files, if that said that it is full. It outlasts a silence. */
    volatile Optional<ReplicaReport> whileFull = Optional.empty();

    /** Whether that report said that it is not. Neither is known before the first. */
    volatile boolean hasRoom;

    /** The version of the plan that {@link #report} answers. */
    volatile long planVersion;

    /** Since when the node has failed every exchange. */
    volatile OptionalLong silentSince = OptionalLong.empty();
  }

  private final ReplicaNetwork network;
  private final ReplicaMetadata metadata;
  private final long term;
  private final long epochAtStart;
  private final AtomicLong published;
  private final Map<NodeAddress, Contact> contacts = new ConcurrentHashMap<>();
  private final AtomicBoolean discardRequested = new AtomicBoolean();
  private volatile TermHistory history = TermHistory.NONE;
  private volatile RetainedFiles retained;
  private volatile Optional<FileAssignment> assignment = Optional.empty();
  private volatile long nextUpdateAt;
  private volatile boolean epochIsLarge;

  /**
   * @param term a random number other than 0
   * @param epoch the newest, as read after this distributor was elected and before it published
   */
  public ReplicaCoordinator(
      ReplicaNetwork network, ReplicaMetadata metadata, long term, long epoch) {
    this.network = network;
    this.metadata = metadata;
    this.term = term;
    this.epochAtStart = epoch;
    this.published = new AtomicLong(epoch);
    this.nextUpdateAt = network.now();
  }

  @Override
  public void onPublished(long epoch) {
    published.accumulateAndGet(epoch, Math::max);
  }

  /** The newest epoch that is known to be published. */
  public long published() {
    return published.get();
  }

  @Override
  public boolean isReadyForUpdate() {
    return network.now() - nextUpdateAt >= 0;
  }

  @Override
  public void update(Manifest newest, Stream<Segment> segments, long unknownThrough) {
    onPublished(newest.epoch());
    var unusedButFetched = newest.segments();
    long start = network.now();
    retained = new RetainedFiles(newest, segments, unknownThrough);
    long pause = UPDATE_TIME_FACTOR * (network.now() - start);
    nextUpdateAt =
        start
            + Math.max(
                MIN_UPDATE_INTERVAL.toNanos(), Math.min(pause, MAX_UPDATE_INTERVAL.toNanos()));
  }

  /**
   * Sends every node its orders under a plan that has been stored, without waiting for any. Only
   * one thread may call it, and never with an earlier plan.
   */
  public void round(ReplicaPlan plan) throws IOException {
    if (history.terms().isEmpty()) {
      history = metadata.beginTerm(term, epochAtStart);
    }
    contacts.keySet().retainAll(Set.copyOf(plan.addresses()));
    plan.addresses().forEach(node -> contacts.computeIfAbsent(node, any -> new Contact()));
    Optional<FileAssignment> files = assign(plan);
    Map<NodeAddress, ReplicaOrders.Verdicts> verdicts = new HashMap<>();
    if (files.isPresent()) {
      for (NodeAddress node : plan.addresses()) {
        verdicts.put(node, files.get().judge(node, contacts.get(node).report.strays()));
      }
      confirmGarbage(verdicts);
    }
    assignment = files;
    for (ReplicaPlan.PlannedNode node : plan.nodes()) {
      Contact contact = contacts.get(node.address());
      ReplicaOrders.Verdicts own =
          verdicts.getOrDefault(node.address(), ReplicaOrders.Verdicts.NONE);
      Function<ReplicaReport, ReplicaOrders> orders =
          last ->
              new ReplicaOrders(
                  new PlanStamp(term, plan.version()),
                  published.get(),
                  last.term() == term
                      ? new ReplicaOrders.TermEnd(term, -1)
                      : history.endOf(last.term()),
                  node.draining(),
                  files
                      .map(it -> it.wantedOn(node.address(), last.digest()))
                      .orElse(ReplicaOrders.Wanted.UNKNOWN),
                  own,
                  epochIsLarge);
      boolean rests =
          contact.pauseNanos > 0 && network.now() - contact.endedAt < contact.pauseNanos;
      if (!rests && contact.busy.compareAndSet(false, true)) {
        network.threads().execute(() -> exchange(node.address(), contact, orders));
      }
    }
  }

  private Optional<FileAssignment> assign(ReplicaPlan plan) throws IOException {
    long purged = metadata.purged(); // First, so that the lists are from after that purge.
    RetainedFiles segments = retained;
    return segments == null || segments.shards() != plan.shards()
        ? Optional.empty()
        : Optional.of(new FileAssignment(plan, segments, metadata.registered(), purged));
  }

  /** Without a confirmation nothing is called garbage, but repairs go on. */
  private void confirmGarbage(Map<NodeAddress, ReplicaOrders.Verdicts> verdicts) {
    if (verdicts.values().stream().allMatch(it -> it.garbage().isEmpty())) {
      return;
    }
    LongPredicate isGarbage = confirmedAbsence();
    verdicts.replaceAll(
        (node, it) ->
            new ReplicaOrders.Verdicts(
                Longs.asList(it.garbage().stream().mapToLong(id -> id).filter(isGarbage).toArray()),
                it.surplus(),
                it.spared()));
  }

  private LongPredicate confirmedAbsence() {
    try {
      metadata.confirm();
      ReplicaMetadata.Registered registered = metadata.registered();
      return id -> !registered.contains(id);
    } catch (IOException e) {
      LOG.debug("No file is deleted for now: {}", e.toString());
      return id -> false;
    }
  }

  /** A node that has restarted, or last heard another distributor, needs a second message. */
  private void exchange(
      NodeAddress node, Contact contact, Function<ReplicaReport, ReplicaOrders> ordersAfter) {
    try {
      long start = network.now();
      ReplicaOrders orders = ordersAfter.apply(contact.report);
      ReplicaReport report = send(node, orders);
      if (report.term() != term || report.digest() != orders.wanted().digest()) {
        report = send(node, ordersAfter.apply(report));
      }
      contact.report = report;
      contact.planVersion = orders.stamp().version();
      if (report.digest() != 0) {
        contact.whileFull = Optional.of(report).filter(ReplicaReport::full);
        contact.hasRoom = !report.full();
      }
      contact.endedAt = network.now();
      contact.pauseNanos =
          Math.min(MAX_PAUSE.toNanos(), UPDATE_TIME_FACTOR * (contact.endedAt - start));
      contact.silentSince = OptionalLong.empty();
      if (report.awaitsDiscard()) {
        discardRequested.set(true);
      }
    } catch (IOException e) {
      LOG.debug("{} did not get its orders: {}", node, e.toString());
      contact.report = ReplicaReport.empty(0);
      contact.silentSince = OptionalLong.of(contact.silentSince.orElse(network.now()));
    } finally {
      contact.busy.set(false);
    }
  }

  private ReplicaReport send(NodeAddress node, ReplicaOrders orders) throws IOException {
    ReplicaOrders.TermEnd earlier = orders.earlierTerm();
    if (earlier.term() != 0 && earlier.term() != term && earlier.epoch() < 0) {
      metadata.confirm(); // The unknown term may be a successor's, which is no cause for alarm.
    }
    return network.at(node).follow(orders);
  }

  @Override
  public boolean namesSegmentBefore(long epoch) {
    return retained.namesSegmentBefore(epoch);
  }

  @Override
  public boolean takeDiscardRequest() {
    return discardRequested.getAndSet(false);
  }

  @Override
  public List<BlobStore.ListedBlob> listUnpublished() throws IOException {
    long after = published.get();
    LongOpenHashSet ids = new LongOpenHashSet();
    network
        .askAll(following(), DISCARD_TIMEOUT, node -> network.at(node).listAfter(after))
        .values()
        .forEach(ids::addAll);
    return Lists.transform(
        Longs.asList(ids.toLongArray()), id -> new BlobStore.ListedBlob(id, LedgerIds.epochOf(id)));
  }

  /** Deletes files that this distributor will never publish, on the nodes that answer soon. */
  public void discard(List<Long> ids) throws IOException {
    long after = published.get();
    LongOpenHashSet doomed = new LongOpenHashSet();
    ids.stream().mapToLong(id -> id).filter(id -> BlobFile.isAfter(id, after)).forEach(doomed::add);
    if (doomed.isEmpty()) {
      return;
    }
    metadata.confirm();
    var unused =
        network.askAll(
            following(),
            DISCARD_TIMEOUT,
            node -> {
              List<Long> held =
                  network.at(node).listAfter(after).stream()
                      .filter(id -> doomed.contains(id.longValue()))
                      .toList();
              network.at(node).discard(term, held);
              return held.size();
            });
  }

  /** The nodes that have taken their last orders. */
  public List<NodeAddress> following() {
    return contacts.entrySet().stream()
        .filter(it -> it.getValue().report.term() == term)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Tells the retained segments from other blobs. Absent until all manifests have been read. */
  public Optional<LongPredicate> segments() {
    return Optional.ofNullable(retained)
        .filter(RetainedFiles::isComplete)
        .map(files -> id -> files.spanOf(id).isPresent());
  }

  /** The nodes that are full, each with those of its shards that it cannot hold and others can. */
  public Map<NodeAddress, Set<Integer>> fullNodes() {
    return assignment.map(this::fullNodes).orElse(Map.of());
  }

  private Map<NodeAddress, Set<Integer>> fullNodes(FileAssignment files) {
    Map<NodeAddress, Set<Integer>> full = new HashMap<>();
    Map<NodeAddress, Integer> spareShards = new HashMap<>();
    for (ReplicaPlan.PlannedNode node : files.plan().nodes()) {
      Contact contact = contacts.get(node.address());
      if (contact != null) {
        contact.whileFull.ifPresent(
            it -> full.put(node.address(), files.shardsOf(it.withoutRoom())));
        boolean knowsThePlan = contact.planVersion == files.plan().version();
        int spare = contact.report.spareShards();
        if (knowsThePlan && node.takesFiles() && spare > 0) {
          spareShards.put(node.address(), spare);
        }
      }
    }
    return OverflowRelief.shardsToMove(files.plan(), full, spareShards);
  }

  /** Whether the newest snapshot is being refitted, purged or upgraded, or has yet to be read. */
  public boolean mayBeRewriting() {
    RetainedFiles segments = retained;
    return segments == null || segments.isRewriting();
  }

  /** See {@link ReplicaOrders#epochIsLarge}. */
  public void setEpochIsLarge(boolean isLarge) {
    epochIsLarge = isLarge;
  }

  /** Whether the node answers, and may have yet to fetch files that it owns under this plan. */
  public boolean isFetching(NodeAddress node, ReplicaPlan plan) {
    Contact contact = contacts.get(node);
    return contact == null
        || (contact.silentSince.isEmpty()
            && (contact.planVersion != plan.version() || contact.report.fetching()));
  }

  /** Whether the node has told this distributor that it is not full. */
  public boolean hasRoom(NodeAddress node) {
    Contact contact = contacts.get(node);
    return contact != null && contact.hasRoom;
  }

  /** Whether the node has failed every exchange for so long. */
  public boolean isSilent(NodeAddress node, Duration time) {
    Contact contact = contacts.get(node);
    return contact != null
        && contact.silentSince.stream().anyMatch(it -> network.hasPassed(time, it));
  }

  List<BlobFile> currentFilesOn(NodeAddress owner) {
    return assignment.map(files -> files.currentOn(owner)).orElse(List.of());
  }

  /**
   * The needed files that may be lost: they are listed as lost, an owner could not get them, or
   * none of their keepers answers.
   */
  List<BlobFile> suspects(Set<Long> listed) throws IOException {
    Optional<FileAssignment> files = assignment;
    if (files.isEmpty() && !listed.isEmpty()) {
      throw new IOException("The manifests have yet to be read");
    }
    Set<Long> reported = new HashSet<>(listed);
    contacts.values().forEach(contact -> reported.addAll(contact.report.unobtainable()));
    List<BlobFile> suspects = new ArrayList<>();
    for (int shard = 0; files.isPresent() && shard < files.get().plan().shards(); shard++) {
      ReplicaPlan plan = files.get().plan();
      if (!reported.isEmpty() || areSilent(plan.keepers(shard, plan.derived().kept()))) {
        for (BlobFile file : files.get().currentOf(shard)) {
          if (reported.contains(file.id()) || areSilent(files.get().keepersOf(file, shard))) {
            suspects.add(file);
          }
        }
      }
    }
    return suspects;
  }

  private boolean areSilent(List<NodeAddress> nodes) {
    return nodes.stream().allMatch(it -> isSilent(it, Duration.ZERO));
  }
}
