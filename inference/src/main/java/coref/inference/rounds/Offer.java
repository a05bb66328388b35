package coref.inference.rounds;

import coref.inference.hierarchy.StoredEntity;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.inference.stage.Stage;
import coref.inference.stage.Table;
import coref.inference.stage.Tally;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Each entity sends a copy of itself to its few best candidates, to be scored there. Every shared
 * key is a vote, and a rare key a strong one.
 */
record Offer(Context context) implements Stage {
  private static final int CANDIDATES = 8;

  /** A candidate with less than this share of the best one's votes is hardly ever right. */
  private static final double LEAST_SHARE = 0.25;

  /** The vote of one key that four entities hold. */
  private static final double CLOSE = 0.5;

  private static final int MOST_CLOSE = 2;

  private static final Comparator<Pair> BY_CANDIDATE_RAREST_FIRST =
      Comparator.comparingLong(Pair::candidate)
          .thenComparingLong(Pair::holders)
          .thenComparingLong(Pair::key);

  /**
   * A copy of an entity.
   *
   * @param key the rarest that it shares with the candidate
   * @param close whether they share so much that, if they do not merge, a part may be misplaced
   * @param row all of it if they are close, and otherwise only its sum
   */
  record Copy(long entity, long key, boolean close, byte[] row) {
    /** By candidate. */
    static Groups<Copy> receive(Mail mail) {
      Groups<Copy> copies = new Groups<>();
      mail.receive(
          Channels.OFFERS,
          in ->
              copies.add(
                  in.fixed64(),
                  new Copy(in.fixed64(), in.fixed64(), in.varint() == 1, in.bytes())));
      return copies;
    }
  }

  /** A candidate, by the pair with the rarest key. */
  record Votes(Pair rarest, double votes) {}

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Outcomes.apply(context, shard, mail);
    Table entities = context.tables().entities();
    Pair.receive(mail)
        .drain(
            (entity, pairs) -> {
              byte[] row = shard.get(entities, entity);
              if (row == null) {
                return;
              }
              List<Votes> best = best(pairs);
              byte[] head = StoredEntity.head(row);
              for (int place = 0; place < best.size(); place++) {
                Pair pair = best.get(place).rarest;
                boolean close = place < MOST_CLOSE && best.get(place).votes >= CLOSE;
                mail.send(Channels.OFFERS, pair.candidate())
                    .fixed64(pair.candidate())
                    .fixed64(entity)
                    .fixed64(pair.key())
                    .varint(close ? 1 : 0)
                    .bytes(close ? row : head);
              }
              tally.add(Counts.OFFERS, best.size());
            });
  }

  static List<Votes> best(List<Pair> pairs) {
    pairs.sort(BY_CANDIDATE_RAREST_FIRST);
    List<Votes> candidates = new ArrayList<>();
    for (int from = 0, to = 0; from < pairs.size(); from = to) {
      double votes = 0;
      for (; to < pairs.size() && pairs.get(to).candidate() == pairs.get(from).candidate(); to++) {
        votes += 1 / Math.sqrt((double) pairs.get(to).holders());
      }
      candidates.add(new Votes(pairs.get(from), votes));
    }
    candidates.sort(Comparator.comparingDouble(Votes::votes).reversed());
    double least = LEAST_SHARE * candidates.get(0).votes;
    candidates.removeIf(candidate -> candidate.votes < least);
    return candidates.subList(0, Math.min(CANDIDATES, candidates.size()));
  }
}
