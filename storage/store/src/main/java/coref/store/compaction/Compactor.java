package coref.store.compaction;

import coref.common.ThreadPools;
import coref.dataflow.Sharding;
import coref.dataflow.TableSet;
import coref.dataflow.codec.Hashes;
import coref.store.lsm.LayerStack;
import coref.store.lsm.PreparedMerges;
import coref.store.lsm.SegmentCache;
import coref.store.lsm.ShardView;
import coref.store.segment.Layer;
import coref.store.snapshot.Segment;
import coref.store.snapshot.TableFamily;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Puts an epoch's writes on top of a shard's segments of one family, and compacts a bounded amount.
 * What it writes depends on the shard's contents alone.
 *
 * <p>Compaction is tiered, since every byte written is sent to three disks and kept for the
 * retention, while one more layer costs a read only a probe of its filter.
 *
 * <ul>
 *   <li>A row that replaces a similar one is written as a patch on it.
 *   <li>The <i>young</i> segments, small and on top, are merged into the epoch's own delta. So a
 *       small epoch mostly writes one file. A larger merge of them gets a file of its own.
 *   <li>Segments whose tables the epoch has all cleared are dropped, at no cost.
 *   <li>The <i>old</i> ones are merged a slice of the keys at a time, within a budget that follows
 *       the delta's size. So no epoch rewrites the whole shard, or needs the space to.
 *   <li>A large epoch's writes go straight into those merges, and its delta has only the other
 *       slices. So they are written once, and what they replace is gone at once.
 *   <li>Slices are merged in full at a pace that rises with the garbage. So all shards have about
 *       as much to do in an epoch, and none keeps the others waiting.
 *   <li>A day's epoch {@linkplain CompactionLimits#forDay puts its merges off}.
 *   <li>A small epoch merges old segments by chance, and all shards share that draw. So a few
 *       epochs merge everywhere, and the others wait for no shard's merge.
 *   <li>Its merges follow from its size and the stack that it finds. So they are {@linkplain
 *       PreparedMerges made in the background} once the epoch before has written that stack.
 * </ul>
 */
public final class Compactor {

  private static final int SLICES = 16;
  private static final int BUDGET_IN_DELTAS = 2;

  /**
   * A file keeps its space until the last of its slices is merged, and slices are merged in turn.
   * So a large delta of rows that get replaced is written in files of about this share of it.
   */
  private static final double DELTA_FILE_SHARE = 1.0 / 3;

  /** Young segments are merged more eagerly than old ones, since that costs little. */
  public static final double YOUNG_RATIO = 2.5;

  /** A small epoch's delta takes in young segments up to this share of the largest young one. */
  private static final double INLINE_SHARE = 1.0 / 8;

  /** With this many layers more than a tier has, its merges get the whole budget. */
  private static final int OVERDUE = 5;

  /** Merging the record frees nothing, and what it replaces stays for the whole retention. */
  private static final int RECORD_RATIO_FACTOR = 3;

  /** Over several epochs, the record may take the free space of so many families. */
  private static final int RECORD_ROOM_FACTOR = 2;

  /** The share of epochs that train a new dictionary for their text, to follow its changes. */
  private static final double NEW_DICTIONARY = 1.0 / 16;

  /** Its fraction, in 64 bits. */
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** The new stack, and the bytes written: with the young segments, and from old ones. */
  public record Result(List<Segment> stack, long deltaBytes, long compactedBytes) {}

  private final SegmentCache folder;
  private final ExecutorService writers;
  private final long epoch;
  private final CompactionLimits limits;
  private final double ratio;
  private final double maxGarbage;
  private final TableFamily family;
  private final Sharding sharding;
  private final int shard;
  private final KeySlice whole;

  public Compactor(
      SegmentCache folder,
      ExecutorService writers,
      long epoch,
      CompactionLimits limits,
      TableFamily family,
      Sharding sharding,
      int shard) {
    this.family = family;
    this.folder = folder;
    this.writers = writers;
    this.epoch = epoch;
    this.limits = limits;
    this.ratio = limits.ratio() * (family == TableFamily.RECORD ? RECORD_RATIO_FACTOR : 1);
    // Each of the record's files spans all slices, so a full merge holds it twice until it ends.
    this.maxGarbage =
        family == TableFamily.RECORD
            ? Math.max(CompactionLimits.DEFAULT.maxGarbage(), limits.maxGarbage())
            : limits.maxGarbage();
    this.sharding = sharding;
    this.shard = shard;
    this.whole = KeySlice.of(sharding, shard);
  }

  /**
   * From 0 to 1, and the same when a task is run again. It is a low-discrepancy sequence from epoch
   * to epoch, so no shard loses many draws in a row.
   *
   * @param shared whether all shards get the same number
   */
  private double draw(boolean shared) {
    return ((Hashes.of(shared ? 0 : shard, family.ordinal()) + epoch * GOLDEN_RATIO) >>> 11)
        * 0x1p-53;
  }

