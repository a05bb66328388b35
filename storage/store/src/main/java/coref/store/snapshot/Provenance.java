package coref.store.snapshot;

import com.fasterxml.jackson.annotation.JsonInclude;
import coref.dataflow.codec.Hashes;
import coref.model.tuning.Tuning;
import coref.store.changelog.ChangeLogState;
import coref.store.log.Cut;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.security.SecureRandom;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Where a snapshot's data comes from, what was taken out of it, and what else each epoch hands on
 * to the next.
 *
 * @param founded when the service was, in milliseconds since 1970, or 0 if an older version did
 *     that. It only tells one service from another
 * @param restore the one that filled the service, or null
 * @param salvage the last one, or null
 * @param keyParts as in {@link coref.dataflow.Sharding}, or 0 until a manifest sets it
 * @param changeLog null until an epoch sets it: see {@link Manifest#changeLog}
 * @param splits the epochs at whose end the shards were doubled, in order
 * @param tuning the one that was wanted when the epoch began, as {@link Tuning#toText} gives it, or
 *     null if none ever was
 * @param earlierGaps the {@link #gaps} of the snapshot that was restored
 * @param everWithdrawn whether a mention was withdrawn here. Its body is kept, and no count has it
 */
@RecordBuilder
public record Provenance(
    FormatVersions format,
    long founded,
    RestoreInfo restore,
    SalvageInfo salvage,
    ErasureState erasures,
    RecentOrders orders,
    int keyParts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<EpochPin> pins,
    @JsonInclude(JsonInclude.Include.NON_NULL) ChangeLogState changeLog,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> splits,
    @JsonInclude(JsonInclude.Include.NON_NULL) String tuning,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Gap> earlierGaps,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean everWithdrawn)
    implements ProvenanceBuilder.With {
  /** Of a service that this build has founded. */
  public static final Provenance NEW = new Provenance(FormatVersions.CURRENT, null);

  /**
   * @param export names the export, the same for all of its slices
   * @param emptyEpoch the last epoch of the service while it was empty
   * @param epoch the first that holds the export. No epoch between the two was published here
   * @param lastTicket the highest that a restored decision or load has. New tickets are counted
   *     from it
   * @param highestRevision of the restored mentions, or 0. It has to stay open to correction
   * @param salt random, since the service that was exported may have gone on with the same seeds
   * @param earlier what this attempt has taken over. A manifest of an older version has none
   * @param inherited the epochs whose changes a backup has brought along, the oldest first
   * @param replay what the restored epoch has still to read, or null
   * @param wantedShards how many the backed-up service was to be split into, or 0
   */
  @RecordBuilder
  public record RestoreInfo(
      String export,
      long emptyEpoch,
      long epoch,
      long lastTicket,
      long highestRevision,
      long salt,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<TrailRun> earlier,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<InheritedEpochs> inherited,
      @JsonInclude(JsonInclude.Include.NON_NULL) Replay replay,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int wantedShards)
      implements ProvenanceRestoreInfoBuilder.With {
    public RestoreInfo {
      inherited = inherited == null ? List.of() : List.copyOf(inherited);
      earlier = earlier == null ? List.of() : List.copyOf(earlier);
    }

    public RestoreInfo(
        String export, long emptyEpoch, long epoch, long lastTicket, long highestRevision) {
      this(
          export,
          emptyEpoch,
          epoch,
          lastTicket,
          highestRevision,
          new SecureRandom().nextLong(),
          null,
          null,
          null,
          0);
    }

    /** Or -1, if the export's name does not begin with it. */
    private long exportedEpoch() {
      Matcher name = Pattern.compile("epoch (\\d{1,18}),").matcher(export);
      return name.lookingAt() ? Long.parseLong(name.group(1)) : -1;
    }

    public RestoreInfo after(List<TrailRun> stored) {
      return withEarlier(stored);
    }

    public RestoreInfo ofBackup(List<InheritedEpochs> epochs, Replay log) {
      return withInherited(epochs).withReplay(log);
    }

    public RestoreInfo wantingShards(int shards) {
      return withWantedShards(shards);
    }

    public RestoreInfo replaying(Replay log) {
      return withReplay(log);
    }

    /** The salt of the one attempt whose copy of this piece of the export's trail counts. */
    public long writerOf(long piece) {
      return earlier.stream()
          .filter(run -> piece < run.end)
          .findFirst()
          .map(TrailRun::salt)
          .orElse(salt);
    }
  }

  /**
   * What a restored epoch reads beside the service's own log.
   *
   * @param mentions they are resolved first, so that no decision is read before its mentions
   * @param orders the decisions, and all erasures and revocations
   * @param isExact whether the epoch has to keep its base's ids and score, unless an order is new
   * @param pastNumberingUpTo the last epoch of the mentions whose filings version 0.4.0 has
   *     numbered, or 0
   */
  public record Replay(
      Cut mentions,
      Cut orders,
      boolean isExact,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long pastNumberingUpTo) {
    static final Replay NONE = new Replay(Cut.EMPTY, Cut.EMPTY, false);

    public Replay(Cut mentions, Cut orders, boolean isExact) {
      this(mentions, orders, isExact, 0);
    }
  }

  /**
   * Pieces of an upload's audit trail that the failed attempt with this salt has stored: from the
   * end of the run before to this one's, exclusive.
   */
  public record TrailRun(long salt, long upload, long end) {}

  /** The epochs from first to last of an earlier {@linkplain #history history}. */
  public record InheritedEpochs(long history, long first, long last) {
    private long countAfter(long epoch) {
      return Math.max(0, last - Math.max(first - 1, epoch));
    }
  }

  /**
   * What was given up with ledgers that had lost every copy.
   *
   * @param epoch the first without them
   * @param listBlob the {@link coref.inference.schema.LossList}
   * @param unpublishedMentions acknowledged mentions and decision events that were in no snapshot
   *     yet
   * @param mentions how many fewer than the snapshot before it has, new ones apart
   * @param decisions the same for decisions that stand
   * @param salt random, to tell its {@link coref.store.Orders} from those of other attempts
   */
  public record SalvageInfo(
      long epoch,
      long listBlob,
      long unpublishedMentions,
      long mentions,
      long decisions,
      long salt) {}

  /** A manifest of an older version has no erasures, orders or pins. */
  public Provenance {
    erasures = erasures == null ? ErasureState.NONE : erasures;
    orders = orders == null ? RecentOrders.NONE : orders;
    pins = pins == null ? List.of() : List.copyOf(pins);
    splits = splits == null ? List.of() : List.copyOf(splits);
    earlierGaps = earlierGaps == null ? List.of() : List.copyOf(earlierGaps);
  }

  public Provenance(FormatVersions format, RestoreInfo restore) {
    this(format, 0, restore, null, null, null, 0, null, null, null, null, null, false);
  }

  public Provenance after(SalvageInfo last) {
    return withSalvage(last);
  }

  public Provenance with(ErasureState state) {
    return withErasures(state);
  }

  public Provenance with(RecentOrders newest) {
    return withOrders(newest);
  }

  public Provenance with(ChangeLogState state) {
    return withChangeLog(state);
  }

  /** The same with this tuning, or as it is if that is null. */
  public Provenance wanting(Tuning wanted) {
    return wanted == null ? this : withTuning(wanted.toText());
  }

  Provenance withSplitAfter(long epoch) {
    List<Long> all = Stream.concat(splits.stream(), Stream.of(epoch)).toList();
    return withSplits(all);
  }

  public static Provenance foundedAt(long now) {
    return NEW.withFounded(now);
  }

  /**
   * Names the line of epochs that began with the founding, or with the restore. Within one history,
   * an epoch's number names one snapshot.
   */
  public long history() {
    return restore == null ? founded : Hashes.of(restore.salt, restore.epoch);
  }

  /** The {@link #history} as clients see it. */
  public String historyId() {
    return idOf(history());
  }

  /** The epochs whose changes a backup has brought along. */
  public List<InheritedEpochs> inheritedEpochs() {
    return restore == null ? List.of() : restore.inherited;
  }

  public boolean restoresBackupAs(long epoch) {
    return !inheritedEpochs().isEmpty() && restore.epoch == epoch;
  }

  /** The epoch whose rows a snapshot has. The base of a restored epoch has those of its backup. */
  public long epochOfRows(long epoch) {
    List<InheritedEpochs> runs = inheritedEpochs();
    return runs.isEmpty() || epoch >= restore.epoch ? epoch : runs.get(runs.size() - 1).last;
  }

  /** Counts so many epochs on. It passes over the numbers that restores have skipped. */
  public long epochAfter(long epoch, long count) {
    for (InheritedEpochs run : knownEpochs(Long.MAX_VALUE)) {
      if (count <= run.countAfter(epoch)) {
        return Math.max(run.first - 1, epoch) + count;
      }
      count -= run.countAfter(epoch);
    }
    throw new IllegalArgumentException("no epoch follows " + epoch);
  }

  /**
   * How many epochs there are after {@code from}, up to {@code to}, that no restore has skipped.
   */
  public long epochsBetween(long from, long to) {
    return knownEpochs(Long.MAX_VALUE).stream()
        .mapToLong(run -> run.countAfter(from) - run.countAfter(to))
        .sum();
  }

  /** Whether that epoch of the history with this id is one that has led to the present. */
  public boolean continues(String historyId, long epoch) {
    return knownEpochs(Long.MAX_VALUE).stream()
        .anyMatch(run -> idOf(run.history).equals(historyId) && epoch <= run.last);
  }

  private static String idOf(long history) {
    return "h" + Long.toHexString(history);
  }

  /** The runs of epochs whose changes are known, as far as the newest of this history. */
  public List<InheritedEpochs> knownEpochs(long newest) {
    InheritedEpochs own =
        new InheritedEpochs(history(), restore == null ? 1 : restore.epoch, newest);
    return Stream.concat(inheritedEpochs().stream(), Stream.of(own)).toList();
  }

  /** What the next epoch reads beside the log. Only the base of a restored epoch has any. */
  public Replay replay() {
    return restore == null || restore.replay == null ? Replay.NONE : restore.replay;
  }

  /** The same once an epoch has read that. */
  public Provenance replayed() {
    return restore == null ? this : restoredAs(restore.replaying(null));
  }

  public Provenance restoredAs(RestoreInfo other) {
    return withRestore(other);
  }

  /** The epoch that this one replaces as the newest. */
  public long epochBefore(long epoch) {
    return restore != null && restore.epoch == epoch ? restore.emptyEpoch : epoch - 1;
  }

  /** Whether this epoch is the first after the restore of an export, or after the last salvage. */
  public boolean replacesRecord(long epoch) {
    return (restore != null && restore.epoch == epoch && restore.inherited.isEmpty())
        || (salvage != null && salvage.epoch == epoch);
  }

  /** What is added to each new ticket, so that it outranks those of restored decisions. */
  public long ticketOffset() {
    return restore == null ? 0 : restore.lastTicket;
  }

  /** The highest revision that a restore has brought, or 0. */
  public long restoredRevision() {
    return restore == null ? 0 : restore.highestRevision;
  }

  /**
   * Whether the history leads from what a client had at this epoch to the present. After a restore,
   * the epochs between the export's and the restored one were the lost service's.
   */
  public boolean hasHistoryFrom(long epoch) {
    return restore == null
        || epoch >= restore.epoch
        || restore.exportedEpoch() == epoch
        || restore.inherited.stream()
            .anyMatch(run -> run.first <= Math.max(1, epoch) && epoch <= run.last);
  }

  /** The epochs between two, without those. */
  public record Gap(long after, long before) {
    /**
     * Ends the gap of a restore that renumbered the epochs. It has only those of other histories.
     */
    public static final long ENDLESS = Integer.MAX_VALUE;
  }

  /** The epochs that may have held what any restore or salvage has since left out. */
  public List<Gap> gaps() {
    if (salvage != null) {
      Stream<Gap> later = earlierGaps.stream().filter(it -> it.before > salvage.epoch);
      return Stream.concat(Stream.of(new Gap(0, salvage.epoch)), later).toList();
    }
    if (restore == null) {
      return List.of();
    }
    long restored =
        restore.inherited.stream()
            .mapToLong(InheritedEpochs::last)
            .reduce(restore.exportedEpoch(), Math::max);
    return Stream.concat(earlierGaps.stream(), Stream.of(new Gap(restored, restore.epoch)))
        .toList();
  }

  /** As {@link coref.inference.context.ModelStore#idSalt} has it. */
  public long idSalt() {
    return restore != null ? restore.salt | 1 : salvage != null ? 1 : 0;
  }

  /** The same, once this build has written the derived tables. */
  public Provenance upgraded() {
    return withFormat(FormatVersions.CURRENT);
  }
}
