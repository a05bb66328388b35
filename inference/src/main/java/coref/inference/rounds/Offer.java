package coref.inference.rounds;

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
  private static final int CANDIDATES = 5;

  private static final Comparator<Pair> BY_CANDIDATE_RAREST_FIRST =
      Comparator.comparingLong(Pair::candidate)
          .thenComparingLong(Pair::holders)
          .thenComparingLong(Pair::key);

  /** A copy of an entity, and the rarest key that it shares with the candidate. */
  record Copy(long entity, long key, byte[] row) {
    /** By candidate. */
    static Groups<Copy> receive(Mail mail) {
      Groups<Copy> copies = new Groups<>();
      mail.receive(
          Channels.OFFERS,
          in -> copies.add(in.fixed64(), new Copy(in.fixed64(), in.fixed64(), in.bytes())));
      return copies;
    }
  }

  private record Votes(Pair rarest, double votes) {}

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Outcomes.apply(context, shard, mail, tally);
    Table entities = context.tables().entities();
    Pair.receive(mail)
        .drain(
            (entity, pairs) -> {
              byte[] row = shard.get(entities, entity);
              List<Pair> best = row == null ? List.of() : best(pairs);
              for (Pair pair : best) {
                mail.send(Channels.OFFERS, pair.candidate())
                    .fixed64(pair.candidate())
                    .fixed64(entity)
                    .fixed64(pair.key())
                    .bytes(row);
              }
              tally.add(Counts.OFFERS, best.size());
            });
  }

  /** For each of the best candidates, the pair with the rarest key. */
  static List<Pair> best(List<Pair> pairs) {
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
    List<Pair> best = new ArrayList<>();
    for (int i = 0; i < Math.min(CANDIDATES, candidates.size()); i++) {
      best.add(candidates.get(i).rarest);
    }
    return best;
  }
}
