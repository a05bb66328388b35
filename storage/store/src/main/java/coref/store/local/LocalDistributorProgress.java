package coref.store.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.common.DurableFiles;
import coref.store.changelog.Publication;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.DistributorProgress;
import coref.store.snapshot.EpochAges;
import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.IdleSearchProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One small file for each record. */
final class LocalDistributorProgress implements DistributorProgress {
  private static final Logger LOG = LoggerFactory.getLogger(LocalDistributorProgress.class);

  private final Path folder;
  private volatile EpochAttempts attempts = EpochAttempts.NONE;
  private volatile IdleSearchProgress idleProgress = IdleSearchProgress.NONE;
  private volatile Publication publication = Publication.NONE;
  private volatile DataLoss dataLoss = DataLoss.NONE;
  private volatile Duration waitForNodes = Duration.ZERO;

  LocalDistributorProgress(Path folder) throws IOException {
    this.folder = folder;
    Optional<String> loss = DurableFiles.readChecked(lossFile());
    if (loss.isPresent()) {
      dataLoss = DataLoss.fromBytes(loss.get().getBytes(UTF_8));
    }
    if (Files.exists(attemptsFile())) {
      attempts = EpochAttempts.fromBytes(Files.readAllBytes(attemptsFile()));
    }
    if (Files.exists(publicationFile())) {
      publication = Publication.fromBytes(Files.readAllBytes(publicationFile()));
    }
    if (Files.exists(idleFile())) {
      idleProgress = IdleSearchProgress.fromBytes(Files.readAllBytes(idleFile()));
    }
  }

  @Override
  public EpochAttempts attempts() {
    return attempts;
  }

  /** It is reported even if the disk is full. It has to outlast the process, but no power cut. */
  @Override
  public void record(EpochAttempts next) throws IOException {
    attempts = next;
    Files.write(attemptsFile(), next.toBytes());
  }

  @Override
  public IdleSearchProgress idleProgress() {
    return idleProgress;
  }

  @Override
  public void record(IdleSearchProgress next) throws IOException {
    idleProgress = next;
    Files.write(idleFile(), next.toBytes());
  }

  @Override
  public EpochAges ages() throws IOException {
    return DurableFiles.readChecked(agesFile()).map(EpochAges::fromText).orElse(EpochAges.NONE);
  }

  @Override
  public void record(EpochAges ages) throws IOException {
    DurableFiles.replaceChecked(agesFile(), ages.toText());
  }

  @Override
  public Publication publication() {
    return publication;
  }

  @Override
  public void record(Publication next) throws IOException {
    publication = next;
    Files.write(publicationFile(), next.toBytes());
  }

  @Override
  public DataLoss dataLoss() {
    return dataLoss;
  }

  /** The file answers for the moments after a restart, until the loss is found again. */
  @Override
  public void record(DataLoss found) {
    dataLoss = found;
    try {
      if (found.ledgers().isEmpty()) {
        Files.deleteIfExists(lossFile());
      } else {
        DurableFiles.replaceChecked(lossFile(), new String(found.toBytes(), UTF_8) + "\n");
      }
    } catch (IOException e) {
      LOG.warn("{} stays behind for now: {}", lossFile(), e.toString());
    }
  }

  @Override
  public Duration waitForNodes() {
    return waitForNodes;
  }

  /** It needs no file, since one process has no other nodes. */
  @Override
  public void recordWaitForNodes(Duration waited) {
    waitForNodes = waited;
  }

  @Override
  public Optional<CheckpointRef> checkpoint() throws IOException {
    return DurableFiles.readChecked(checkpointFile())
        .flatMap(text -> CheckpointRef.fromBytes(text.getBytes(UTF_8)));
  }

  @Override
  public void recordCheckpoint(Optional<CheckpointRef> checkpoint) throws IOException {
    if (checkpoint.isEmpty()) {
      Files.deleteIfExists(checkpointFile());
    } else {
      String text = new String(checkpoint.get().toBytes(), UTF_8);
      DurableFiles.replaceChecked(checkpointFile(), text + "\n");
    }
  }

  private Path checkpointFile() {
    return folder.resolve("checkpoint");
  }

  private Path lossFile() {
    return folder.resolve("lost");
  }

  private Path publicationFile() {
    return folder.resolve("publication");
  }

  private Path agesFile() {
    return folder.resolve("ages");
  }

  private Path idleFile() {
    return folder.resolve("idle-search");
  }

  private Path attemptsFile() {
    return folder.resolve("attempts");
  }
}
