package coref.store.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.model.tuning.TuningRequest;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.OperatorRequests;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** The counts of requests are files. A consent is not stored, so a restart asks for it again. */
final class LocalOperatorRequests implements OperatorRequests {
  private final Path folder;
  private final Supplier<Manifest> latest;
  private volatile String backups;
  private volatile long refitRequests;
  private volatile long retryRequests;
  private volatile int requestedShards;
  private final AtomicLong settlingUntil = new AtomicLong();
  private volatile TuningRequest tuning;
  private volatile DataLoss.SalvageConsent consent = DataLoss.SalvageConsent.NONE;

  LocalOperatorRequests(Path folder, Supplier<Manifest> latest) throws IOException {
    this.folder = folder;
    this.latest = latest;
    backups = MirroredFile.read(backupsFile()).orElse("");
    refitRequests = MirroredFile.readCounter(refitFile());
    retryRequests = MirroredFile.readCounter(retryFile());
    requestedShards = (int) MirroredFile.readCounter(shardsFile());
    tuning = readTuning(tuningFile());
  }

  private static TuningRequest readTuning(Path file) throws IOException {
    try {
      return MirroredFile.read(file)
          .map(text -> TuningRequest.fromBytes(HexFormat.of().parseHex(text.strip())))
          .orElse(null);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new IOException(file + " is damaged. Restore the folder from a backup", e);
    }
  }

  @Override
  public synchronized void requestTuning(TuningRequest request) throws IOException {
    TuningRequest wanted = tuning == null ? request : request.after(tuning);
    MirroredFile.write(tuningFile(), HexFormat.of().formatHex(wanted.toBytes()) + "\n");
    tuning = wanted;
  }

  @Override
  public Optional<TuningRequest> tuning() {
    return Optional.ofNullable(tuning);
  }

  @Override
  public DataLoss.SalvageConsent consent() {
    return consent;
  }

  @Override
  public void consent(DataLoss.SalvageConsent given) {
    consent = given;
  }

  @Override
  public byte[] backups() {
    return backups.getBytes(UTF_8);
  }

  @Override
  public synchronized boolean replaceBackups(byte[] expected, byte[] next) throws IOException {
    if (!Arrays.equals(expected, backups())) {
      return false;
    }
    MirroredFile.write(backupsFile(), new String(next, UTF_8));
    backups = new String(next, UTF_8);
    return true;
  }

  @Override
  public synchronized byte[] notes(String kind) throws IOException {
    return MirroredFile.read(notesFile(kind)).orElse("").getBytes(UTF_8);
  }

  @Override
  public synchronized boolean replaceNotes(String kind, byte[] expected, byte[] next)
      throws IOException {
    if (!Arrays.equals(expected, notes(kind))) {
      return false;
    }
    MirroredFile.write(notesFile(kind), new String(next, UTF_8));
    return true;
  }

  @Override
  public synchronized void requestRefit() throws IOException {
    long requests = Math.max(refitRequests, latest.get().refitRequests()) + 1;
    MirroredFile.writeCounter(refitFile(), requests);
    refitRequests = requests;
  }

  @Override
  public long refitRequests() {
    return refitRequests;
  }

  @Override
  public synchronized void requestRetry() throws IOException {
    long requests =
        Math.max(retryRequests, latest.get().resolution().quarantine().retryRequests()) + 1;
    MirroredFile.writeCounter(retryFile(), requests);
    retryRequests = requests;
  }

  @Override
  public long retryRequests() {
    return retryRequests;
  }

  @Override
  public void requestSettlingUntil(long epoch) {
    settlingUntil.accumulateAndGet(epoch, Math::max);
  }

  @Override
  public long settlingRequestedUntil() {
    return settlingUntil.get();
  }

  @Override
  public synchronized void requestShards(int shards) throws IOException {
    MirroredFile.writeCounter(shardsFile(), shards);
    requestedShards = shards;
  }

  @Override
  public int requestedShards() {
    return requestedShards;
  }

  private Path shardsFile() {
    return folder.resolve("requested-shards");
  }

  private Path backupsFile() {
    return folder.resolve("backups");
  }

  private Path notesFile(String kind) {
    return folder.resolve("notes-on-" + kind);
  }

  private Path refitFile() {
    return folder.resolve("refit-requests");
  }

  private Path tuningFile() {
    return folder.resolve("tuning");
  }

  private Path retryFile() {
    return folder.resolve("retry-requests");
  }
}
