package coref.distributor.rebuild;

import coref.distributor.disk.DiskBudget;
import coref.inference.context.InferenceSettings;
import coref.inference.dataflow.Table;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.rebuild.DerivedTableRebuild;
import coref.store.BlobStore;
import coref.store.snapshot.ErasureState;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Segment;
import coref.store.worker.EpochWorkers;
import coref.store.worker.TaskEnvironment;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a snapshot that holds nothing of the mentions that were erased: the record is written anew,
 * a model is fitted to it, and all else is rebuilt from the two. Like any rebuild it publishes
 * nothing. The result shares no blob with its base, so collecting the older epochs does the rest.
 */
public final class Purger {
  private static final Logger LOG = LoggerFactory.getLogger(Purger.class);

  /** They lie in the record's files and hold hashes of values, but the service can do without. */
  private static final Set<Table> OMITTED =
      Set.of(InferenceTables.VALUE_SKETCHES, InferenceTables.UNSETTLED);

  private final TaskEnvironment environment;
  private final EpochWorkers.Factory workers;
  private final InferenceSettings settings;

  public Purger(
      TaskEnvironment environment, EpochWorkers.Factory workers, InferenceSettings settings) {
    this.environment = environment;
    this.workers = workers;
    this.settings = settings;
  }

  /** The same epoch, cut and entities, in blobs that are all written for the next epoch. */
  public Manifest purge(Manifest base) throws IOException {
    long epoch = base.epoch() + 1;
    ErasureState erasures = base.erasures();
    LOG.info("epoch {}: purging {} erasures", epoch, erasures.applied() - erasures.rewritten());
    // First, so that a list that cannot be read does not cost a whole rebuild at each attempt.
    Provenance provenance = withCopyOfLossList(base.provenance(), epoch);
    Manifest record = base.withSegments(rewriteRecord(base));
    RebuildPassExecutor passes = new RebuildPassExecutor(environment, workers, settings, record);
    ResolutionState rebuilt =
        new DerivedTableRebuild(passes.models(), settings, passes).refit(base.resolution());
    return passes.result(rebuilt, provenance.with(erasures.afterRewrite(epoch)));
  }

  private List<List<Segment>> rewriteRecord(Manifest base) throws IOException {
    Map<Integer, List<Segment>> records = new TreeMap<>();
    base.segments().forEach(stack -> records.put(records.size(), Segment.recordOf(stack)));
    try (EpochWorkers running = workers.begin(base, settings.sliceMentions())) {
      DiskBudget.requireRoomForCopy(running, base, blobs().replicationFactor());
      return new RewriteRecordStage(base.epoch() + 1, records, Map.of(), OMITTED).runOn(running);
    }
  }

  /** The list of a salvage has only ids, but the nodes will delete every older blob. */
  private Provenance withCopyOfLossList(Provenance provenance, long epoch) throws IOException {
    Provenance.SalvageInfo last = provenance.salvage();
    if (last == null) {
      return provenance;
    }
    byte[] list;
    try {
      list = blobs().read(last.listBlob());
    } catch (IOException e) {
      throw new IOException(
          "A purge cannot read the last salvage's list of losses, blob %d. Start the nodes that hold it. If it is gone for good, export, and restore to a new service."
              .formatted(last.listBlob()),
          e);
    }
    long copy = blobs().write(list, epoch);
    return provenance.after(
        new Provenance.SalvageInfo(
            last.epoch(), copy, last.unpublishedMentions(), last.mentions(), last.decisions()));
  }

  private BlobStore blobs() {
    return environment.storage().blobs();
  }
}
