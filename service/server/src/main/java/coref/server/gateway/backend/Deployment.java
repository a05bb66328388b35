package coref.server.gateway.backend;

import coref.query.transport.ShardTransport;
import coref.store.AccessStore;
import coref.store.Storage;
import coref.store.local.LocalAdmissionLog;
import coref.store.log.AdmissionLog;
import coref.store.log.IngestLog;
import coref.store.snapshot.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What stands behind a gateway: one process, or a cluster. */
public interface Deployment {
  Storage storage();

  AccessStore access();

  /** The gateway's end of the log, which the gateway closes. */
  default IngestLog.Appender appender() throws IOException {
    return storage().log().appender();
  }

  /** The default is for a service with one gateway. */
  default AdmissionLog admissionLog() throws IOException {
    return new LocalAdmissionLog(storage());
  }

  /** Has another gateway store the audit entry of a read. Empty if this one is to store it. */
  default Optional<CompletableFuture<Void>> forwardLoggedRead(byte[] entry) {
    return Optional.empty();
  }

  /**
   * The shards of a published snapshot.
   *
   * @param bulk whether they are read for a stream, which must not delay queries
   */
  ShardTransport shards(Manifest snapshot, boolean bulk);

  /** What keeps this gateway from serving, if anything does. */
  Optional<String> notReadyReason();

  /**
   * How much of the backlog that the whole system can bear this gateway may hold.
   *
   * @param wanted what it would hold with the request at hand
   */
  CompletableFuture<Long> backlogAllowed(long bearable, long wanted);

  /**
   * How much of that backlog the disks of all gateways have room for, if they are like this one's.
   */
  default long backlogThatFits(long bearable) {
    return Math.min(Math.min(bearable, maxBacklog()), mentionCapacity());
  }

  /** The most mentions that may wait, however many shards there are. */
  default long maxBacklog() {
    return Long.MAX_VALUE;
  }

  /** How many mentions the epoch under way has taken up, or 0. May block. */
  long mentionsResolving() throws IOException;

  /** How many mentions this node's disk can see through an epoch, and still fit a rebuild. */
  long mentionCapacity();

  /** The workers' {@link coref.inference.context.InferenceSettings#chainBytes}. */
  default long chainBytes() {
    return Long.MAX_VALUE;
  }

  /** Hears that there is new work: mentions, or a request for a refit. */
  void wake();

  /**
   * Whether work waits for an epoch, and nothing has moved for half a minute. May block.
   *
   * @param oldestWaiting how long the oldest of this gateway's mentions has waited
   */
  default boolean isStalled(Duration oldestWaiting) throws IOException {
    return false;
  }

  /** Why the newest epoch cannot be learned, if that is known. May block. */
  default Optional<String> outageReason() throws IOException {
    return Optional.empty();
  }

  /** A folder on the disk that holds this node's data. */
  Path dataFolder();

  /** Whether this is one of the few nodes whose metrics report on the whole service. */
  default boolean reportsOnService() {
    return true;
  }

  /** Empty if there is no cluster. May block. */
  default Optional<ClusterHealth> clusterHealth() throws IOException {
    return Optional.empty();
  }

  /** The nodes and their roles, for operators. May block. */
  Map<String, Object> describe() throws IOException;
}
