package coref.store.answers;

import coref.inference.hierarchy.StoredEntity;
import coref.inference.rows.Lookup;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Model;
import coref.model.Summary;
import java.util.Optional;

/** An entity with its summary, unless it is retired. */
record SumOf(long key) implements Question<Optional<SumOf.Answer>> {
  /** {@code head} is as little of the entity's row as gives its summary. */
  record Answer(Entity entity, byte[] head) {
    /** A summary of the caller's own. */
    Summary summary(Model model) {
      return new StoredEntity(0, head, model, 0).summary();
    }
  }

  @Override
  public Kind kind() {
    return Kind.SUM_OF;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key);
  }

  static SumOf readFrom(ByteReader in) {
    return new SumOf(in.fixed64());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    byte[] row = shard.rows().get(shard.tables().entities(), key);
    out.varint(row == null ? 0 : 1);
    if (row != null) {
      new Profile(shard.rows(), key).describe().writeTo(out);
      out.bytes(StoredEntity.head(row));
    }
  }

  @Override
  public Optional<Answer> readAnswer(ByteReader in) {
    return in.count() == 0
        ? Optional.empty()
        : Optional.of(new Answer(Entity.readFrom(in), in.bytes()));
  }
}
