package coref.store.log;

import coref.inference.stages.decisions.DecisionEvent;
import coref.model.Decision;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * The decisions and revocations that gateways have admitted lately, in numbered batches. The {@link
 * IngestLog} has no order across its streams, so a gateway appends here first, and only if it has
 * seen every earlier batch. Nothing is resolved from this log, and a decision in it may never be
 * stored.
 *
 * <p>Only one thread may use an instance.
 */
public interface AdmissionLog {
  /** The most entries that one append may have. */
  int MAX_BATCH = 100;

  /** A decision, and the ticket with which it is made or revoked. */
  record Entry(Decision decision, boolean revokes, long ticket) {
    public static Entry of(DecisionEvent event) {
      return new Entry(event.decision(), event.revokes(), event.attribution().ticket());
    }
  }

  /** Batches by their numbers, and the number that the next one gets. */
  record Tail(Map<Long, List<Entry>> batches, long end) {}

  /** The batches from this number on that are not trimmed. The newest may be missing. */
  Tail read(long from) throws IOException;

  /**
   * Appends the batch if the log still has this end, and returns whether it has.
   *
   * @param trimBefore no gateway needs the batches before this number any more
   */
  boolean append(long end, List<Entry> batch, long trimBefore) throws IOException;
}
