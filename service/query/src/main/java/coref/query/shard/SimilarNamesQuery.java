package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.query.index.FuzzyNameIndex;
import coref.query.index.NameIndexKey;
import coref.query.names.SearchName;
import coref.query.names.TypeBit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The best of the names under one anchor that are like a name. */
public record SimilarNamesQuery(NameIndexKey indexKey, SearchName name, Set<Mention.Type> types)
    implements ShardQuery<List<SimilarNamesQuery.NameMatch>> {
  public static final int MAX_NAMES = 2000;

  /**
   * A name by the key of its {@link coref.query.index.NamePostingList}, and how well it matches.
   */
  public record NameMatch(long list, int score) {
    public static final Comparator<NameMatch> BEST_FIRST =
        Comparator.comparingInt((NameMatch match) -> -match.score)
            .thenComparingLong(NameMatch::list);
  }

  @Override
  public Kind kind() {
    return Kind.SIMILAR_NAMES;
  }

  @Override
  public long key() {
    return indexKey.key(0, 0);
  }

  @Override
  public void writeTo(ByteWriter out) {
    indexKey.writeTo(out).string(String.join(" ", name.words())).varint(types.size());
    types.forEach(type -> out.varint(TypeBit.of(type)));
  }

  static SimilarNamesQuery readFrom(ByteReader in) {
    NameIndexKey indexKey = NameIndexKey.readFrom(in);
    SearchName name = new SearchName(List.of(in.string().split(" ", -1)));
    Set<Mention.Type> types = EnumSet.noneOf(Mention.Type.class);
    for (int left = in.count(); left > 0; left--) {
      types.add(TypeBit.in(in.count()));
    }
    return new SimilarNamesQuery(indexKey, name, types);
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    List<NameMatch> best =
        FuzzyNameIndex.findSimilar(shard.rows(), indexKey, name, types).long2IntEntrySet().stream()
            .map(found -> new NameMatch(found.getLongKey(), found.getIntValue()))
            .sorted(NameMatch.BEST_FIRST)
            .limit(MAX_NAMES)
            .toList();
    out.varint(best.size());
    best.forEach(match -> out.fixed64(match.list).varint(match.score));
  }

  @Override
  public List<NameMatch> readAnswer(ByteReader in) {
    List<NameMatch> matches = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      matches.add(new NameMatch(in.fixed64(), in.count()));
    }
    return matches;
  }
}