  /**
   * All lists are oldest first. What they hold of other families is left out.
   *
   * @param layers one for each of the segments
   */
  public Result add(List<Segment> segments, List<Layer> layers, List<Layer> writes) {
    List<Layer> own = writes.stream().map(layer -> FamilyLayer.of(layer, family)).toList();
    folder.preparedMerges().onWriting(epoch);
    TableSet cleared = own.stream().map(Layer::cleared).reduce(TableSet.NONE, TableSet::union);
    List<Integer> places = new ArrayList<>();
    // A layer that stays may hold patches, which need what lies beneath them.
    TableSet keptAbove = TableSet.NONE;
    for (int i = segments.size() - 1; i >= 0; i--) {
      TableSet tables = layers.get(i).tablesChanged();
      if (segments.get(i).family() == family
          && (!cleared.containsAll(tables) || keptAbove.intersects(tables))) {
        places.add(0, i);
        keptAbove = keptAbove.union(tables);
      }
    }
    return compact(
        places.stream().map(segments::get).toList(),
        places.stream().map(layers::get).toList(),
        own);
  }

  private Result compact(List<Segment> segments, List<Layer> layers, List<Layer> writes) {
    int old = countOld(segments);
    long writtenBytes = whole.bytesOf(writes);
    boolean large = writtenBytes >= limits.youngBytes();
    boolean small = !large && writtenBytes > 0;
    Optional<MergePlan> ofYoung = small ? youngMerge(segments) : Optional.empty();
    int kept = large ? old : segments.size();
    if (!large && ofYoung.isEmpty()) {
      List<Segment> young = segments.subList(old, kept);
      kept -= absorbed(small ? newestWithin(young, inlineBytes()) : young, writtenBytes);
    }
    List<Layer> delta = Stream.concat(layers.stream().skip(kept), writes.stream()).toList();
    List<Layer> joining = large ? delta : List.of();
    long deltaBytes = small ? writtenBytes : whole.bytesOf(delta);
    long budget = Math.max(limits.minBudget(), BUDGET_IN_DELTAS * deltaBytes);
    List<MergePlan> merges =
        plan(segments.subList(0, old), layers.subList(0, old), joining, budget, small);

    List<Callable<Optional<Segment>>> files = new ArrayList<>();
    for (MergePlan merge : merges) {
      files.add(() -> merge(merge, segments, layers, joining));
    }
    ofYoung.ifPresent(merge -> files.add(() -> merge(merge, segments, layers, List.of())));
    List<Layer> beneath = layers.subList(0, kept);
    // A small epoch makes its patches anew, or a busy row would get a step from each.
    List<Layer> stored = large ? delta.stream().map(Layer::asPatches).toList() : delta;
    List<KeySlice> slices = whole.splitAlong(segments.subList(0, old), SLICES);
    for (KeySlice slice : files(delta, without(slices, large ? merges : List.of()))) {
      // Only the last file trains a dictionary, since later files reuse that of the newest.
      boolean trains = draw(small) < NEW_DICTIONARY && slice.last() == whole.last();
      List<Layer> lenders = trains ? List.of() : layers;
      files.add(() -> write(slice, contentsOf(stored, slice, beneath, lenders, !large)));
    }
    // Starting a thread costs as much as writing the one file of a small epoch.
    List<Optional<Segment>> written =
        files.size() == 1
            ? List.of(ThreadPools.runHere(files.get(0)))
            : ThreadPools.runAll(writers, files);
    List<Segment> merged = written.stream().limit(merges.size()).flatMap(Optional::stream).toList();
    List<Segment> added = written.stream().skip(merges.size()).flatMap(Optional::stream).toList();

    List<Segment> stack = new ArrayList<>();
    for (int i = 0; i < old; i++) {
      stack.addAll(remainder(segments.get(i), i, merges));
    }
    stack.addAll(merged);
    stack.addAll(segments.subList(old, ofYoung.map(it -> it.inputs().get(0)).orElse(kept)));
    stack.addAll(added);
    if (small && limits.minBudget() == 0) {
      Compactor next = new Compactor(folder, writers, epoch + 1, limits, family, sharding, shard);
      folder.preparedMerges().forecast(epoch + 1, () -> next.prepareMerges(stack, budget));
    }
    return new Result(List.copyOf(stack), Segment.bytesOf(added), Segment.bytesOf(merged));
  }

  private int countOld(List<Segment> segments) {
    int old = segments.size();
    while (old > 0 && isYoung(segments.get(old - 1))) {
      old--;
    }
    return old;
  }

  private boolean isYoung(Segment segment) {
    return segment.bytes() < limits.youngBytes()
        && new KeySlice(segment.firstKey(), segment.lastKey()).contains(whole);
  }

