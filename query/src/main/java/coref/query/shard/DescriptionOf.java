package coref.query.shard;

import coref.inference.schema.Lookup;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.query.index.Entity;
import coref.query.index.EntityProfile;
import java.util.Optional;

/** An entity as a list of results shows it, if it has all of the terms. */
public record DescriptionOf(long key, long[] terms) implements ShardQuestion<Optional<Entity>> {
  @Override
  public Kind kind() {
    return Kind.DESCRIPTION_OF;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.key(key).longs(terms);
  }

  static DescriptionOf readFrom(ByteReader in) {
    return new DescriptionOf(in.key(), in.longs());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    EntityProfile profile = new EntityProfile(shard.rows(), key);
    if (profile.hasAll(terms)) {
      profile.describe().writeTo(out.varint(1));
    } else {
      out.varint(0);
    }
  }

  @Override
  public Optional<Entity> readAnswer(ByteReader in) {
    return in.count() == 0 ? Optional.empty() : Optional.of(Entity.readFrom(in));
  }
}
