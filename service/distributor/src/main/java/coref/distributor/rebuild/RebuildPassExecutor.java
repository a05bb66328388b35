package coref.distributor.rebuild;

import static java.util.stream.Collectors.toSet;

import coref.dataflow.Counters;
import coref.dataflow.WorkerFailure;
import coref.dataflow.plan.Pipeline;
import coref.distributor.checkpoint.Checkpoint;
import coref.distributor.disk.DiskBudget;
import coref.inference.context.InferenceSettings;
import coref.inference.context.ModelStore;
import coref.inference.context.ShardOverflowException;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.ids.FormerIdUpgrade;
import coref.inference.stages.rebuild.DerivedTableRebuild;
import coref.query.index.PassPosition;
import coref.query.index.QueryIndex;
import coref.store.BlobStore;
import coref.store.DiskReserve;
import coref.store.RebuildReserve;
import coref.store.compaction.CompactionLimits;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.Provenance;
import coref.store.snapshot.Segment;
import coref.store.snapshot.SegmentStacks;
import coref.store.snapshot.TableFamily;
import coref.store.worker.BlobModelStore;
import coref.store.worker.EpochWorkers;
import coref.store.worker.MemoryBoundedWorkers;
import coref.store.worker.TaskEnvironment;
import coref.store.worker.WriteSegmentsStage;
import java.io.Closeable;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The passes of one attempt at a rebuild. Each begins with the segments that the last has left, and
 * is a step of the {@link Checkpoint}: it may have been run by an earlier attempt, so it must have
 * no effect on the distributor but its result.
 */