  /** Makes the merges that this epoch will make on this stack, if it is as small as the last. */
  private void prepareMerges(List<Segment> stack, long budget) throws IOException {
    int old = countOld(stack);
    Optional<MergePlan> ofYoung = youngMerge(stack);
    if (ofYoung.isEmpty() && (old == 0 || old == stack.size())) {
      return;
    }

    try (ShardView view = folder.open(ofYoung.isPresent() ? stack : stack.subList(0, old))) {
      List<MergePlan> merges =
          plan(stack.subList(0, old), view.layers().subList(0, old), List.of(), budget, true);
      for (MergePlan merge : Stream.concat(ofYoung.stream(), merges.stream()).toList()) {
        SegmentCache.SegmentContents contents = contentsOf(merge, view.layers(), List.of());
        folder.preparedMerges().prepare(inputsOf(merge, stack), merge.bytes(), contents);
      }
    }
  }

  private long inlineBytes() {
    return (long) (INLINE_SHARE * limits.youngBytes());
  }

  private static List<Segment> newestWithin(List<Segment> young, long bytes) {
    int first = young.size();
    for (long left = bytes; first > 0 && young.get(first - 1).bytes() <= left; first--) {
      left -= young.get(first - 1).bytes();
    }
    return young.subList(first, young.size());
  }

  /** The merge of the newest young segments, if it is due and too large to be part of a delta. */
  private Optional<MergePlan> youngMerge(List<Segment> stack) {
    int old = countOld(stack);
    int newest = stack.size() - 1;
    if (old >= newest) {
      return Optional.empty();
    }
    int first = newest - absorbed(stack.subList(old, newest), stack.get(newest).bytes());
    LongSummaryStatistics bytes =
        stack.stream().skip(first).mapToLong(Segment::bytes).summaryStatistics();
    List<Integer> inputs = IntStream.rangeClosed(first, newest).boxed().toList();
    return first < newest && bytes.getSum() > inlineBytes()
        ? Optional.of(new MergePlan(whole, inputs, first == 0, bytes.getSum(), bytes.getMax()))
        : Optional.empty();
  }

  private Optional<Segment> merge(
      MergePlan merge, List<Segment> segments, List<Layer> layers, List<Layer> joining)
      throws IOException, InterruptedException {
    KeySlice slice = merge.slice();
    Optional<PreparedMerges.Output> prepared =
        joining.isEmpty()
            ? folder.preparedMerges().take(inputsOf(merge, segments))
            : Optional.empty();
    return prepared.isPresent()
        ? folder.adopt(epoch, shard, family, slice.first(), slice.last(), prepared.get())
        : write(slice, contentsOf(merge, layers, joining));
  }

  private static PreparedMerges.Inputs inputsOf(MergePlan merge, List<Segment> segments) {
    return new PreparedMerges.Inputs(
        merge.inputsAmong(segments),
        merge.beneathAmong(segments),
        merge.slice().first(),
        merge.slice().last());
  }

  /** How many young segments go into the delta. The tiniest count as equal, to keep tiers few. */
  private int absorbed(List<Segment> young, long writtenBytes) {
    long floor = limits.youngBytes() / 64;
    long[] sizes = new long[young.size() + 1];
    for (int i = 0; i < sizes.length; i++) {
      sizes[i] = Math.max(floor, i < young.size() ? young.get(i).bytes() : writtenBytes);
    }
    return MergePlan.tier(sizes, YOUNG_RATIO) - 1;
  }

  /** Joins neighbouring slices, for as long as their part of the delta fits a file. */
  private List<KeySlice> files(List<Layer> delta, List<KeySlice> slices) {
    double share = family == TableFamily.RECORD ? 1 : DELTA_FILE_SHARE;
    double most =
        Math.min(
            (double) limits.fileBytes(),
            share * Math.max(limits.fileBytes(), whole.bytesOf(delta)));
    List<KeySlice> files = new ArrayList<>();
    for (KeySlice slice : slices) {
      int end = files.size() - 1;
      if (end >= 0
          && files.get(end).last() + 1 == slice.first()
          && files.get(end).upTo(slice).bytesOf(delta) <= most) {
        files.set(end, files.get(end).upTo(slice));
      } else {
        files.add(slice);
      }
    }
    return files;
  }

