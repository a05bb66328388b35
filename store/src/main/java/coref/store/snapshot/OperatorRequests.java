package coref.store.snapshot;

import coref.model.tuning.Tuning;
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

  /** Asks for a refit, durably. Any node may. */
  void requestRefit() throws IOException;

  /** How many refits were ever asked for. A manifest says how many of them it has processed. */
  long refitRequests() throws IOException;

  /** Says, durably, which tuning the model is to have. Any node may. */
  void requestTuning(Tuning tuning) throws IOException;

  /** The tuning that was last asked for, if any was. It may lag. */
  Optional<Tuning> tuning() throws IOException;

  /** The same, or else the one that a restore has brought into the snapshot. */
  default Optional<Tuning> tuningFor(Manifest snapshot) throws IOException {
    return tuning()
        .or(() -> Optional.ofNullable(snapshot.provenance().tuning()).map(Tuning::fromText));
  }

  /** Asks, durably, that all quarantined mentions are tried again. Any node may. */
  void requestRetry() throws IOException;

  /** How many such retries were ever asked for. A resolution says how many it has processed. */
  long retryRequests() throws IOException;

  /** Asks, durably, that the shards are split until there are so many. Any node may. */
  void requestShards(int shards) throws IOException;

  /** How many shards were last asked for, or 0. It may lag. */
  int requestedShards() throws IOException;
}
