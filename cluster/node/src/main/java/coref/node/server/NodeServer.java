package coref.node.server;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import coref.common.Periodic;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.coordination.process.ChildSpec;
import coref.coordination.process.ThreadPriority;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.distributor.EpochLoop;
import coref.inference.context.InferenceSettings;
import coref.node.NodeSupervisor;
import coref.node.election.DistributorStatus;
import coref.node.restart.ClusterState;
import coref.query.transport.ShardTransport;
import coref.replication.log.LogForwarder;
import coref.replication.log.LogWriter;
import coref.replication.log.PositionForwarder;
import coref.replication.log.PositionUpdate;
import coref.replication.log.PositionWriter;
import coref.replication.log.StreamAppender;
import coref.replication.log.Writers;
import coref.replication.storage.ClusterStorage;
import coref.rpc.EventLoop;
import coref.rpc.RpcMethod;
import coref.rpc.RpcServer;
import coref.rpc.Scheduler;
import coref.rpc.StatusServer;
import coref.rpc.tls.NodeTls;
import coref.server.BoundedThreadPool;
import coref.server.gateway.Gateway;
import coref.server.gateway.backend.ClusterHealth;
import coref.server.gateway.backend.Deployment;
import coref.server.gateway.http.AccessTokens;
import coref.server.gateway.http.GatewayLimits;
import coref.server.gateway.http.TokenRole;
import coref.server.shards.BackupUploader;
import coref.server.shards.HedgedReads;
import coref.server.shards.HedgedReads.ReplicaRead;
import coref.server.shards.HedgedReads.Timeouts;
import coref.server.shards.ShardLoadRequest;
import coref.server.shards.ShardPreloader;
import coref.server.shards.ShardReadRequest;
import coref.server.shards.ShardServer;
import coref.store.AccessStore;
import coref.store.BorrowedReserve;
import coref.store.DiskReserve;
import coref.store.Storage;
import coref.store.backup.UploadTask;
import coref.store.log.AdmissionLog;
import coref.store.log.IngestLog;
import coref.store.lsm.SegmentCache;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.SegmentStacks;
import coref.store.snapshot.TableFamily;
import coref.workers.executor.WorkerMain;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.curator.framework.CuratorFramework;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's gateway and shard server. It keeps nothing of its own, so it is stopped by killing. */
public final class NodeServer implements Deployment {
  private static final Logger LOG = LoggerFactory.getLogger(NodeServer.class);
  private static final int HEAP_MB = 384;
  private static final int YOUNG_MB = 64;
  private static final int LOW_PRIORITY_NICENESS = 6;
  private static final Duration SLOW_NODE_BACKOFF = Duration.ofSeconds(2);

  private static final Duration LOG_WRITER_TIMEOUT = Duration.ofMillis(500);
  private static final Duration SIZE_CHECK_PAUSE = Duration.ofSeconds(1);

  /** Less than a feed's epoch takes where disks are full. */
  private static final Duration EPOCH_WATCH_PAUSE = Duration.ofMillis(500);

  private static final byte[] NOTHING = {};

  private final NodeConfig node;
  private final ClusterStorage storage;
  private final ClusterView cluster;
  private final ShardServer server;
  private final BackupUploader uploader;
  private final EventLoop loop = new EventLoop();

  /** It answers the peers, so that they do not wait behind this node's own clients. */
  private final EventLoop peerLoop = new EventLoop();

  private final BoundedThreadPool surveys = new BoundedThreadPool("cluster-state", 1);
  private final HedgedReads reads;
  private final StreamAppender ownStream;
  private final LogWriter logWriter;
  private final BoundedThreadPool positionThread = new BoundedThreadPool("positions", 1);
  private final PositionWriter positionWriter;
  private final NodeClients nodeClients;
  private final BacklogQuota backlog;
  private final BorrowedReserve borrowedReserve = new BorrowedReserve(System::nanoTime);
  private final RpcServer.RpcHandler relay;
  private Gateway gateway;
  private ShardPreloader preloader;

