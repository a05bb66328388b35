package coref.query.shard;

import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.AdmitMentionsStage;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.mentions.Mention;

/** Whether a body is resolved, superseded or a conflict. */
public record StoredBodyQuery(Mention body) implements ShardQuery<Boolean> {
  @Override
  public Kind kind() {
    return Kind.STORED_BODY;
  }

  @Override
  public long key() {
    return ShardLookup.keyOf(body.id());
  }

  @Override
  public void writeTo(ByteWriter out) {
    body.writeTo(out);
  }

  static StoredBodyQuery readFrom(ByteReader in) {
    return new StoredBodyQuery(Mention.readFrom(in));
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    out.varint(AdmitMentionsStage.isStored(body, shard) ? 1 : 0);
  }

  @Override
  public Boolean readAnswer(ByteReader in) {
    return in.varint() == 1;
  }
}
