package coref.store.answers;

import coref.inference.rows.Lookup;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.Optional;

/** An entity, if it has all of the terms. */
record ProfileOf(long key, long[] terms) implements Question<Optional<Entity>> {
  @Override
  public Kind kind() {
    return Kind.PROFILE_OF;
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.fixed64(key).longs(terms);
  }

  static ProfileOf readFrom(ByteReader in) {
    return new ProfileOf(in.fixed64(), in.longs());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    Profile profile = new Profile(shard.rows(), key);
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
