package coref.store.snapshot;

import coref.dataflow.Sharding;
import coref.inference.schema.ResolutionState;
import coref.store.changelog.ChangeLogState;
import coref.store.log.Cut;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One snapshot: the cut that it covers and the segments that hold it.
 *
 * @param publishedAt milliseconds since 1970, for people to read. It decides nothing
 * @param refitRequests how many {@link EpochPointer#refitRequests} have been processed
 * @param report how the epoch went, for operators and benchmarks
 */
public record Manifest(
    long epoch,
    long publishedAt,
    Cut cut,
    ResolutionState resolution,
    long refitRequests,
    SegmentStacks stacks,
    EpochReport report,
    Provenance provenance) {

  /** Unless the provenance has the number of key parts, it is what the shards call for. */
  public Manifest {
    if (provenance.keyParts() == 0) {
      provenance = provenance.withKeyParts(new Sharding(stacks.shards()).keyParts());
    }
  }

  /** A snapshot before which nobody has asked for a refit. */
  public Manifest(
      long epoch,
      long publishedAt,
      Cut cut,
      ResolutionState resolution,
      List<List<Segment>> segments,
      EpochReport report) {
    this(
        epoch,
        publishedAt,
        cut,
        resolution,
        0,
        new SegmentStacks(segments),
        report,
        Provenance.NEW);
  }

  /** Epoch 0. */
  public static Manifest empty(int shards, long now) {
    List<List<Segment>> none = Collections.nCopies(shards, List.of());
    return new Manifest(0, now, Cut.EMPTY, ResolutionState.EMPTY, none, EpochReport.NONE)
        .with(Provenance.foundedAt(now));
  }

  public Sharding sharding() {
    return new Sharding(stacks.shards(), provenance.keyParts());
  }

  /**
   * The shards on which that epoch ran, or will run unless they are split first. Rows that are
   * filed under a shard's first key lie where this sharding puts them. The epoch that ends in a
   * split still ran on the old shards.
   */
  public Sharding shardingOf(long otherEpoch) {
    long splitsSince = provenance.splits().stream().filter(split -> split >= otherEpoch).count();
    return new Sharding(stacks.shards() >> splitsSince, provenance.keyParts());
  }

  /** Whether it has so many shards, or had before a split. */
  public boolean hasOrHadShards(int shards) {
    return IntStream.rangeClosed(0, provenance.splits().size())
        .anyMatch(splits -> stacks.shards() >> splits == shards);
  }

  /**
   * The same rows in twice as many shards. No file is written: each half names the files of the
   * whole, for its own keys. Call it on a snapshot that is built, and not yet published.
   */
  public Manifest split() {
    Sharding doubled = sharding().doubled();
    List<List<Segment>> halves =
        IntStream.range(0, doubled.shards())
            .mapToObj(
                half ->
                    Segment.clip(
                        segments().get(half / 2), doubled.firstKey(half), doubled.lastKey(half)))
            .toList();
    return withSegments(halves)
        .with(provenance.withSplitAfter(epoch).with(erasures().afterSplit()));
  }

  /** Whether the service has never held anything, so that it can take a restore. */
  public boolean isEmpty() {
    return resolution.mentions() == 0
        && provenance.restore() == null
        && erasures().applied() == 0
        && !provenance.everWithdrawn();
  }

  /** An empty snapshot, or one of an older version, begins a log. */
  public ChangeLogState changeLog() {
    return Objects.requireNonNullElseGet(
        provenance.changeLog(), () -> ChangeLogState.beginningAfter(epoch));
  }

  public ErasureState erasures() {
    return provenance.erasures();
  }

  /** Whether the log of changes says which mentions each entity had in a published epoch. */
  public boolean knowsEntitiesOf(long earlier) {
    return earlier == epoch
        || (earlier >= changeLog().since() && provenance.hasHistoryFrom(earlier));
  }

  /**
   * Whether a later epoch can find the members of that epoch's entities. It can across a first load
   * too, which logs the mentions' moves, though not by entity.
   */
  public boolean canBindMentionsOf(long earlier) {
    return knowsEntitiesOf(earlier)
        || (provenance.changeLog() != null
            && earlier >= changeLog().expired()
            && (provenance.restore() == null || earlier >= provenance.restore().epoch())
            && (provenance.salvage() == null || earlier >= provenance.salvage().epoch()));
  }

  public Manifest with(Provenance other) {
    return new Manifest(epoch, publishedAt, cut, resolution, refitRequests, stacks, report, other);
  }

  public Manifest with(ResolutionState other) {
    return new Manifest(epoch, publishedAt, cut, other, refitRequests, stacks, report, provenance);
  }

  /** The same with a cut that holds these streams up to these positions. */
  public Manifest covering(Map<Long, Cut.StreamPosition> streams) {
    SortedMap<Long, Cut.StreamPosition> all = new TreeMap<>(cut.streams());
    all.putAll(streams);
    return new Manifest(
        epoch, publishedAt, new Cut(all), resolution, refitRequests, stacks, report, provenance);
  }

  public Manifest withSegments(List<List<Segment>> segments) {
    return new Manifest(
        epoch,
        publishedAt,
        cut,
        resolution,
        refitRequests,
        new SegmentStacks(segments),
        report,
        provenance);
  }

  /** Whether any family is of another format. Withdrawn and erased mentions have rows too. */
  public boolean needsUpgrade() {
    return !isEmpty() && !provenance.format().equals(FormatVersions.CURRENT);
  }

  /** Whether derived tables are of another format, and so have to be rebuilt to be read. */
  public boolean needsRebuild() {
    return !isEmpty() && provenance.format().needsRebuild();
  }

  /** The epoch that this one replaces as the newest. Only a restore skips numbers. */
  public long previousEpoch() {
    return provenance.epochBefore(epoch);
  }

  /**
   * Each shard's stack. It may wait for the storage, and takes the memory of a distributor: a
   * server asks for {@linkplain SegmentStacks#stack one}.
   */
  public List<List<Segment>> segments() {
    return stacks.segments();
  }

  /** The blobs of its segments and models. It may wait for the storage, as {@link #segments}. */
  public LongStream blobs() {
    return LongStream.concat(
        segments().stream().flatMap(List::stream).mapToLong(Segment::blob),
        resolution.modelAddresses().stream().mapToLong(Manifest::blobOfModel));
  }

  /** The blob in a model's address, which is {@code blob:version}. */
  public static long blobOfModel(String address) {
    return Long.parseLong(address.substring(0, address.indexOf(':')));
  }

  /** Compact, and with a checksum: see docs/storage-format.md. */
  public byte[] toBytes() {
    return ManifestCodec.whole(this);
  }

  /** The same without the segments, which a cluster stores as {@link ManifestPage}s. */
  public byte[] toOutline() {
    return ManifestCodec.outline(this);
  }

  public static Manifest fromBytes(byte[] bytes) throws IOException {
    return ManifestCodec.readWhole(bytes);
  }

  /** A manifest whose segments are fetched when they are first asked for. */
  public static Manifest fromOutline(byte[] bytes, SegmentStacks.SegmentFetcher segments)
      throws IOException {
    return ManifestCodec.readOutline(bytes, segments);
  }
}
