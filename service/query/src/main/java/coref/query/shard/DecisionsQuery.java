package coref.query.shard;

import coref.dataflow.Table;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionState.Status;
import coref.inference.stages.decisions.DecisionStore;
import coref.inference.stages.decisions.MentionConstraints;
import coref.model.Decision;
import coref.query.results.HandleRange;
import coref.query.results.ResultPage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Up to {@code limit} of the decision states that are wanted, among the next few thousand from a
 * key.
 */
public record DecisionsQuery(long key, DecisionFilter filter, int limit)
    implements ShardQuery<DecisionsQuery.Answer> {
  private static final int MAX_READ = 2048;

  /** {@code next} is the key at which to go on, or {@link EntityIds#NONE}. */
  public record Answer(List<DecisionState> states, long next) {}

  /**
   * Which decision states.
   *
   * @param mentions each has to be one of the decision's
   * @param orSubjects a decision on entities is wanted too if its subject is among these
   * @param status or null for any
   * @param slice one of the decision's mentions has to be in it
   */
  public record DecisionFilter(
      List<String> mentions, List<String> orSubjects, Status status, HandleRange slice) {
    boolean includes(DecisionState state) {
      List<String> both = state.decision().subjects();
      return state.wasMade()
          && (status == null || status == state.status())
          && (both.containsAll(mentions) || orSubjects.containsAll(both))
          && both.stream().map(ShardLookup::keyOf).anyMatch(slice::contains);
    }
  }

  @Override
  public Kind kind() {
    return Kind.DECISIONS;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).varint(limit).varint(filter.mentions.size());
    filter.mentions.forEach(out::string);
    out.varint(filter.orSubjects.size());
    filter.orSubjects.forEach(out::string);
    out.string(filter.status == null ? "" : filter.status.name());
    out.fixed64(filter.slice.first()).fixed64(filter.slice.last());
  }

  static DecisionsQuery readFrom(ByteReader in) {
    long key = in.fixed64();
    int limit = in.count();
    List<String> mentions = Stream.generate(in::string).limit(in.count()).toList();
    List<String> orSubjects = Stream.generate(in::string).limit(in.count()).toList();
    String name = in.string();
    Status status = name.isEmpty() ? null : Status.valueOf(name);
    HandleRange slice = new HandleRange(in.fixed64(), in.fixed64());
    return new DecisionsQuery(key, new DecisionFilter(mentions, orSubjects, status, slice), limit);
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    DecisionStore store = new DecisionStore(shard.rows());
    long[] keys = candidates(store);
    int end = out.size() + ResultPage.BYTES;
    int read = 0;
    for (int listed = 0;
        read < Math.min(keys.length, MAX_READ) && listed < limit && out.size() < end; ) {
      DecisionState state = store.state(keys[read++]);
      if (filter.includes(state)) {
        out.varint(1).bytes(state.toRow());
        listed++;
      }
    }
    out.varint(0).fixed64(read < keys.length ? keys[read] : EntityIds.NONE);
  }

  /** The keys to look at, from the narrowest list that there is. */
  private long[] candidates(DecisionStore store) {
    if (!filter.mentions.isEmpty()) {
      long[] last = store.keysOn(filter.mentions.get(filter.mentions.size() - 1));
      return LongStream.concat(
              Arrays.stream(store.keysOn(filter.mentions.get(0)))
                  .filter(found -> Arrays.binarySearch(last, found) >= 0),
              filter.orSubjects.stream()
                  .flatMapToLong(subject -> Arrays.stream(store.keysOn(subject))))
          .filter(found -> found >= key)
          .sorted()
          .distinct()
          .toArray();
    }
    LongArrayList keys = new LongArrayList();
    Table table =
        filter.status == Status.CONTRADICTED
            ? InferenceTables.CONTRADICTED_DECISIONS
            : InferenceTables.DECISION_STATES;
    store
        .rows()
        .scan(
            table,
            key,
            DecisionStore.LAST_KEY,
            (found, row) -> keys.add(found) && keys.size() <= MAX_READ);
    return keys.toLongArray();
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    List<DecisionState> verdicts = new ArrayList<>();
    while (in.count() == 1) {
      verdicts.add(DecisionState.fromRow(in.bytes()));
    }
    return new Answer(verdicts, in.fixed64());
  }

  /** The subjects of the decisions on entities that bind a mention. */
  public record BindingsOf(String mention) implements ShardQuery<List<String>> {
    @Override
    public Kind kind() {
      return Kind.BINDINGS_OF_MENTION;
    }

    @Override
    public long key() {
      return ShardLookup.keyOf(mention);
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.string(mention);
    }

    static BindingsOf readFrom(ByteReader in) {
      return new BindingsOf(in.string());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      out.longs(MentionConstraints.bindings(shard.rows(), shard.handleOf(mention)));
    }

    @Override
    public List<String> readAnswer(ByteReader in) {
      return Arrays.stream(in.longs()).mapToObj(Decision::subjectOf).toList();
    }
  }
}
