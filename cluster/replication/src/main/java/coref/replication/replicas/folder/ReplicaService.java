package coref.replication.replicas.folder;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Ints;
import coref.common.DurableFiles;
import coref.config.NodeConfig;
import coref.config.NodePort;
import coref.replication.bookkeeper.naming.Bookies;
import coref.replication.patches.BlobFiles;
import coref.replication.replicas.RemoteReplica;
import coref.replication.replicas.ReplicaCallHandler;
import coref.replication.replicas.ReplicaNetwork;
import coref.rpc.EventLoop;
import coref.rpc.RpcServer;
import coref.store.DiskReserve;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's {@link LocalReplica} on its real disk and port, in the bookie's process. */
public final class ReplicaService {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaService.class);
  private static final Duration MIN_PAUSE = Duration.ofSeconds(1);
  private static final Duration MAX_PAUSE = Duration.ofSeconds(5);

  /** A pass looks at every file, so a node that has very many makes fewer. */
  private static final int PAUSE_TIME_FACTOR = 20;

  /** Left free for the voter, the ingest log and the logs. A bookie stops at the same point. */
  private static final long RESERVE_BYTES = 256 << 20;

  /** The part of the heap that the bookie needs for the ingest log. */
  private static final long LOG_HEAP_BYTES = 64 << 20;

  /** Up to 475 were measured while new orders replace the old ones. */
  private static final int HEAP_BYTES_PER_FILE = 640;

  /** Fails unless ZooKeeper continues the history that the bookie's ledgers have seen. */
  public interface TreeCheck {
    void run() throws IOException;
  }

  private final LocalReplica replica;

  private ReplicaService(LocalReplica replica) {
    this.replica = replica;
  }

  /** The file that says how far the disk has followed the cluster. */
  public static Path historyFile(NodeConfig node) {
    return Bookies.folder(node).resolve("followed");
  }

  /** Starts to answer other nodes. It refuses files from before the given epoch. */
  public static ReplicaService listen(NodeConfig node, long purgedEpoch) throws IOException {
    Path files = DurableFiles.createFolder(BlobFiles.folder(node));
    ReplicaFolder folder =
        new ReplicaFolder(files, Bookies.folder(node).resolve("incoming"), new RealDisk(files));
    EventLoop loop = new EventLoop();

    ReplicaNetwork network = RemoteReplica.network(loop, node);
    LocalReplica replica =
        new LocalReplica(
            node.address(), folder, HistoryFile.at(historyFile(node)), node.segments(), network);
    replica.refuseBefore(purgedEpoch);
    new RpcServer(loop, node, new ReplicaCallHandler(replica, node))
        .listen(node.address().socket(NodePort.REPLICAS));
    return new ReplicaService(replica);
  }

  public LocalReplica replica() {
    return replica;
  }

  /** Repeats the loop until the thread is interrupted. */
  public void run(TreeCheck tree) {
    try {
      while (true) {
        long start = System.nanoTime();
        if (!pass(tree)) {
          long pause = PAUSE_TIME_FACTOR * (System.nanoTime() - start);
          NANOSECONDS.sleep(Math.max(MIN_PAUSE.toNanos(), Math.min(MAX_PAUSE.toNanos(), pause)));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean pass(TreeCheck tree) {
    try {
      if (replica.awaitsFirstTerm()) {
        tree.run();
        replica.allowFirstTerm();
      }
      return replica.reconcile();
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Could not bring this node's files in order, and will try again: {}", e.toString());
      return false;
    }
  }

  private static final class RealDisk implements ReplicaFolder.Disk {
    private final Path folder;
    private final long reserve;
    private final ReReplicationThrottle throttle;

    RealDisk(Path folder) {
      this.folder = folder;
      this.reserve = Math.min(RESERVE_BYTES, folder.toFile().getTotalSpace() / 10);
      this.throttle =
          new ReReplicationThrottle(() -> DiskReserve.usableBytes(folder), System::nanoTime);
    }

    @Override
    public void sync(Path path) throws IOException {
      DurableFiles.sync(path);
    }

    @Override
    public void requireRoom(long bytes) throws IOException {
      long free = folder.toFile().getUsableSpace();
      if (free - bytes < reserve) {
        throw new IOException(
            "No space left in %s: %d MB are free, and %d are kept in reserve"
                .formatted(folder, free >> 20, reserve >> 20));
      }
    }

    @Override
    public boolean admitsRepair(long bytes) {
      return bytes < DiskReserve.usableBytes(folder) && throttle.admitsBlob();
    }

    @Override
    public long spareBytes() {
      return DiskReserve.usableBytes(folder) - ReReplicationThrottle.MIN_FREE_BYTES;
    }

    @Override
    public int maxFiles() {
      long heap = Runtime.getRuntime().maxMemory();
      return Ints.saturatedCast(Math.max(heap / 4, heap - LOG_HEAP_BYTES) / HEAP_BYTES_PER_FILE);
    }
  }
}
