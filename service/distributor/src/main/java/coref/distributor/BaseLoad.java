package coref.distributor;

import coref.inference.pass.PassKind;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.fitting.BaseSurvey;
import coref.store.Storage;
import coref.store.base.NameOrder;
import coref.store.base.StagedSurveys;
import coref.store.log.IngestLog;
import coref.store.log.LogEntry;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Says that a cut belongs to a base: its mentions come in the {@link NameOrder}, and the model is
 * fitted to more mentions than are stored, or is about to be.
 *
 * <p>Both are read from the data. So a load has no state that a dead client could leave open, and
 * any other mentions are resolved as usual, whenever they come. See journal/a-sorted-base.md.
 *
 * @param survey what the first model is fitted to, or null if there is a model
 */
record BaseLoad(BaseSurvey survey) {
  /**
   * The first epoch goes without the survey after so many failures, since it may be their cause.
   */
  private static final int MAX_FAILURES = 2;

  private static final int ENTRIES_READ = 9;

  /** Fewer names than this may be in order by chance. */
  private static final int MIN_NAMES = 12;

  /** But a common name fills whole entries of a base, and they have at least so many mentions. */
  private static final int FULL_ENTRY = 100;

  /**
   * @param failures how many attempts at this epoch have failed
   */
  static Optional<BaseLoad> of(Manifest base, LogMentionInput cut, Storage storage, int failures)
      throws IOException {
    if (!base.isEmpty()) {
      return awaitsMore(base.resolution()) && isSorted(cut, storage.log(), mayHaveShrunk(base))
          ? Optional.of(new BaseLoad(null))
          : Optional.empty();
    }
    return failures < MAX_FAILURES
            && isExpected(base, storage)
            && isSorted(cut, storage.log(), /* needsManyNames= */ false)
        ? StagedSurveys.newest(storage.blobs()).map(BaseLoad::new)
        : Optional.empty();
  }

  /** Whether a base has been announced, and some of it is still to come. */
  static boolean isExpected(Manifest published, Storage storage) throws IOException {
    return published.isEmpty()
        ? StagedSurveys.countStored(storage.blobs()) > 0
        : awaitsMore(published.resolution());
  }

  private static boolean awaitsMore(ResolutionState held) {
    return held.mentionsAwaited() > 0;
  }

  /** Then too the model is fitted to more mentions than are stored, though none may be to come. */
  private static boolean mayHaveShrunk(Manifest published) {
    Provenance provenance = published.provenance();
    return provenance.everWithdrawn()
        || provenance.erasures().applied() > 0
        || provenance.restore() != null
        || provenance.salvage() != null;
  }

  /** The kind of the pass that follows this state. */
  PassKind kindAfter(ResolutionState held) {
    return new PassKind.ByName(held.model() == null ? survey : null);
  }

  /**
   * Whether most of a few entries from all over the cut are in order.
   *
   * @param needsManyNames whether an entry of one name, or of withdrawals, shows no order
   */
  private static boolean isSorted(LogMentionInput cut, IngestLog log, boolean needsManyNames)
      throws IOException {
    List<Boolean> votes = new ArrayList<>();
    for (LogMentionInput.StreamRange range : cut.rangesAcross(ENTRIES_READ)) {
      log.read(
          range.stream(),
          range.first(),
          range.first() + 1,
          it -> votes.add(isSorted(it, needsManyNames)));
    }
    return 2 * votes.stream().filter(sorted -> sorted).count() > votes.size();
  }

  private static boolean isSorted(LogEntry entry, boolean needsManyNames) {
    List<Long> keys = new ArrayList<>();
    entry.forEach(mention -> keys.add(NameOrder.keyOf(mention)), decision -> {});
    boolean telling =
        (!needsManyNames && keys.size() >= FULL_ENTRY)
            || keys.stream().distinct().count() >= MIN_NAMES;
    return telling && keys.equals(keys.stream().sorted().toList());
  }
}
