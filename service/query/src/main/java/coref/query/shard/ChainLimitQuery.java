package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.ChainSize;
import coref.inference.stages.decisions.DecisionState;
import coref.inference.stages.decisions.DecisionStore;
import coref.model.Decision;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The {@linkplain ChainSize chains} that some decisions on pairs would add to. Those that stand
 * already are left out.
 */
public record ChainLimitQuery(List<Decision> decisions)
    implements ShardQuery<List<ChainLimitQuery.Link>> {
  /**
   * A decision, and the chains of its two mentions.
   *
   * @param lastMade the ticket with which it was last made before its revocation, or 0
   */
  public record Link(Decision decision, long lastMade, ChainSize first, ChainSize second) {}

  /** The mentions of one mention's chain. */
  public record Members(String mention) implements ShardQuery<List<String>> {
    @Override
    public Kind kind() {
      return Kind.CHAIN_MEMBERS;
    }

    @Override
    public long key() {
      return DecisionStore.FIRST_KEY;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.string(mention);
    }

    static Members readFrom(ByteReader in) {
      return new Members(in.string());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      Set<String> chain =
          new DecisionStore(shard.rows()).chainOf(mention, ChainSize.MAX_DECISIONS + 1);
      out.varint(chain.size());
      chain.forEach(out::string);
    }

    @Override
    public List<String> readAnswer(ByteReader in) {
      return Stream.generate(in::string).limit(in.count()).toList();
    }
  }

  @Override
  public Kind kind() {
    return Kind.CHAIN_LIMIT;
  }

  @Override
  public long key() {
    return DecisionStore.FIRST_KEY;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.varint(decisions.size());
    decisions.forEach(decision -> decision.writeTo(out));
  }

  static ChainLimitQuery readFrom(ByteReader in) {
    return new ChainLimitQuery(
        Stream.generate(() -> Decision.readFrom(in)).limit(in.count()).toList());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    DecisionStore store = new DecisionStore(shard.rows());
    List<Decision> further =
        decisions.stream()
            .filter(
                decision -> store.stateOfPair(decision).filter(DecisionState::isActive).isEmpty())
            .toList();
    out.varint(further.size());
    for (Decision decision : further) {
      decision.writeTo(out);
      out.fixed64(store.stateOfPair(decision).map(DecisionState::lastMade).orElse(0L));
      for (String mention : decision.mentions()) {
        ChainSize size = ChainSize.of(mention, shard.rows());
        out.fixed64(size.chain()).varint(size.ends());
      }
    }
  }

  @Override
  public List<Link> readAnswer(ByteReader in) {
    Supplier<ChainSize> size = () -> new ChainSize(in.fixed64(), in.varint());
    return Stream.generate(
            () -> new Link(Decision.readFrom(in), in.fixed64(), size.get(), size.get()))
        .limit(in.count())
        .toList();
  }
}
