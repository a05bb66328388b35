package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import coref.query.index.EntityPreview;
import coref.query.index.EntityProfile;
import coref.query.postings.TermFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** An entity as a list of results shows it, if it passes the filter. */
public record EntityPreviewQuery(long key, TermFilter terms)
    implements ShardQuery<Optional<EntityPreviewQuery.Answer>> {
  /**
   * @param counts for each condition, how many mentions meet it
   * @param spellings of the entity's names other than the shown one; some may be missing
   */
  public record Answer(EntityPreview entity, long[] counts, List<String> spellings) {}

  @Override
  public Kind kind() {
    return Kind.ENTITY_PREVIEW;
  }

  @Override
  public void writeTo(ByteWriter out) {
    terms.writeTo(out.key(key));
  }

  static EntityPreviewQuery readFrom(ByteReader in) {
    return new EntityPreviewQuery(in.key(), TermFilter.readFrom(in));
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    EntityProfile profile = new EntityProfile(shard.rows(), key);
    if (profile.hasAll(terms)) {
      profile.preview().writeTo(out.varint(1));
      List<String> spellings = profile.otherSpellings();
      out.longs(profile.countsOf(terms)).varint(spellings.size());
      spellings.forEach(out::string);
    } else {
      out.varint(0);
    }
  }

  @Override
  public Optional<Answer> readAnswer(ByteReader in) {
    if (in.count() == 0) {
      return Optional.empty();
    }
    Answer answer = new Answer(EntityPreview.readFrom(in), in.longs(), new ArrayList<>());
    for (int left = in.count(); left > 0; left--) {
      answer.spellings.add(in.string());
    }
    return Optional.of(answer);
  }
}