  private NodeServer(NodeConfig node) throws IOException {
    this.node = node;
    CuratorFramework curator = ZooKeeperClients.connect(node);
    storage = ClusterStorage.open(node, curator);
    cluster = new ClusterView(node, curator);
    SegmentCache segments = new SegmentCache(node.segments(), storage.blobs());
    server = new ShardServer(segments, storage.pointer());
    uploader = new BackupUploader(segments, storage.log());
    reads = new HedgedReads(loop, node.id(), SLOW_NODE_BACKOFF, System::nanoTime);
    nodeClients = new NodeClients(loop, node, cluster::members);
    ownStream =
        storage.streamAppender(
            new PositionForwarder(
                () -> writers().ofPositions(),
                (writer, request) -> nodeClients.call(writer, RpcMethod.RECORD_POSITION, request),
                Scheduler.of(loop),
                node.timeoutFactor()));
    positionWriter = new PositionWriter(this::recordPositions, Scheduler.of(peerLoop));
    logWriter = new LogWriter(ownStream, Scheduler.of(peerLoop));
    backlog = new BacklogQuota(node.id(), this::backlogOf);
    relay = storage.shareRounds(cluster.relays());
  }

  /** What the supervisor starts. Settings that are wrong are refused here, before anything runs. */
  public static List<ChildSpec> children(NodeConfig node) {
    var unused = List.of(ClientListener.of(node), limits(node));
    return List.of(
        ChildSpec.everywhere(
            NodeSupervisor.SERVER,
            NodeServer.class,
            HEAP_MB,
            // A heap that starts small is collected in full, again and again, on its way up.
            "-Xms" + HEAP_MB + "m",
            "-Xmn" + YOUNG_MB + "m",
            "-XX:MetaspaceSize=128m",
            // The yielding pools give way to queries.
            "-XX:ThreadPriorityPolicy=1",
            "-XX:JavaPriority1_To_OSPriority=" + LOW_PRIORITY_NICENESS,
            // Run as root, the JVM would also put its own threads before the node's voter.
            "-XX:JavaPriority8_To_OSPriority=0",
            "-XX:JavaPriority9_To_OSPriority=0",
            "-XX:JavaPriority10_To_OSPriority=0",
            // Less inlining halves the compiler's work.
            "-XX:FreqInlineSize=100",
            "-XX:InlineSmallCode=1000"));
  }

  /** Where clients reach the node. */
  public static URI url(NodeConfig node) {
    return URI.create(
        ClientListener.of(node).scheme() + "://" + node.address().hostAndPort(NodePort.HTTP));
  }

  private static GatewayLimits limits(NodeConfig node) {
    return GatewayLimits.DEFAULT.withBacklogPerShard(2 * node.backlogPerShard());
  }

  /** The one argument is the node's folder. */
  public static void main(String[] args) throws InterruptedException {
    try {
      new NodeServer(NodeConfig.load(Path.of(args[0]))).serve();
    } catch (IOException | RuntimeException e) {
      LOG.error("Could not start; the supervisor will try again", e);
      Runtime.getRuntime().halt(1);
    }
    Thread.currentThread().join();
  }

  private void serve() throws IOException {
    QueryPriority.start(loop);
    gateway = new Gateway(this, limits(node));
    preloader = new ShardPreloader(server, gateway::lastSeen, cluster::storedShards);
    new RpcServer(peerLoop, node, this::answer)
        .listen(node.address().socket(NodePort.SHARD_SERVER));
    Periodic.start(
        "borrowed-reserve",
        EPOCH_WATCH_PAUSE,
        () -> gateway.lastSeen().ifPresent(borrowedReserve::note));
    Periodic.start("grown-size", SIZE_CHECK_PAUSE, cluster::noteSize);
    AccessTokens tokens = new AccessTokens(node.secret().adminToken());
    URI url = gateway.listen(loop, ClientListener.of(node), tokens);
    LOG.info("Serving at {}", url);
    ThreadPriority.SERVER_COMPILER.applyToCompiler();
    new Thread(
            new JitWarmup(
                url,
                tokens.of(TokenRole.ADMIN),
                this::mentionsToWarmUpOn,
                gateway::queries,
                () ->
                    Math.max(
                        cluster.recentBacklog(), gateway.backlog() * cluster.gateways().size())),
            "warm-up")
        .start();
  }

