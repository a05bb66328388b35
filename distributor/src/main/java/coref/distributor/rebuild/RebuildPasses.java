package coref.distributor.rebuild;

import static java.util.stream.Collectors.toSet;

import coref.inference.context.Models;
import coref.inference.context.RefitRoom;
import coref.inference.context.Settings;
import coref.inference.dataflow.Pipeline;
import coref.inference.schema.Resolution;
import coref.inference.stages.rebuild.Rebuild;
import coref.query.index.Directory;
import coref.query.index.Pass;
import coref.store.compaction.Compactor;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Family;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Segment;
import coref.store.snapshot.Stacks;
import coref.store.worker.BoundedWorkers;
import coref.store.worker.EpochWorkers;
import coref.store.worker.Site;
import coref.store.worker.StoredModels;
import coref.store.worker.WriteSegments;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The passes of one attempt at a rebuild. Each begins with the segments that the last has left. */
public final class RebuildPasses implements Rebuild.Passes {
  private static final Logger LOG = LoggerFactory.getLogger(RebuildPasses.class);

  private final Site site;
  private final EpochWorkers.Factory factory;
  private final Manifest base;
  private final long passMentions;
  private final long taskBytes;
  private final Set<Long> published;
  private final StoredModels models = new StoredModels();
  private List<List<Segment>> stacks;

  /** Blobs are written for the epoch after that of the base. */
  public RebuildPasses(Site site, EpochWorkers.Factory factory, Settings settings, Manifest base) {
    this.passMentions = settings.sliceMentions() * base.sharding().shards();
    this.taskBytes = settings.taskBytes();
    this.site = site;
    this.factory = factory;
    this.base = base;
    this.stacks = base.segments();
    this.published = blobsOf(stacks);
    models.follow(base, () -> RefitRoom.ENOUGH, true);
  }

  Models models() {
    return models;
  }

  /** Later passes see only these segments. */
  void retain(Predicate<Segment> wanted) throws IOException {
    moveOn(stacks.stream().map(stack -> stack.stream().filter(wanted).toList()).toList());
  }

  @Override
  public <T> T run(boolean bounded, Function<Pipeline, T> stages) {
    Manifest begun = result(base.resolution(), base.provenance());

    try (EpochWorkers workers = factory.begin(begun, passMentions)) {
      Pipeline pipeline = new Pipeline(bounded ? new BoundedWorkers(workers, taskBytes) : workers);
      T result = site.host(() -> stages.apply(pipeline));
      moveOn(
          WriteSegments.stacks(
              pipeline.run(
                  new WriteSegments(
                      base.epoch() + 1, Compactor.Limits.DEFAULT.withRoomUnknown()))));
      return result;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void built(Pipeline workers, Resolution resolution, Resolution.Slice slice) {
    LOG.info(
        "epoch {}: rebuilding slice {} of {}", base.epoch() + 1, slice.index() + 1, slice.of());
    Directory.update(workers, resolution, base.epoch() + 1, Pass.REBUILD);
  }

  @Override
  public Rebuild.Indexer indexer() {
    return Directory::read;
  }

  @Override
  public void startOver() {
    try {
      retain(segment -> segment.family() == Family.RECORD);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Deletes what earlier passes wrote and compaction has replaced. No snapshot will name it, and
   * the collector would leave it on the disks until the whole rebuild is published.
   */
  private void moveOn(List<List<Segment>> next) throws IOException {
    Set<Long> kept = blobsOf(next);
    List<Long> replaced =
        blobsOf(stacks).stream()
            .filter(blob -> !kept.contains(blob) && !published.contains(blob))
            .toList();
    stacks = next;
    site.storage().blobs().deleteAll(replaced);
  }

  private static Set<Long> blobsOf(List<List<Segment>> stacks) {
    return stacks.stream().flatMap(List::stream).map(Segment::blob).collect(toSet());
  }

  /** The base, with the segments as they are now. */
  public Manifest result(Resolution resolution, Provenance provenance) {
    return new Manifest(
        base.epoch(),
        base.publishedAt(),
        base.cut(),
        resolution,
        base.refitRequests(),
        new Stacks(stacks),
        EpochReport.NONE,
        provenance);
  }
}
