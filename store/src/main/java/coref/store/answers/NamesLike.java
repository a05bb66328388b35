package coref.store.answers;

import coref.inference.rows.Lookup;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Mention;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The best of the names in one place of the lexicon that are like a name, but not the same. */
record NamesLike(Lexicon.Place place, SearchName name, Set<Mention.Type> types, int most)
    implements Question<List<NamesLike.Match>> {
  /**
   * A name by its {@link SearchName#key}, how well it matches, and about how many entities have it.
   */
  record Match(long key, int score, long uses) {
    static final Comparator<Match> BEST_FIRST =
        Comparator.comparingInt(Match::score)
            .thenComparingLong(Match::uses)
            .thenComparingLong(Match::key)
            .reversed();
  }

  @Override
  public Kind kind() {
    return Kind.NAMES_LIKE;
  }

  @Override
  public long key() {
    return place.first();
  }

  @Override
  public void writeTo(ByteWriter out) {
    place.writeTo(out);
    out.string(name.text()).varint(types.size());
    types.forEach(type -> out.varint(TypeBit.of(type)));
    out.varint(most);
  }

  static NamesLike readFrom(ByteReader in) {
    Lexicon.Place place = Lexicon.Place.readFrom(in);
    SearchName name = new SearchName(List.of(in.string().split(" ", -1)));
    Set<Mention.Type> types = EnumSet.noneOf(Mention.Type.class);
    for (int left = in.count(); left > 0; left--) {
      types.add(TypeBit.in(in.count()));
    }
    return new NamesLike(place, name, types, in.count());
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    List<Match> matches = new ArrayList<>();
    Lexicon.scan(
        shard.rows(),
        place,
        entry -> {
          if (types.contains(entry.type())) {
            SearchName other = entry.name(place);
            int score = name.score(other);
            if (score != SearchName.NO_MATCH && score != SearchName.EXACT) {
              matches.add(new Match(other.key(entry.type()), score, entry.uses()));
            }
          }
        });
    matches.sort(Match.BEST_FIRST);
    List<Match> best = matches.subList(0, Math.min(most, matches.size()));
    out.varint(best.size());
    best.forEach(match -> out.fixed64(match.key).varint(match.score).varint(match.uses));
  }

  @Override
  public List<Match> readAnswer(ByteReader in) {
    List<Match> matches = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      matches.add(new Match(in.fixed64(), in.count(), in.varint()));
    }
    return matches;
  }
}
