package coref.workers.executor;

import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.config.Release;
import coref.coordination.process.ChildSpec;
import coref.coordination.process.JvmOptions;
import coref.coordination.process.WorkerPriority;
import coref.coordination.zookeeper.ClusterMember;
import coref.coordination.zookeeper.MembershipCache;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.replication.storage.ClusterStorage;
import coref.rpc.EventLoop;
import coref.rpc.RpcClient.PeerAddress;
import coref.rpc.RpcMethod;
import coref.rpc.RpcServer;
import coref.rpc.Scheduler;
import coref.store.lsm.SegmentCache;
import coref.store.worker.BlobModelStore;
import coref.store.worker.TaskEnvironment;
import coref.workers.protocol.Transport;
import coref.workers.protocol.WorkerBudget;
import coref.workers.warmup.WorkerWarmup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.curator.framework.CuratorFramework;

/** The JVM of a node's resident worker. */
public final class WorkerMain {
  /** Its log, its pid file and its Java options have this name. */
  public static final String NAME = "executor";

  private static final int MIN_HEAP_MB = 512;
  private static final int PERCENT_OF_MEMORY = 35;

  /** On top of that share. See journal/spark-leaves-the-service.md. */
  private static final int FURTHER_HEAP_MB = 150;

  private WorkerMain() {}

  private static int heapMb(NodeConfig node) {
    return Math.max(MIN_HEAP_MB, node.memoryMb() * PERCENT_OF_MEMORY / 100 + FURTHER_HEAP_MB);
  }

  /** What one task may hold on a node like this. The rest of the heap is for copies and garbage. */
  public static long taskBytes(NodeConfig node) {
    return ((long) heapMb(node) << 20) / 4 / node.cores();
  }

  /** The old generation of a worker's heap, which holds whatever lasts for a pass. */
  public static long workerHeapBytes(NodeConfig node) {
    return ((long) heapMb(node) << 20) * 4 / 5;
  }

  public static WorkerBudget budget(NodeConfig node) {
    return new WorkerBudget(node.passMentions(), taskBytes(node), workerHeapBytes(node));
  }

  /** For the supervisor. */
  public static ChildSpec child(NodeConfig node) {
    int heapMb = heapMb(node);
    List<String> options = new ArrayList<>(JvmOptions.SHRINK_HEAP_AT_ONCE);
    // A heap that starts small is collected in full, again and again, on its way up.
    options.addAll(List.of("-Xms" + heapMb * 2 / 5 + "m", "-Xmn" + heapMb / 5 + "m"));
    options.addAll(JvmOptions.FRUGAL_COMPILER);
    options.addAll(JvmOptions.hugePages());
    return ChildSpec.everywhere(NAME, WorkerMain.class, heapMb, options.toArray(String[]::new));
  }

  /** The argument is the node's folder. It listens only once it can run tasks. */
  public static void main(String[] args) throws IOException, InterruptedException {
    NodeConfig node = NodeConfig.load(Path.of(args[0]));
    WorkerPriority.applyAtStart();
    CuratorFramework curator = ZooKeeperClients.connect(node);
    curator.blockUntilConnected();
    ClusterStorage storage = ClusterStorage.open(node, curator);
    MembershipCache members = new MembershipCache(curator);
    EventLoop loop = new EventLoop();
    Transport transport = Transport.of(loop, node);
    ModelRelay models =
        new ModelRelay(transport, address -> BlobModelStore.bytesOf(storage.blobs(), address));
    TaskEnvironment environment =
        new TaskEnvironment(storage, new SegmentCache(node.segments(), storage.blobs()), models);
    WorkerWarmup warmup = new WorkerWarmup();
    Path warmupFolder = JvmOptions.scratch(node, NAME).resolve("warm-up");
    warmup.start(storage.pointer(), warmupFolder, transport, () -> liveWorkers(members));
    Worker worker =
        new Worker(
            Transport.workerAt(node.address()),
            Release.VERSION,
            Scheduler.of(loop),
            transport,
            new NodeMachine(node.cores(), budget(node), environment, warmup, models));
    RpcServer.RpcHandler handler =
        (method, payload) ->
            method == RpcMethod.MODEL ? models.answer(payload) : worker.answer(method, payload);
    new RpcServer(loop, node, handler).listen(node.address().socket(NodePort.WORKER));
    Thread.currentThread().join();
  }

  private static List<PeerAddress> liveWorkers(MembershipCache members) {
    return members.get().all().stream()
        .filter(ClusterMember::live)
        .map(member -> Transport.workerAt(member.address()))
        .toList();
  }
}
