package coref.store.restore;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import coref.common.BadInputException;
import coref.dataflow.Sharding;
import coref.store.export.ExportFile;
import coref.store.export.LastFit;
import coref.store.export.SnapshotClaim;
import coref.store.snapshot.EpochNumbers;
import coref.store.snapshot.Provenance;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.stream.Stream;

/**
 * A client's statement that one slice of an export has been uploaded in full.
 *
 * @param snapshot what the whole export claims
 * @param above the restored epoch is higher than this, and than the export's
 * @param renumber whether the export's epoch is disregarded: the way out when the numbers end
 * @param unsettled whether the exported snapshot had work left
 * @param fit null if the export does not say
 * @param published when the exported snapshot was, in ISO 8601, or null
 * @param gaps as the exported snapshot names them
 */
public record RestoreSubmission(
    SnapshotClaim snapshot,
    int part,
    int parts,
    long above,
    List<StagedChunk> chunks,
    boolean renumber,
    boolean unsettled,
    @JsonInclude(JsonInclude.Include.NON_NULL) LastFit fit,
    @JsonInclude(JsonInclude.Include.NON_NULL) @JsonProperty("published_at") String published,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Provenance.Gap> gaps) {
  public RestoreSubmission {
    if (snapshot == null || chunks == null || chunks.stream().anyMatch(chunk -> chunk == null)) {
      throw new BadInputException("\"snapshot\" and \"chunks\" are required");
    }
    chunks = new PackedChunks(chunks);
    gaps = gaps == null ? List.of() : gaps;
    if (gaps.stream().anyMatch(gap -> gap == null)) {
      throw new BadInputException(
          "\"gaps\" has a null; expected those of the export's snapshot.json");
    }
    if (part < 0 || part >= parts || parts > Sharding.BUCKETS) {
      throw new BadInputException("there is no slice %d of %d".formatted(part, parts));
    }
    if (snapshot.epoch() < 0 || (snapshot.epoch() >= EpochNumbers.LAST && !renumber)) {
      throw new BadInputException(
          "no epoch can follow the export's, %d; restore it with --renumber"
              .formatted(snapshot.epoch()));
    }

    long highest = highestAbove(renumber ? 0 : snapshot.epoch());
    if (above < 0 || above > highest) {
      throw new BadInputException("the epoch to go on from is not between 0 and " + highest);
    }
  }

  public RestoreSubmission(
      SnapshotClaim snapshot, int part, int parts, long above, List<StagedChunk> chunks) {
    this(snapshot, part, parts, above, chunks, false, false, null, null, null);
  }

  /** A slip of the finger must not use up the numbers that are left after this epoch. */
  public static long highestAbove(long epoch) {
    return (epoch + EpochNumbers.LAST) / 2;
  }

  public List<StagedChunk> chunksOf(String kind) {
    return chunks.stream().filter(chunk -> chunk.kind().equals(kind)).toList();
  }

  /** Only the first submission's count, so a repeat has to make the same choice. */
  public boolean hasSameOtherErasures(RestoreSubmission other) {
    return otherErasures().equals(other.otherErasures());
  }

  private List<String> otherErasures() {
    return chunksOf(StagedChunk.OTHER_ERASURES).stream().map(StagedChunk::checksum).toList();
  }

  /**
   * What counts of a slice that was sent twice, in either order. A reader's export lacks the
   * replaced revisions and their conflicts, and is otherwise the same.
   */
  RestoreSubmission and(RestoreSubmission other) {
    RestoreSubmission fuller =
        other.chunksOf(ExportFile.SUPERSEDED.label()).isEmpty() ? this : other;
    return new RestoreSubmission(
        snapshot,
        part,
        parts,
        Math.max(above, other.above),
        fuller.chunks,
        renumber,
        unsettled,
        fit,
        published,
        gaps);
  }

  /**
   * The same, above every epoch that the exported service may have published by now. An operator
   * who names its last epoch knows better than that estimate.
   */
  public RestoreSubmission skippingUsedEpochs(Instant now) {
    if (renumber || (above > 0 && above >= snapshot.epoch())) {
      return this;
    }
    long used = EpochGap.lastPossiblyUsed(snapshot.epoch(), ageAt(now));
    return new RestoreSubmission(
        snapshot, part, parts, used, chunks, renumber, unsettled, fit, null, gaps);
  }

  private Duration ageAt(Instant now) {
    try {
      return published == null ? Duration.ZERO : Duration.between(Instant.parse(published), now);
    } catch (DateTimeParseException e) {
      throw new BadInputException(
          "\"published_at\" is \"%s\"; expected the time that the export's snapshot.json has"
              .formatted(published));
    }
  }

  /** The same with further chunks. */
  public RestoreSubmission plus(List<StagedChunk> more) {
    return new RestoreSubmission(
        snapshot,
        part,
        parts,
        above,
        Stream.concat(chunks.stream(), more.stream()).toList(),
        renumber,
        unsettled,
        fit,
        published,
        gaps);
  }

  /** Whether it names a backup, with its first chunk, and so has none of an export's lines. */
  public boolean namesBackup() {
    return !chunks.isEmpty() && chunks.get(0).kind().equals(StagedChunk.BACKUP);
  }

  /** The restored epoch is higher than this. */
  public long floor() {
    return renumber ? above : Math.max(above, snapshot.epoch());
  }

  /** The gaps that the restored snapshot takes over. */
  public List<Provenance.Gap> inheritedGaps() {
    long first = gaps.stream().mapToLong(Provenance.Gap::after).reduce(snapshot.epoch(), Math::min);
    return renumber ? List.of(new Provenance.Gap(first, Provenance.Gap.ENDLESS)) : gaps;
  }

  /** Names the export, by its epoch first. All of its slices have the same name. */
  public String export() {
    if (namesBackup()) {
      return "%s from a backup (%s)".formatted(snapshot.label(), chunks.get(0).checksum());
    }

    return "%s %s%s"
        .formatted(
            snapshot.label(),
            parts == 1 ? "whole" : "in " + parts + " slices",
            renumber ? ", renumbered" : "");
  }
}
