package coref.cluster.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.store.snapshot.EpochPointer.DeposedException;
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

/** One znode for each record, which only the leader writes. */
record ZooKeeperDistributorProgress(PointerZnodes znodes) implements DistributorProgress {
  @Override
  public EpochAttempts attempts() throws IOException {
    return znodes.read(EpochPointerState.ATTEMPTS)
        .map(EpochAttempts::fromBytes)
        .orElse(EpochAttempts.NONE);
  }

  @Override
  public void record(EpochAttempts attempts) throws IOException, DeposedException {
    znodes.writeAsLeader(EpochPointerState.ATTEMPTS, attempts.toBytes());
  }

  @Override
  public IdleSearchProgress idleProgress() throws IOException {
    return znodes.read(EpochPointerState.IDLE_SEARCH)
        .map(IdleSearchProgress::fromBytes)
        .orElse(IdleSearchProgress.NONE);
  }

  @Override
  public void record(IdleSearchProgress progress) throws IOException, DeposedException {
    znodes.writeAsLeader(EpochPointerState.IDLE_SEARCH, progress.toBytes());
  }

  @Override
  public EpochAges ages() throws IOException {
    return znodes.read(EpochPointerState.AGES)
        .map(bytes -> EpochAges.fromText(new String(bytes, UTF_8)))
        .orElse(EpochAges.NONE);
  }

  @Override
  public void record(EpochAges ages) throws IOException, DeposedException {
    znodes.writeAsLeader(EpochPointerState.AGES, ages.toText().getBytes(UTF_8));
  }

  @Override
  public DataLoss dataLoss() throws IOException {
    Optional<byte[]> stored = znodes.read(EpochPointerState.DAMAGE);
    return stored.isEmpty() ? DataLoss.NONE : DataLoss.fromBytes(stored.get());
  }

  @Override
  public void record(DataLoss dataLoss) throws IOException, DeposedException {
    znodes.writeAsLeader(EpochPointerState.DAMAGE, dataLoss.toBytes());
  }

}
