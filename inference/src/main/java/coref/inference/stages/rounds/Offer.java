package coref.inference.stages.rounds;

import coref.inference.blocking.Candidate;
import coref.inference.blocking.Pair;
import coref.inference.context.Context;
import coref.inference.context.Counts;
import coref.inference.context.Settings;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.Channels;
import coref.inference.schema.Tables;
import coref.inference.stages.attach.Route;
import coref.inference.updates.Outcomes;
import coref.model.codec.ByteReader;
import java.util.List;

/** Each entity sends a copy of itself to its few best candidates, to be scored there. */
record Offer(Context context) implements Stage {
  /** The vote of one key that four entities hold. */
  private static final double CLOSE = 0.5;

  private static final int MOST_CLOSE = 2;

  /**
   * More than the vote of any one key. A mention with no such candidate will probably start an
   * entity, which probes in the next round. Offering it now too would score the same pairs twice.
   */
  private static final double WORTH_ATTACHING = 0.75;

  /**
   * A copy of an entity.
   *
   * @param keys some that it shares with the candidate, the rarest first
   * @param votes see {@link Candidate}
   * @param close whether they share so much that, if they do not merge, a part may be misplaced
   * @param row all of it if they are close, and otherwise only its sum
   */
  record Copy(long entity, long[] keys, float votes, boolean close, byte[] row) {
    private static final float STEPS_PER_VOTE = 16;

    void send(long candidate, Mail mail) {
      mail.post(Channels.OFFERS, candidate)
          .key(entity)
          .keys(keys)
          .varint((long) (votes * STEPS_PER_VOTE) << 1 | (close ? 1 : 0))
          .bytes(row);
    }

    static Copy read(ByteReader in) {
      long entity = in.key();
      long[] keys = in.keys();
      int packed = in.count();
      return new Copy(entity, keys, (packed >> 1) / STEPS_PER_VOTE, (packed & 1) == 1, in.bytes());
    }
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Outcomes.apply(context, shard, mail);
    long[] offers = {0};
    mail.byKey(
        Channels.PAIRS,
        Pair::read,
        (entity, pairs) -> {
          byte[] row =
              context.attaching()
                  ? Route.Waiting.of(shard.get(Tables.ARRIVALS, entity)).asEntity(entity, context)
                  : shard.get(context.tables().entities(), entity);
          if (row != null && mayMove(entity, row)) {
            offers[0] += offer(entity, row, Candidate.best(pairs), mail);
          }
        });
    tally.add(Counts.OFFERS, offers[0]);
  }

  /** It is the smaller of its pairs, and two entities of over half the limit cannot merge. */
  private boolean mayMove(long entity, byte[] row) {
    Settings settings = context.settings();
    return row.length <= settings.movableBytes()
        || (row.length <= settings.entityBytes() / 2
            && !context.entity(entity, row, context.model()).published());
  }

  private int offer(long entity, byte[] row, List<Candidate> best, Mail mail) {
    if (context.attaching() && best.stream().allMatch(one -> one.votes() < WORTH_ATTACHING)) {
      return 0;
    }
    byte[] head = StoredEntity.head(row);
    for (int place = 0; place < best.size(); place++) {
      Candidate candidate = best.get(place);
      boolean close = place < MOST_CLOSE && candidate.votes() >= CLOSE;
      new Copy(entity, candidate.keys(), (float) candidate.votes(), close, close ? row : head)
          .send(candidate.entity(), mail);
    }
    return best.size();
  }
}
