package coref.replication.storage;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import coref.coordination.zookeeper.ZooKeeperClients;
import coref.model.tuning.TuningRequest;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.OperatorRequests;
import java.io.IOException;
import java.util.Optional;
import org.apache.zookeeper.data.Stat;

/** A count of requests is the version of its znode. */
record ZooKeeperOperatorRequests(PointerZnodes znodes, EpochPointerReader latest)
    implements OperatorRequests {
  private static final String BACKUPS = "/coref/backups";
  private static final String NOTES_PREFIX = "/coref/notes-on-";
  private static final String SETTLING = "/coref/settling-until";
  private static final int MAX_TUNING_TRIES = 20;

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
  public byte[] backups() throws IOException {
    return znodes.read(BACKUPS).orElse(new byte[0]);
  }

  @Override
  public boolean replaceBackups(byte[] expected, byte[] next) throws IOException {
    return znodes.replaceDurably(BACKUPS, expected, next);
  }

  @Override
  public byte[] notes(String kind) throws IOException {
    znodes.sync();
    return znodes.read(NOTES_PREFIX + kind).orElse(new byte[0]);
  }

  @Override
  public boolean replaceNotes(String kind, byte[] expected, byte[] next) throws IOException {
    return znodes.replaceDurably(NOTES_PREFIX + kind, expected, next);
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
        ZooKeeperClients.call(
            () -> znodes.curator().checkExists().forPath(EpochPointerState.REFITS));
    return refits == null ? 0 : refits.getVersion();
  }

  @Override
  public void requestTuning(TuningRequest request) throws IOException {
    latest.read();
    for (int tries = 0; tries < MAX_TUNING_TRIES; tries++) {
      Optional<byte[]> stored = znodes.read(EpochPointerState.TUNING);
      byte[] next =
          stored.map(TuningRequest::fromBytes).map(request::after).orElse(request).toBytes();
      if (znodes.replaceDurably(EpochPointerState.TUNING, stored.orElse(new byte[0]), next)) {
        return;
      }
    }
    throw new IOException("others keep changing the tuning; try again");
  }

  @Override
  public Optional<TuningRequest> tuning() throws IOException {
    return znodes.read(EpochPointerState.TUNING).map(TuningRequest::fromBytes);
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
        ZooKeeperClients.call(
            () -> znodes.curator().checkExists().forPath(EpochPointerState.RETRIES));
    return retries == null ? 0 : retries.getVersion() + 1;
  }

  /** Most gateways find that another has asked already, and write nothing. */
  @Override
  public void requestSettlingUntil(long epoch) throws IOException {
    if (settlingRequestedUntil() < epoch) {
      znodes.write(SETTLING, Longs.toByteArray(epoch));
    }
  }

  @Override
  public long settlingRequestedUntil() throws IOException {
    return znodes.read(SETTLING).map(Longs::fromByteArray).orElse(0L);
  }

  @Override
  public void requestShards(int shards) throws IOException {
    znodes.writeDurably(EpochPointerState.REQUESTED_SHARDS, Ints.toByteArray(shards));
  }

  @Override
  public int requestedShards() throws IOException {
    return znodes.read(EpochPointerState.REQUESTED_SHARDS).map(Ints::fromByteArray).orElse(0);
  }
}
