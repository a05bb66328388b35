package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import coref.inference.schema.Withdrawal;
import coref.model.mentions.Mention;

/** The highest revision of a mention, even if that is withdrawn. */
public record HighestRevisionQuery(String id)
    implements ShardQuery.ByMentionId<HighestRevisionQuery.Answer> {
  /** {@code revision} is {@link Withdrawal#NO_REVISION} for an unknown or erased id. */
  public record Answer(long revision, boolean isErased) {
    public boolean isStoredOrWithdrawn() {
      return revision != Withdrawal.NO_REVISION;
    }
  }

  @Override
  public Kind kind() {
    return Kind.HIGHEST_REVISION;
  }

  static HighestRevisionQuery readFrom(ByteReader in) {
    return new HighestRevisionQuery(in.string());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    long handle = shard.handleOf(id);
    Mention best = shard.bestBody(handle);
    Withdrawal withdrawal = Withdrawal.at(shard.rows(), handle);
    // An export without the right "admin" has restored its withdrawals without their bodies.
    out.signed(
        best != null
            ? best.revision()
            : withdrawal == null
                ? Withdrawal.NO_REVISION
                : withdrawal.parts().stream()
                    .mapToLong(Mention::revision)
                    .max()
                    .orElse(Withdrawal.NO_REVISION));
    out.varint(best == null && shard.isErased(handle) ? 1 : 0);
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    return new Answer(in.signed(), in.count() == 1);
  }
}
