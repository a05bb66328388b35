package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.ChainSize;
import coref.inference.stages.decisions.DecisionStore;
import coref.model.Decision;

/** Whether a decision would extend a chain that is {@linkplain ChainSize over its limit}. */
public record ChainLimitQuery(Decision decision) implements ShardQuery<Boolean> {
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
    decision.writeTo(out);
  }

  static ChainLimitQuery readFrom(ByteReader in) {
    return new ChainLimitQuery(Decision.readFrom(in));
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    out.varint(ChainSize.isOverLimit(decision, shard.rows()) ? 1 : 0);
  }

  @Override
  public Boolean readAnswer(ByteReader in) {
    return in.varint() == 1;
  }
}
