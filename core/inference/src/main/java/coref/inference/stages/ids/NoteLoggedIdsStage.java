package coref.inference.stages.ids;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.KeyRange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.schema.Assignment;
import coref.inference.schema.BucketLog;
import coref.inference.schema.EntityIds;
import coref.inference.schema.FormerId;
import coref.inference.schema.FormerIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MentionLog;
import coref.inference.schema.ShardLookup;
import coref.model.corrections.PartyComparison;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The part of {@link FormerIdUpgrade} that reads the log of changed mentions, which has every epoch
 * after {@code since}. It holds one bucket of the log at a time.
 */
record NoteLoggedIdsStage(int generation, long since) implements Stage {
  /** What the log says of one mention. */
  private static final class Changes {
    /** Its entity before each epoch that changed it. */
    final NavigableMap<Long, Long> entities = new TreeMap<>();

    /** The epoch of each time that its body was replaced. */
    final List<Long> revisions = new ArrayList<>(0);

    void add(MentionLog.Entry entry) {
      // Only an epoch's first pass says what a snapshot showed.
      entities.putIfAbsent(entry.epoch(), entry.was());
      if (entry.replaced()) {
        revisions.add(entry.epoch());
      }
    }
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(generation));
    long first = shard.sharding().firstKey(shard.index());
    for (long last = shard.sharding().lastKey(shard.index());
        last >= first;
        last = BucketLog.bucketOf(last) - 1) {
      KeyRange bucket = new KeyRange(BucketLog.bucketOf(last), last);
      Map<Long, Changes> logged = new TreeMap<>();
      MentionLog.scan(
          shard,
          bucket,
          since,
          BucketLog.WITHIN_BUCKET,
          entry -> logged.computeIfAbsent(entry.handle(), handle -> new Changes()).add(entry));
      Map<Long, List<Long>> parties =
          logged.values().stream().allMatch(it -> it.revisions.isEmpty())
              ? Map.of()
              : earlierParties(bucket, lookup);
      logged.forEach(
          (handle, changes) ->
              note(handle, changes, parties.getOrDefault(handle, List.of()), shard, lookup));
    }
  }

  /**
   * For each mention's superseded bodies, the newest first: the party that the body named, or
   * {@link FormerId#UNCORRECTED} if the mention still names that.
   */
  private static Map<Long, List<Long>> earlierParties(KeyRange bucket, ShardLookup lookup) {
    record Earlier(long handle, long revision, long party) {}
    List<Earlier> bodies = new ArrayList<>();
    lookup
        .rows()
        .scan(
            InferenceTables.SUPERSEDED,
            bucket.first(),
            bucket.last(),
            (key, row) -> {
              long handle = lookup.handleOf(ShardLookup.idOf(row));
              Mention body = ShardLookup.mentionOf(row);
              long party = partyOf(body, MentionMove.readableMention(lookup, handle));
              return bodies.add(new Earlier(handle, body.revision(), party));
            });
    bodies.sort(Comparator.comparingLong(Earlier::revision).reversed());
    Map<Long, List<Long>> parties = new HashMap<>();
    bodies.forEach(
        it -> parties.computeIfAbsent(it.handle, none -> new ArrayList<>()).add(it.party));
    return parties;
  }

  private static long partyOf(Mention earlier, Mention now) {
    try {
      return now != null && PartyComparison.isReplacement(earlier, now)
          ? MentionMove.partyOf(earlier)
          : FormerId.UNCORRECTED;
    } catch (RuntimeException | StackOverflowError e) {
      // A body that was replaced in quarantine may be unreadable, and must not stop the upgrade.
      return FormerId.UNCORRECTED;
    }
  }

  private static void note(
      long handle, Changes changes, List<Long> parties, Shard shard, ShardLookup lookup) {
    Assignment now = lookup.assignment(handle);
    if (now == null) {
      return;
    }
    List<FormerId> periods = new ArrayList<>(FormerIds.of(shard, handle).periods());
    List<FormerId> dated = new ArrayList<>();
    long arrival = 0;
    for (Map.Entry<Long, Long> step : changes.entities.entrySet()) {
      long epoch = step.getKey();
      long was = step.getValue();
      Map.Entry<Long, Long> next = changes.entities.higherEntry(epoch);
      if (was != (next == null ? now.entity() : next.getValue())) {
        if (was != EntityIds.NONE) {
          periods.remove(FormerId.undated(was));
          dated.add(new FormerId(was, arrival, epoch, partyAt(arrival, changes, parties)));
        }
        arrival = epoch > 1 ? epoch : 0;
      }
    }
    periods.replaceAll(undated -> undated.withParty(partyAt(0, changes, parties)));
    periods.addAll(dated);
    new FormerIds(arrival, periods).store(shard, handle);
  }

  /** Each later replacement of the body is taken to have superseded one revision. */
  private static long partyAt(long epoch, Changes changes, List<Long> parties) {
    long later = changes.revisions.stream().filter(revised -> revised > epoch).count();
    int index = (int) Math.min(later, parties.size()) - 1;
    return index < 0 ? FormerId.UNCORRECTED : parties.get(index);
  }
}
