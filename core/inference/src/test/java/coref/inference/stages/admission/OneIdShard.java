package coref.inference.stages.admission;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import coref.dataflow.Counters;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Table;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.LossList;
import coref.inference.schema.ShardLookup;
import coref.inference.schema.Withdrawal;
import coref.inference.stages.replay.PastVerdicts;
import coref.inference.stages.replay.ResumedAdmission;
import coref.model.mentions.Mention;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The rows of one id between two epochs. */
final class OneIdShard implements Shard {
  static final String ID = "s:1";
  private static final long KEY = ShardLookup.keyOf(ID);

  /** Runs the real admission, once for each state and list of commands. */
  static final class Transitions<C> {
    private record Step<C>(OneIdShard before, List<C> commands) {}

    private final Function<C, Mention> logged;
    private final OneIdShard empty = new OneIdShard();
    private final Map<String, OneIdShard> states = new HashMap<>();
    private final Map<Step<C>, OneIdShard> steps = new HashMap<>();

    Transitions(Function<C, Mention> logged) {
      this.logged = logged;
    }

    OneIdShard empty() {
      return empty;
    }

    OneIdShard after(OneIdShard before, List<C> commands) {
      return steps.computeIfAbsent(
          new Step<>(before, commands),
          absent -> {
            OneIdShard after = before.admit(commands.stream().map(logged).toList());
            return states.computeIfAbsent(after.toString(), rows -> after.decoded());
          });
    }
  }

  private final Map<Integer, TreeMap<Long, byte[]>> tables = new TreeMap<>();
  private final Set<Mention> kept = new HashSet<>();
  private Mention served;

  /** Without its load or ticket. Null if the id is not served. */
  Mention served() {
    return served;
  }

  boolean keeps(Mention body) {
    return kept.contains(body);
  }

  boolean listsAsConflict(Mention body) {
    return rowsOf(InferenceTables.CONFLICTS).values().stream()
        .anyMatch(row -> ShardLookup.mentionOf(row).equals(body));
  }

  boolean isErased() {
    return lookup().isErased(KEY);
  }

  private ShardLookup lookup() {
    return new ShardLookup(this, InferenceTables.of(0));
  }

  private OneIdShard admit(List<Mention> commands) {
    OneIdShard next = new OneIdShard();
    tables.forEach((table, rows) -> next.tables.put(table, new TreeMap<>(rows)));
    List<byte[]> rows = commands.stream().map(RankedBody::rowOf).toList();
    AdmitMentionsStage.admitAll(KEY, rows, next, next.lookup(), new Counters());
    // What the later stages of a pass do.
    if (next.get(InferenceTables.ERASING, KEY) != null) {
      next.clear(InferenceTables.MENTIONS);
    }
    if (next.isErased()) {
      next.tables.keySet().retainAll(Set.of(InferenceTables.ERASED.id()));
    }
    next.clear(InferenceTables.ERASING);
    next.clear(InferenceTables.CHANGES);
    return next;
  }

  /** What a salvage makes of these epochs, each of one command, if it has only the log. */
  static OneIdShard salvaged(List<Mention> epochs) {
    OneIdShard shard = new OneIdShard();
    new ResumedAdmission(
            shard,
            handle -> Optional.empty(),
            arrival -> false,
            /* gaplessUpTo= */ Long.MAX_VALUE,
            new PastVerdicts(shard, 0, 0, arrival -> arrival, /* isSalvaged= */ false),
            new LossList(),
            /* survivorsAreListed= */ false)
        .admit(
            KEY,
            IntStream.range(0, epochs.size())
                .mapToObj(at -> new SentBody(at + 1, RankedBody.rowOf(epochs.get(at))))
                .toList());
    Mention best = shard.lookup().mention(KEY);
    Withdrawal withdrawal = Withdrawal.at(shard, KEY);
    if (withdrawal != null && withdrawal.presenceWith(best).isOut(best.revision())) {
      shard.clear(InferenceTables.MENTIONS);
    }
    return shard.decoded();
  }

  private OneIdShard decoded() {
    Mention stored = lookup().mention(KEY);
    served = stored == null ? null : stored.inLoad(0);
    if (lookup().bestBody(KEY) != null) {
      kept.add(lookup().bestBody(KEY).inLoad(0));
    }
    for (Table table : List.of(InferenceTables.SUPERSEDED, InferenceTables.CONFLICTS)) {
      rowsOf(table).values().forEach(row -> kept.add(ShardLookup.mentionOf(row).inLoad(0)));
    }
    return this;
  }

  private TreeMap<Long, byte[]> rowsOf(Table table) {
    return tables.getOrDefault(table.id(), new TreeMap<>());
  }

  @Override
  public int index() {
    return 0;
  }

  @Override
  public Sharding sharding() {
    return new Sharding(1);
  }

  @Override
  public byte[] get(Table table, long key) {
    return rowsOf(table).get(key);
  }

  @Override
  public void put(Table table, long key, byte[] row) {
    tables.computeIfAbsent(table.id(), absent -> new TreeMap<>()).put(key, row);
  }

  @Override
  public void delete(Table table, long key) {
    rowsOf(table).remove(key);
  }

  @Override
  public void clear(Table table) {
    tables.remove(table.id());
  }

  @Override
  public void scan(Table table, long first, long last, Visitor visitor) {
    for (var row : new TreeMap<>(rowsOf(table).subMap(first, true, last, true)).entrySet()) {
      if (!visitor.visit(row.getKey(), row.getValue())) {
        return;
      }
    }
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    tables.forEach(
        (table, rows) ->
            rows.forEach(
                (key, row) -> text.append(table + ":" + key + new String(row, ISO_8859_1))));
    return text.toString();
  }
}