  private long mentionsToWarmUpOn() {
    return gateway
        .lastSeen()
        .filter(snapshot -> cluster.members().all().size() <= JitWarmup.MAX_NODES)
        .filter(snapshot -> notReadyReason().isEmpty())
        .map(snapshot -> snapshot.resolution().mentions())
        .orElse(0L);
  }

  private CompletableFuture<byte[]> answer(RpcMethod call, byte[] payload) {
    return switch (call) {
      case READ -> server.answerPeer(ShardReadRequest.fromBytes(payload));
      case REGISTER_READ -> relay.answer(call, payload);
      case LOAD -> {
        gateway.expectEpoch();
        yield server.loadAll(ShardLoadRequest.listOf(payload));
      }
      case UPLOAD ->
          uploader
              .upload(node.id(), UploadTask.fromBytes(payload))
              .thenApply(UploadTask.Progress::toBytes);
      case WALL_CLOCK ->
          completedFuture(new ByteWriter().fixed64(System.currentTimeMillis()).toBytes());
      case APPEND -> logWriter.answer(payload);
      case RECORD_POSITION -> positionWriter.answer(payload);
      case LOG_READ -> gateway.storeLoggedRead(payload).thenApply(stored -> NOTHING);
      case BACKLOG -> completedFuture(new ByteWriter().varint(gateway.backlog()).toBytes());
      case IS_READY -> completedFuture(new byte[] {(byte) (notReadyReason().isEmpty() ? 1 : 0)});
      case CLUSTER_STATE -> surveys.call(this::clusterState).thenCompose(StatusServer::toJson);
      default -> failedFuture(new IOException(call + " is not for a shard server"));
    };
  }

  private Writers writers() {
    return Writers.among(cluster.members());
  }

  private CompletableFuture<Void> recordPositions(List<PositionUpdate> updates) {
    return positionThread.call(
        () -> {
          storage.recordPositions(updates);
          return null;
        });
  }

  private ClusterState clusterState() throws IOException {
    return cluster.state(storage.health(cluster.members()), storage.pointer().latest().epoch());
  }

  private CompletableFuture<Long> backlogOf(String other) {
    return nodeClients
        .call(other, RpcMethod.BACKLOG, NOTHING)
        .thenApply(n -> new ByteReader(n).varint());
  }

  @Override
  public Storage storage() {
    return storage;
  }

  @Override
  public AccessStore access() {
    return storage.access();
  }

  @Override
  public long chainBytes() {
    long own =
        InferenceSettings.STANDARD
            .withTaskBytes(WorkerMain.taskBytes(node))
            .withWorkerHeapBytes(WorkerMain.workerHeapBytes(node))
            .chainBytes();
    return Math.min(own, cluster.chainBytesOfSmallestWorker());
  }

  @Override
  public AdmissionLog admissionLog() {
    return storage.admissionLog();
  }

  @Override
  public IngestLog.Appender appender() {
    return new LogForwarder(
        ownStream,
        () -> writers().ofMentions(node.id()),
        (writer, request) -> nodeClients.call(writer, RpcMethod.APPEND, request),
        Scheduler.of(loop),
        LOG_WRITER_TIMEOUT.multipliedBy(node.timeoutFactor()));
  }

  @Override
  public Optional<CompletableFuture<Void>> forwardLoggedRead(byte[] entry) {
    long millis = LOG_WRITER_TIMEOUT.toMillis() * node.timeoutFactor();
    return writers()
        .ofLoggedReads()
        .filter(writer -> !writer.equals(node.id()))
        .map(writer -> nodeClients.call(writer, RpcMethod.LOG_READ, entry))
        .map(call -> call.thenRun(() -> {}).orTimeout(millis, MILLISECONDS));
  }

