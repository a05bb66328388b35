package coref.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.store.changelog.Publication;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.DistributorProgress;
import coref.store.snapshot.EpochAges;
import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.EpochPointer.DeposedException;
import coref.store.snapshot.IdleSearchProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/** One znode for each record, which only the leader writes. */
record ZooKeeperDistributorProgress(PointerZnodes znodes) implements DistributorProgress {
  @Override
  public EpochAttempts attempts() throws IOException {
    return znodes
        .read(EpochPointerState.ATTEMPTS)
        .map(EpochAttempts::fromBytes)
        .orElse(EpochAttempts.NONE);
  }

  @Override
  public void record(EpochAttempts attempts) throws IOException, DeposedException {
    znodes.writeAsLeader(EpochPointerState.ATTEMPTS, attempts.toBytes());
  }

  @Override
  public IdleSearchProgress idleProgress() throws IOException {
    return znodes
        .read(EpochPointerState.IDLE_SEARCH)
        .map(IdleSearchProgress::fromBytes)
        .orElse(IdleSearchProgress.NONE);
  }

  @Override
  public void record(IdleSearchProgress progress) throws IOException, DeposedException {
    znodes.writeAsLeader(EpochPointerState.IDLE_SEARCH, progress.toBytes());
  }

  @Override
  public EpochAges ages() throws IOException {
    return znodes
        .read(EpochPointerState.AGES)
        .map(bytes -> EpochAges.fromText(new String(bytes, UTF_8)))
        .orElse(EpochAges.NONE);
  }

  @Override
  public void record(EpochAges ages) throws IOException, DeposedException {
    znodes.writeAsLeader(EpochPointerState.AGES, ages.toText().getBytes(UTF_8));
  }

  @Override
  public Publication publication() throws IOException {
    return znodes
        .read(EpochPointerState.PUBLICATION)
        .map(Publication::fromBytes)
        .orElse(Publication.NONE);
  }

  @Override
  public void record(Publication publication) throws IOException, DeposedException {
    znodes.writeAsLeader(EpochPointerState.PUBLICATION, publication.toBytes());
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

  @Override
  public Duration waitForNodes() throws IOException {
    return znodes
        .read(EpochPointerState.WAIT_FOR_NODES)
        .map(bytes -> Duration.parse(new String(bytes, UTF_8)))
        .orElse(Duration.ZERO);
  }

  @Override
  public void recordWaitForNodes(Duration waited) throws IOException, DeposedException {
    znodes.writeAsLeader(EpochPointerState.WAIT_FOR_NODES, waited.toString().getBytes(UTF_8));
  }

  @Override
  public Optional<CheckpointRef> checkpoint() throws IOException {
    znodes.sync();
    return znodes.read(EpochPointerState.CHECKPOINT).flatMap(CheckpointRef::fromBytes);
  }

  @Override
  public void recordCheckpoint(Optional<CheckpointRef> checkpoint)
      throws IOException, DeposedException {
    byte[] bytes = checkpoint.isEmpty() ? new byte[0] : checkpoint.get().toBytes();
    znodes.writeAsLeader(EpochPointerState.CHECKPOINT, bytes);
  }
}
