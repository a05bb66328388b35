package coref.store.snapshot;

import coref.model.tuning.Tuning;
import coref.model.tuning.TuningRequest;
import java.io.IOException;
import java.util.Optional;

/** What operators have asked of the distributor, or have allowed it. */
public interface OperatorRequests {
  /** What an operator last agreed to give up. It may lag. */
  DataLoss.SalvageConsent consent() throws IOException;

  /** Replaces that. Any node may. */
  void consent(DataLoss.SalvageConsent consent) throws IOException;

  /** The document that lists the backups' targets, or no bytes. It may lag. */
  byte[] backups() throws IOException;

  /** Replaces that durably. Any node may. Returns false if it is no longer the expected one. */
  boolean replaceBackups(byte[] expected, byte[] next) throws IOException;

  /** The document with the notes of this kind as of this call, or no bytes. */
  byte[] notes(String kind) throws IOException;

  /** Replaces that durably. Any node may. Returns false if it is no longer the expected one. */
  boolean replaceNotes(String kind, byte[] expected, byte[] next) throws IOException;

  /** Asks for a refit, durably. Any node may. */
  void requestRefit() throws IOException;

  /** How many refits were ever asked for. A manifest says how many of them it has processed. */
  long refitRequests() throws IOException;

  /** Adds to the earlier requests for a tuning, durably and atomically. Any node may. */
  void requestTuning(TuningRequest request) throws IOException;

  /** Those requests as one, if there were any. It may lag. */
  Optional<TuningRequest> tuning() throws IOException;

  /** The snapshot's own tuning, which a restore may have brought, as those requests change it. */
  default Optional<Tuning> tuningFor(Manifest snapshot) throws IOException {
    Optional<Tuning> own =
        Optional.ofNullable(snapshot.provenance().tuning()).map(Tuning::fromText);
    return tuning().map(asked -> asked.applyTo(own.orElse(asked.values()))).or(() -> own);
  }

  /** Asks, durably, that all quarantined mentions are tried again. Any node may. */
  void requestRetry() throws IOException;

  /** How many such retries were ever asked for. A resolution says how many it has processed. */
  long retryRequests() throws IOException;

  /**
   * Says that a client waits for a settled snapshot, so the epochs up to this one are to put no
   * search off. Any node may. It need not last, since the client asks again.
   */
  void requestSettlingUntil(long epoch) throws IOException;

  /** The highest such epoch, or 0. It may lag. */
  long settlingRequestedUntil() throws IOException;

  /** Asks, durably, that the shards are split until there are so many. Any node may. */
  void requestShards(int shards) throws IOException;

  /** How many shards were last asked for, or 0. It may lag. */
  int requestedShards() throws IOException;

  /** The same, or as many as were asked of the service that was restored. */
  default int shardsFor(Manifest snapshot) throws IOException {
    Provenance.RestoreInfo restore = snapshot.provenance().restore();
    return Math.max(requestedShards(), restore == null ? 0 : restore.wantedShards());
  }
}