  @Override
  public ShardTransport shards(Manifest snapshot, boolean bulk) {
    int shards = snapshot.sharding().shards();
    return (epoch, shard, request) -> {
      ShardReadRequest read = ShardReadRequest.of(snapshot, shard, bulk, request);
      if (read.stack() == SegmentStacks.EMPTY) {
        return server.answer(read);
      }
      Timeouts timeout =
          bulk ? Timeouts.BULK : Timeouts.QUERY.withLongerDeadline(node.timeoutFactor());
      ReplicaRead attempt =
          holder ->
              holder.equals(node.id())
                  ? server.answer(read)
                  : nodeClients.call(holder, RpcMethod.READ, read.toBytes());
      return reads
          .read(
              cluster.servingNodes(shard, shards),
              () -> cluster.standbyNode(shard, shards, storage.knownReplicaPlan(), bulk),
              timeout,
              attempt)
          .exceptionallyCompose(
              failure ->
                  failure instanceof HedgedReads.AllReplicasFailedException
                      ? reads.read(cluster.fallbackNode(shard, shards), timeout, attempt)
                      : failedFuture(failure));
    };
  }

  @Override
  public Optional<String> notReadyReason() {
    if (!cluster.isEveryShardServed()) {
      return Optional.of("The distributor has not placed every shard yet.");
    }
    return preloader.hasCaughtUp()
        ? Optional.empty()
        : Optional.of("This node is still fetching its shards.");
  }

  @Override
  public CompletableFuture<Long> backlogAllowed(long bearable, long wanted) {
    return backlog.allowed(cluster.gateways(), backlogThatFits(bearable), wanted);
  }

  @Override
  public long backlogThatFits(long bearable) {
    boolean inBase = node.setting("backlog").isEmpty() && mentionsAwaited() > bearable / 4;
    long limit = inBase ? (long) (InferenceSettings.BASE_PASS_FACTOR * bearable) : bearable;
    long capacity = inBase ? capacityForBase(gateway.lastSeen().orElseThrow()) : mentionCapacity();
    return Math.min(limit, capacity * Math.max(1, cluster.gateways().size()));
  }

  private long capacityForBase(Manifest newest) {
    long bytes = Arrays.stream(TableFamily.values()).mapToLong(newest.stacks()::bytes).sum();
    long mentions = Math.max(1, newest.resolution().mentions());
    return DiskReserve.mentionsOfBaseThatFit(
        roomForMentions(), NodeConfig.REPLICATION_FACTOR * bytes / mentions);
  }

  private long mentionsAwaited() {
    return gateway.lastSeen().map(newest -> newest.resolution().mentionsAwaited()).orElse(0L);
  }

  @Override
  public long mentionsResolving() throws IOException {
    return cluster.distributor().map(DistributorStatus::backlog).orElse(0L);
  }

  @Override
  public long mentionCapacity() {
    return DiskReserve.mentionsThatFit(roomForMentions());
  }

  private long roomForMentions() {
    int disks = cluster.gateways().size();
    long reserve =
        gateway
            .lastSeen()
            .filter(newest -> node.keepsRebuildReserve())
            .map(newest -> borrowedReserve.freeOnEachDisk(newest, storage.blobs(), disks))
            .orElse(0L);
    return DiskReserve.usableBytes(node.segments()) - reserve;
  }

  /** The distributor looks for work by itself. */
  @Override
  public void wake() {}

  @Override
  public boolean isStalled(Duration oldestWaiting) throws IOException {
    return cluster
        .distributor()
        .map(DistributorStatus::stalled)
        .orElse(oldestWaiting.compareTo(EpochLoop.STALL_WARNING) >= 0);
  }

  @Override
  public Optional<String> outageReason() throws IOException {
    return storage.outage();
  }

  @Override
  public Path dataFolder() {
    return node.segments();
  }

  /** Only the voters report, since a survey by every node would cost the square of their number. */
  @Override
  public boolean reportsOnService() {
    return cluster.members().voters().contains(node.address());
  }

  @Override
  public Optional<ClusterHealth> clusterHealth() throws IOException {
    return Optional.of(cluster.health(storage.health(cluster.members()), NodeTls.of(node)));
  }

  @Override
  public Map<String, Object> describe() throws IOException {
    return cluster.describe(storage.health(cluster.members()), NodeTls.of(node));
  }
}