public final class RebuildPassExecutor implements DerivedTableRebuild.PassExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(RebuildPassExecutor.class);

  private final TaskEnvironment environment;
  private final EpochWorkers.Factory factory;
  private final Manifest base;
  private final long passMentions;
  private final long taskBytes;
  private final Set<Long> published;
  private final BlobModelStore models = new BlobModelStore();
  private final Checkpoint checkpoint;
  private final String series;
  private List<List<Segment>> stacks;

  /** In place of a pass's result. */
  private record Overflow(String message) implements Serializable {}

  /** For passes that are not worth keeping beyond their attempt. */
  public RebuildPassExecutor(
      TaskEnvironment environment,
      EpochWorkers.Factory factory,
      InferenceSettings settings,
      Manifest base) {
    this(environment, factory, settings, base, Checkpoint.none());
  }

  /** Blobs are written for the epoch after that of the base. */
  RebuildPassExecutor(
      TaskEnvironment environment,
      EpochWorkers.Factory factory,
      InferenceSettings settings,
      Manifest base,
      Checkpoint checkpoint) {
    this.checkpoint = checkpoint;
    this.series = "epoch %d, files %d".formatted(base.epoch(), Checkpoint.hashOf(base.segments()));
    this.passMentions = settings.sliceMentions() * base.sharding().shards();
    this.taskBytes = settings.taskBytes();
    this.environment = environment;
    this.factory = factory;
    this.base = base;
    this.stacks = base.segments();
    this.published = blobsOf(stacks);
    models.startEpoch(base);
  }

  ModelStore models() {
    return models;
  }

  /** Later passes see only these segments. */
  void retain(Predicate<Segment> wanted) throws IOException {
    step(
        "retain",
        () -> {
          stacks = stacks.stream().map(stack -> stack.stream().filter(wanted).toList()).toList();
          return null;
        });
  }

  /** The work may replace the stacks. The old ones' files stay until the new ones are stored. */
  private <T> T step(String name, Checkpoint.Step<T> work) throws IOException {
    List<List<Segment>> before = stacks;
    boolean[] hasRun = {false};
    T result =
        checkpoint.step(
            name + " on " + series,
            () -> {
              hasRun[0] = true;
              return work.run();
            },
            (any, steps) -> {
              steps.keepStacks(series, stacks);
              steps.keep(models.saved().stream().mapToLong(Long::longValue));
            });
    if (hasRun[0]) {
      deleteReplaced(before);
    } else {
      stacks = checkpoint.stacks(series);
    }
    return result;
  }

  /**
   * Has derived tables written to one disk only, until the result is closed, if all their copies
   * would not fit beside the old tables. The stacks must name no lost segment.
   */
  Closeable fitCopiesToDisks() throws IOException {
    BlobStore blobs = environment.storage().blobs();
    if (step("measure", this::hasRoomForAllCopies)) {
      return () -> {};
    }
    LOG.warn(
        "The new derived tables have room for one copy only. The others follow once the old tables are gone");
    checkpoint.noteLeastRoom();
    return blobs.writeDerivedOnce(base.epoch() + 1);
  }

  private boolean hasRoomForAllCopies() throws IOException {
    BlobStore blobs = environment.storage().blobs();
    int copies = blobs.copiesOf(TableFamily.DIRECTORY);
    if (copies == 1) {
      return true;
    }
    try (EpochWorkers workers = factory.begin(result(base.resolution(), base.provenance()), 0)) {
      long free =
          stacks.size() * DiskBudget.freeBytesForEachShard(workers, blobs.replicationFactor());
      return free >= copies * RebuildReserve.forOneCopy(base);
    }
  }

  /** For a record that has no histories of ids yet. */
  void addIdHistories(ResolutionState resolution, boolean hasMergeSides) {
    long since = base.changeLog().since();
    boolean whole = since < base.epoch() && !base.provenance().replacesRecord(base.epoch() + 1);
    OptionalLong logged = whole ? OptionalLong.of(since) : OptionalLong.empty();
    run(
        pipeline -> {
          FormerIdUpgrade.run(pipeline, resolution.generation(), hasMergeSides, logged);
          return null;
        });
  }

  /** Writes the record anew in the present layout, unless that would fill the disks. */
  void rewriteRecord() throws IOException {
    step(
        "rewrite",
        () -> {
          stacks = withRecordRewritten();
          return null;
        });
  }

  private List<List<Segment>> withRecordRewritten() throws IOException {
    Map<Integer, List<Segment>> records = new TreeMap<>();
    stacks.forEach(stack -> records.put(records.size(), Segment.recordOf(stack)));
    long bytes = records.values().stream().mapToLong(Segment::bytesOf).sum();
    Manifest begun = result(base.resolution(), base.provenance());
    try (EpochWorkers workers = factory.begin(begun, passMentions)) {
      int copies = environment.storage().blobs().replicationFactor();
      long needed = DiskBudget.roomForCopy(bytes, copies);
      if (needed / stacks.size() > DiskBudget.freeBytesForEachShard(workers, copies)) {
        LOG.warn(
            "There is no room to write the record anew. Its old segments stay until a merge or a purge");
        return stacks;
      }
      List<List<Segment>> next = new ArrayList<>();
      for (List<Segment> record :
          new RewriteShardsStage(base.epoch() + 1, records, Set.of()).runOn(workers)) {
        Stream<Segment> derived =
            stacks.get(next.size()).stream().filter(it -> it.family() != TableFamily.RECORD);
        next.add(Stream.concat(record.stream(), derived).toList());
      }
      return next;
    }
  }

  @Override
  @SuppressWarnings("unchecked")
  public <T> T run(boolean bounded, Function<Pipeline, T> stages) {
    try {
      Object result = step("pass", () -> runPass(bounded, stages));
      if (result instanceof Overflow overflow) {
        throw new ShardOverflowException(overflow.message);
      }
      return (T) result;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (RuntimeException e) {
      // A cluster's workers report it as a failed stage, for which mentions would be suspected.
      if (e instanceof WorkerFailure && DiskReserve.isLackOfSpace(e)) {
        throw new UncheckedIOException(e.getMessage(), new IOException(e));
      }
      throw e;
    }
  }

  private Object runPass(boolean bounded, Function<Pipeline, ?> stages) throws IOException {
    Manifest begun = result(base.resolution(), base.provenance());
    try (EpochWorkers workers = factory.begin(begun, passMentions)) {
      Pipeline pipeline =
          new Pipeline(bounded ? new MemoryBoundedWorkers(workers, taskBytes) : workers);
      Object result = environment.host(() -> stages.apply(pipeline));
      CompactionLimits limits = CompactionLimits.DEFAULT.withUnknownFreeSpace();
      Counters written = pipeline.run(new WriteSegmentsStage(base.epoch() + 1, limits));
      stacks = WriteSegmentsStage.stacks(written, begun.segments());
      return result;
    } catch (ShardOverflowException e) {
      if (!bounded) {
        throw e;
      }
      return new Overflow(e.getMessage());
    }
  }

  @Override
  public void finishPass(
      Pipeline workers, ResolutionState resolution, ResolutionState.Slice slice) {
    LOG.info(
        "epoch {}: rebuilding slice {} of {}", base.epoch() + 1, slice.index() + 1, slice.of());
    QueryIndex.update(workers, resolution, base.epoch() + 1, PassPosition.REBUILD);
  }

  @Override
  public DerivedTableRebuild.MentionCheck mentionCheck() {
    return QueryIndex::read;
  }

  @Override
  public void reset() {
    try {
      retain(segment -> segment.family() == TableFamily.RECORD);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Deletes what earlier passes wrote and compaction has replaced. No snapshot will name it, and
   * the collector would leave it on the disks until the whole rebuild is published.
   */
  private void deleteReplaced(List<List<Segment>> before) throws IOException {
    Set<Long> kept = blobsOf(stacks);
    List<Long> replaced =
        blobsOf(before).stream()
            .filter(blob -> !kept.contains(blob) && !published.contains(blob))
            .toList();
    environment.storage().blobs().deleteAll(replaced);
    environment.segments().dropCopies(replaced);
  }

  private static Set<Long> blobsOf(List<List<Segment>> stacks) {
    return stacks.stream().flatMap(List::stream).map(Segment::blob).collect(toSet());
  }

  /** The base, with the segments as they are now. */
  public Manifest result(ResolutionState resolution, Provenance provenance) {
    return new Manifest(
        base.epoch(),
        base.publishedAt(),
        base.cut(),
        resolution,
        base.refitRequests(),
        new SegmentStacks(stacks),
        EpochReport.NONE,
        provenance);
  }
}
