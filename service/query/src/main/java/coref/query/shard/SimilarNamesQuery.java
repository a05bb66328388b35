package coref.query.shard;

import coref.dataflow.RowReader;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.query.index.FuzzyNameIndex;
import coref.query.index.NameIndexKey;
import coref.query.names.RecordedScan;
import coref.query.names.SearchName;
import coref.query.names.TypeBit;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The best of the names under one anchor that are like a name.
 *
 * @param most how many rows it reads of a range, and how many names with a search's score it gives
 * @param nearest how many of the nearest names it gives beside those, for the gateway to rank
 * @param cost what each score loses, if the name is only a guess at the one that was given
 */
public record SimilarNamesQuery(
    NameIndexKey indexKey,
    SearchName name,
    Set<Mention.Type> types,
    int most,
    int nearest,
    int cost)
    implements ShardQuery<SimilarNamesQuery.Answer> {
  public static final int MAX_NAMES = 2048;

  /** The name index knows no sources, so a short list's names lie among those of all others. */
  public static final int MAX_NAMES_IN_SOURCES = 16_384;

  /** It is {@code complete} unless more names had to be read or sent than it may. */
  public record Answer(List<NameMatch> matches, List<SearchName> nearest, boolean complete) {}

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
    write(name, indexKey.writeTo(out));
    out.varint(types.size());
    types.forEach(type -> out.varint(TypeBit.of(type)));
    out.varint(most).varint(nearest).varint(cost);
  }

  static SimilarNamesQuery readFrom(ByteReader in) {
    NameIndexKey indexKey = NameIndexKey.readFrom(in);
    SearchName name = readName(in);
    Set<Mention.Type> types = EnumSet.noneOf(Mention.Type.class);
    for (int left = in.count(); left > 0; left--) {
      types.add(TypeBit.in(in.count()));
    }
    return new SimilarNamesQuery(indexKey, name, types, in.count(), in.count(), in.count());
  }

  @Override
  public void answer(ShardLookup shard, ByteWriter out) {
    RowReader rows = new RecordedScan(shard.rows(), key());
    FuzzyNameIndex.Similar similar =
        most == 0
            ? new FuzzyNameIndex.Similar(Long2IntMaps.EMPTY_MAP, true)
            : FuzzyNameIndex.findSimilar(rows, indexKey, name, types, most);
    List<NameMatch> best =
        similar.scores().long2IntEntrySet().stream()
            .map(
                found -> new NameMatch(found.getLongKey(), Math.max(1, found.getIntValue() - cost)))
            .sorted(NameMatch.BEST_FIRST)
            .limit(most)
            .toList();
    out.varint(best.size());
    best.forEach(match -> out.fixed64(match.list).varint(match.score));
    List<SearchName> names =
        nearest == 0 ? List.of() : FuzzyNameIndex.findNearest(rows, indexKey, name, types, nearest);
    out.varint(names.size());
    names.forEach(other -> write(other, out));
    out.varint(similar.complete() && best.size() == similar.scores().size() ? 1 : 0);
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    List<NameMatch> matches = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      matches.add(new NameMatch(in.fixed64(), in.count()));
    }
    List<SearchName> names = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      names.add(readName(in));
    }
    return new Answer(matches, names, in.count() == 1);
  }

  private static void write(SearchName name, ByteWriter out) {
    out.string(String.join(" ", name.words()));
  }

  private static SearchName readName(ByteReader in) {
    return new SearchName(List.of(in.string().split(" ", -1)));
  }
}
