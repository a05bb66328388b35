package coref.cluster.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.store.snapshot.DistributorProgress;
import coref.store.snapshot.OperatorRequests;
import coref.store.snapshot.TicketCounter;
import com.google.common.collect.Lists;
import coref.cluster.bookkeeper.naming.LedgerIds;
import coref.cluster.bookkeeper.naming.LedgerZnodes;
import coref.cluster.zookeeper.ThreeDisks;
import coref.cluster.zookeeper.ZooKeeperClients;
import coref.store.BlobStore;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.EpochAges;
import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.EpochLeases;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.IdleSearchProgress;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PurgeTracker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A count of requests is the version of its znode. */
record ZooKeeperOperatorRequests(PointerZnodes znodes, EpochPointerReader latest) implements OperatorRequests {
  @Override
  public DataLoss.SalvageConsent consent() throws IOException {
    Optional<byte[]> stored = znodes.read(EpochPointerState.CONSENT);
    return stored.isEmpty()
        ? DataLoss.SalvageConsent.NONE
        : DataLoss.SalvageConsent.fromBytes(stored.get());
  }

  @Override
  public void consent(DataLoss.SalvageConsent consent) throws IOException {
    znodes.writeDurably(EpochPointerState.CONSENT, consent.toBytes());
  }

  @Override
  public void requestRefit() throws IOException {
    latest.read();
    znodes.writeDurably(EpochPointerState.REFITS, new byte[0]);
  }

  /** It may lag, which only puts a refit off until the next call. */
  @Override
  public long refitRequests() throws IOException {
    Stat refits =
        ZooKeeperClients.call(() -> znodes.curator().checkExists().forPath(EpochPointerState.REFITS));
    return refits == null ? 0 : refits.getVersion();
  }

  @Override
  public void requestRetry() throws IOException {
    latest.read();
    znodes.writeDurably(EpochPointerState.RETRIES, new byte[0]);
  }

  /** The first request creates the znode, and each later one raises its version. */
  @Override
  public long retryRequests() throws IOException {
    Stat retries =
        ZooKeeperClients.call(() -> znodes.curator().checkExists().forPath(EpochPointerState.RETRIES));
    return retries == null ? 0 : retries.getVersion() + 1;
  }

}
