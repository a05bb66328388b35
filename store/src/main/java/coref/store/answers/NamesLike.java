package coref.store.answers;

import coref.inference.rows.Ids;
import coref.inference.rows.Lookup;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Mention;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The best of the names under one anchor that are like a name, or the same, with their entities.
 *
 * @param limit it stops when the better names have so many entities, unless it is {@code narrowed}
 */
record NamesLike(
    Anchor anchor, SearchName name, Set<Mention.Type> types, int limit, boolean narrowed)
    implements ShardQuestion<NamesLike.Answer> {
  /** How many names are searched for the attributes, or for entities that others do not have. */
  static final int MOST_NAMES = 128;

  /**
   * A name by its {@link SearchName#key}, how well it matches, and its largest entities.
   *
   * @param list the id of its sifted {@link NamesakeList} if it may have more, or {@link Ids#NONE}
   */
  record Match(long key, int score, List<Namesake> largest, long list) {
    static final Comparator<Match> BEST_FIRST =
        Comparator.comparingInt((Match match) -> -match.score)
            .thenComparingInt(match -> -match.largest.get(0).tier())
            .thenComparingLong(Match::key);
  }

  /** With the cards of those of the best entities that have a copy here, by their ids. */
  record Answer(List<Match> matches, Map<Long, Card> cards) {}

  @Override
  public Kind kind() {
    return Kind.NAMES_LIKE;
  }

  @Override
  public long key() {
    return anchor.key(0);
  }

  @Override
  public void writeTo(ByteWriter out) {
    out.string(anchor.text())
        .varint(anchor.part())
        .string(String.join(" ", name.words()))
        .varint(types.size());
    types.forEach(type -> out.varint(TypeBit.of(type)));
    out.varint(limit).varint(narrowed ? 1 : 0);
  }

  static NamesLike readFrom(ByteReader in) {
    Anchor anchor = new Anchor(in.string(), in.count());
    SearchName name = new SearchName(List.of(in.string().split(" ", -1)));
    Set<Mention.Type> types = EnumSet.noneOf(Mention.Type.class);
    for (int left = in.count(); left > 0; left--) {
      types.add(TypeBit.in(in.count()));
    }
    return new NamesLike(anchor, name, types, in.count(), in.count() == 1);
  }

  @Override
  public void answer(Lookup shard, ByteWriter out) {
    List<Match> matches = new NameFinder(shard.rows(), this).run();
    out.varint(matches.size());
    for (Match match : matches) {
      out.fixed64(match.key).varint(match.score).signed(match.list);
      Namesake.writeAll(match.largest, out);
    }
    Candidates candidates = new Candidates();
    matches.forEach(match -> candidates.note(match.largest, match.score));
    for (long entity : candidates.best(narrowed ? 0 : limit)) {
      byte[] card = CardCopies.get(shard.rows(), anchor, entity);
      if (card != null) {
        out.bytes(card).key(entity);
      }
    }
    out.varint(0);
  }

  @Override
  public Answer readAnswer(ByteReader in) {
    List<Match> matches = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      long key = in.fixed64();
      int score = in.count();
      long list = in.signed();
      matches.add(new Match(key, score, Namesake.readAll(in), list));
    }
    Map<Long, Card> cards = new HashMap<>();
    while (in.count() > 0) {
      Card card = Card.readFrom(in);
      cards.put(in.key(), card);
    }
    return new Answer(matches, cards);
  }
}
