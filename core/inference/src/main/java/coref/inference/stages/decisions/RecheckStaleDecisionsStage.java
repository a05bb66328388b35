package coref.inference.stages.decisions;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.codec.Hashes;
import coref.inference.schema.InferenceTables;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Takes as many {@linkplain InferenceTables#STALE_DECISIONS stale} mentions as can be rechecked at
 * one time, and hands them to the stage that locates them. An unfinished batch comes first. Once
 * none is left to regroup, it takes the mentions to check, and some of the {@link BindingQueue}.
 */
public record RecheckStaleDecisionsStage() implements Stage {
  /** The row of a batch that takes further steps. */
  private static final long UNFINISHED = DecisionStore.FIRST_KEY;

  /** The row of its {@link Progress}. */
  private static final long PROGRESS = UNFINISHED + 1;

  /** The row of the mentions that are only checked. */
  private static final long TO_CHECK = PROGRESS + 1;

  private static final int BATCH_DECISIONS = 4096;

  /** How many steps a batch has taken, and the mentions whose groups they have completed. */
  public record Progress(int steps, Set<String> finished) {}

  @Override
  public Channels channels() {
    return new Channels().sends(MentionRole.LocateRequest.CHANNEL);
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    if (!DecisionStore.isAt(shard)) {
      return;
    }
    DecisionBatch batch = new DecisionBatch(new DecisionStore(shard));
    LongList keys = new LongArrayList();
    shard.scan(InferenceTables.STALE_DECISIONS, (key, row) -> keys.add(key) && key != UNFINISHED);
    keys.rem(TO_CHECK);
    if (keys.isEmpty()) {
      mentionsAt(TO_CHECK, shard).forEach(id -> batch.add(id, MentionRole.CHECKED));
      shard.delete(InferenceTables.STALE_DECISIONS, TO_CHECK);
      Arrays.stream(new BindingQueue(shard).take(BATCH_DECISIONS)).forEach(batch::addOnEntities);
    }
    for (long key : keys) {
      if (batch.hasRoom()) {
        mentionsAt(key, shard).forEach(batch::add);
        byte[] state = shard.get(InferenceTables.DECISION_STATES, key);
        if (state != null) {
          DecisionState.fromRow(state).decision().mentions().forEach(batch::add);
        }
        shard.delete(InferenceTables.STALE_DECISIONS, key);
      }
    }
    batch.sendToLocate(exchange, counters);
  }

  /** Has one later batch recheck all of these, even if the decisions between them are deleted. */
  public static void markStale(Collection<String> mentions, Shard shard) {
    // In the lower half of the keys. Those of the decision states begin at the top.
    long hash = Hashes.of(mentions.iterator().next());
    long key = Math.max(TO_CHECK + 1, Long.remainderUnsigned(hash, DecisionStore.LAST_KEY / 2));
    append(key, mentions, shard);
  }

  /** Has the decisions on these judged again, once no mention is left to regroup. */
  public static void markToCheck(Collection<String> mentions, Shard shard) {
    if (!mentions.isEmpty()) {
      append(TO_CHECK, mentions, shard);
    }
  }

  public static boolean hasStale(Shard shard) {
    Counters counts = new Counters();
    DecisionStages.countStale(shard, counts);
    return counts.get(DecisionStages.STALE) > 0;
  }

  private static void append(long key, Collection<String> mentions, Shard shard) {
    Set<String> all = new LinkedHashSet<>(mentionsAt(key, shard));
    all.addAll(mentions);
    put(key, all, shard);
  }

  /** Has the next batch be the same as this one. */
  public static void markUnfinished(List<String> batch, Progress progress, Shard shard) {
    put(UNFINISHED, batch, shard);
    ByteWriter out = new ByteWriter().varint(progress.steps);
    progress.finished.forEach(out::string);
    shard.put(InferenceTables.STALE_DECISIONS, PROGRESS, out.toBytes());
  }

  /** Has an unfinished batch begin again, since its decisions may be judged otherwise now. */
  static void restartUnfinished(Shard shard) {
    List<String> batch = mentionsAt(UNFINISHED, shard);
    if (!batch.isEmpty()) {
      shard.delete(InferenceTables.STALE_DECISIONS, UNFINISHED);
      shard.delete(InferenceTables.STALE_DECISIONS, PROGRESS);
      markStale(batch, shard);
    }
  }

  public static Progress takeProgress(Shard shard) {
    byte[] row = shard.get(InferenceTables.STALE_DECISIONS, PROGRESS);
    if (row == null) {
      return new Progress(0, Set.of());
    }
    shard.delete(InferenceTables.STALE_DECISIONS, PROGRESS);
    ByteReader in = new ByteReader(row);
    return new Progress(in.count(), new HashSet<>(mentionsIn(in)));
  }

  private static List<String> mentionsAt(long key, Shard shard) {
    byte[] row = shard.get(InferenceTables.STALE_DECISIONS, key);
    return row == null ? List.of() : mentionsIn(new ByteReader(row));
  }

  private static List<String> mentionsIn(ByteReader in) {
    List<String> mentions = new ArrayList<>();
    while (in.hasMore()) {
      mentions.add(in.string());
    }
    return mentions;
  }

  private static void put(long key, Collection<String> mentions, Shard shard) {
    ByteWriter out = new ByteWriter();
    mentions.forEach(out::string);
    shard.put(InferenceTables.STALE_DECISIONS, key, out.toBytes());
  }
}