  private List<MergePlan> plan(
      List<Segment> segments, List<Layer> layers, List<Layer> joining, long budget, boolean small) {
    // A small epoch waits until each file is on three disks, even one that was prepared.
    long fileBytes = small ? Math.min(limits.fileBytes(), limits.youngBytes()) : limits.fileBytes();
    // If all shards lost the draw of an epoch that is to catch up, it would seem to have done so.
    double draw = draw(small && limits.minBudget() == 0);
    List<KeySlice> slices = whole.splitAlong(segments, SLICES);
    List<MergePlan> full =
        Double.isInfinite(maxGarbage)
            ? List.of()
            : MergePlan.due(layers, joining, slices, true, ratio, fileBytes);
    List<MergePlan> merges =
        new ArrayList<>(
            withinBudget(
                new MergeQueue(segments).byReclaimedSpace(full), budget, limits.freeBytes(), draw));
    // The estimate reads from every file, and most small epochs could not afford to act on it.
    if (!merges.isEmpty()) {
      double garbage =
          1 - GarbageEstimator.liveBytes(layers, slices) / (double) Segment.bytesOf(segments);
      double urge = Math.min(1, garbage / maxGarbage - 0.5);
      int count =
          urge > 0
              ? withinBudget(merges, (long) (urge * budget), limits.freeBytes(), draw).size()
              : 0;
      merges.subList(count, merges.size()).clear();
    }
    List<MergePlan> due =
        MergePlan.due(layers, joining, without(slices, merges), false, ratio, fileBytes);
    long room = limits.freeBytes() - merges.stream().mapToLong(MergePlan::bytes).sum();
    List<MergePlan> deepestFirst = new MergeQueue(segments).deepestFirst(due);
    if (!due.isEmpty() && canFinish(due)) {
      merges.addAll(withinBudget(deepestFirst, stagger(deepestFirst.get(0), budget), room, draw));
    }
    return merges;
  }

  /**
   * The record's files span all slices, so a tier of them is held twice until its last merge. One
   * that was begun without the room to end would fill the disk for good.
   */
  private boolean canFinish(List<MergePlan> due) {
    long bytes = due.stream().mapToLong(MergePlan::bytes).sum();
    return family != TableFamily.RECORD || bytes / RECORD_ROOM_FACTOR <= limits.freeBytes();
  }

  /**
   * All slices fill their tier at once. Their merges are staggered, so that no single day pays for
   * them. One is made whatever the budget only in a tier that is deeper than days leave it.
   */
  private long stagger(MergePlan deepest, long budget) {
    double lateness = Math.max(1, deepest.inputs().size() - ratio + 1) / OVERDUE;
    return deepest.inputs().size() >= deepestTier(ratio)
        ? Math.max(budget, deepest.bytes())
        : Math.max(limits.minBudget(), (long) (Math.min(1, lateness) * budget));
  }

  /** The number of layers at which a tier is merged whatever the budget. */
  public static double deepestTier(double ratio) {
    return CompactionLimits.DAY_RATIO_FACTOR * ratio + OVERDUE;
  }

  private static List<KeySlice> without(List<KeySlice> slices, List<MergePlan> merges) {
    return slices.stream()
        .filter(slice -> merges.stream().noneMatch(merge -> merge.slice().contains(slice)))
        .toList();
  }

  /**
   * The first merges that fit the budget. One that fits in part is drawn with that chance. So small
   * epochs keep to their budget on average, with no account to carry over.
   */
  private static List<MergePlan> withinBudget(
      List<MergePlan> due, long budget, long room, double draw) {
    int count = 0;
    for (long spent = 0; count < due.size(); count++) {
      long bytes = due.get(count).bytes();
      if (Math.min(room, budget) - spent < bytes * draw) {
        break;
      }
      spent += bytes;
    }
    return due.subList(0, count);
  }

  private static SegmentCache.SegmentContents contentsOf(
      MergePlan merge, List<Layer> layers, List<Layer> joining) {
    List<Layer> inputs =
        Stream.concat(merge.inputsAmong(layers).stream(), joining.stream()).toList();
    return contentsOf(inputs, merge.slice(), merge.beneathAmong(layers), inputs, true);
  }

  private static SegmentCache.SegmentContents contentsOf(
      List<Layer> inputs,
      KeySlice slice,
      List<Layer> beneath,
      List<Layer> lenders,
      boolean makesPatches) {
    return writer -> {
      lenders.forEach(writer::reuseDictionaries);
      new LayerStack(inputs).mergeInto(writer, slice.first(), slice.last(), beneath, makesPatches);
    };
  }

  private Optional<Segment> write(KeySlice slice, SegmentCache.SegmentContents contents)
      throws IOException {
    return folder.write(epoch, shard, family, slice.first(), slice.last(), contents);
  }

  /** What the merges leave of the segment at this place in the stack. */
  private static List<Segment> remainder(Segment segment, int place, List<MergePlan> merges) {
    List<Segment> left = List.of(segment);
    for (MergePlan merge : merges) {
      if (merge.inputs().contains(place)) {
        KeySlice gone = merge.slice();
        left =
            left.stream()
                .flatMap(piece -> piece.without(gone.first(), gone.last()).stream())
                .toList();
      }
    }
    return left;
  }
}
