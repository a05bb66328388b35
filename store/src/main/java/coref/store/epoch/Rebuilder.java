package coref.store.epoch;

import coref.inference.rounds.Rebuild;
import coref.inference.rounds.Settings;
import coref.inference.rows.Resolution;
import coref.inference.rows.Resolution.Fitted;
import coref.model.Model;
import coref.store.Family;
import coref.store.Format;
import coref.store.Manifest;
import coref.store.Provenance;
import coref.store.answers.Directory;
import java.io.IOException;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes all derived tables anew from the record, when an epoch cannot be built on the newest
 * snapshot as it is. The result is not published: the ordinary epoch is built on it, and holds the
 * log's mentions too. So a kill leaves the newest snapshot as it was, and the work begins again.
 */
final class Rebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilder.class);

  private final Site site;
  private final EpochWorkers.Factory workers;
  private final Settings settings;

  Rebuilder(Site site, EpochWorkers.Factory workers, Settings settings) {
    this.site = site;
    this.workers = workers;
    this.settings = settings;
  }

  /** What the next epoch is built on. That is nearly always the newest snapshot itself. */
  Manifest baseFor(Manifest published) throws IOException {
    if (published.needsUpgrade()) {
      LOG.info(
          "epoch {}: upgrading {} mentions from format {} to {}",
          published.epoch() + 1,
          published.resolution().mentions(),
          published.provenance().format().label(),
          Format.CURRENT.label());
      return rebuild(published, blob -> false);
    }
    return published;
  }

  /**
   * The same epoch, cut and entities, with new derived tables.
   *
   * @param lost the blobs that cannot be read. None may be a segment of the record
   */
  Manifest rebuild(Manifest base, LongPredicate lost) throws IOException {
    RebuildPasses passes = new RebuildPasses(site, workers, settings, base);
    if (base.provenance().format().equals(Format.FIRST)) {
      passes.retain(segment -> !lost.test(segment.blob()));
      passes.run(pipeline -> pipeline.run(Directory.moveHistoryToRecord()));
    }
    Fitted fitted = base.resolution().model();
    boolean keepsModel =
        fitted != null
            && base.provenance().format().model() == Model.format()
            && !lost.test(StoredModels.blobOf(fitted.address()));
    Model model = keepsModel ? StoredModels.load(site.storage().blobs(), fitted.address()) : null;
    return rebuild(passes, base.resolution(), model, base.provenance().upgraded());
  }

  private Manifest rebuild(
      RebuildPasses passes, Resolution previous, Model model, Provenance provenance)
      throws IOException {
    passes.retain(segment -> segment.family() == Family.RECORD);
    Resolution rebuilt = new Rebuild(passes.models(), settings, passes).run(previous, model);
    return passes.result(rebuilt, provenance);
  }
}
