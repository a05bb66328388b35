package coref.inference.stages.rounds;

import coref.inference.blocking.Candidate;
import coref.inference.blocking.CandidatePairs;
import coref.inference.context.CounterNames;
import coref.inference.context.InferenceSettings;
import coref.inference.context.RoundContext;
import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.MessageChannels;
import coref.inference.stages.attach.RouteMentionsStage;
import coref.inference.updates.EntityUpdates;
import coref.model.codec.ByteReader;
import java.util.List;

/** Each entity sends a copy of itself to its few best candidates, to be scored there. */
record SelectCandidatesStage(RoundContext context) implements Stage {
  /** The vote of one key that four entities hold. */
  private static final double CLOSE_WEIGHT = 0.5;

  private static final int MAX_CLOSE = 2;

  /**
   * More than the vote of any one key. A mention with no such candidate will probably start an
   * entity, which probes in the next round. Scoring it now too would score the same pairs twice.
   */
  private static final double MIN_ATTACH_WEIGHT = 0.75;

  /**
   * A copy of an entity, to be scored against a candidate at the candidate's shard.
   *
   * @param keys some that it shares with the candidate, the rarest first
   * @param votes see {@link Candidate}
   * @param close whether they share so much that, if they do not merge, a unit may be misplaced
   * @param row the whole entity if they are close, and otherwise only its summary
   */
  record ScoreRequest(long entity, long[] keys, float votes, boolean close, byte[] row) {
    private static final float STEPS_PER_VOTE = 16;

    void send(long candidate, Exchange exchange) {
      exchange
          .send(MessageChannels.SCORE_REQUESTS, candidate)
          .key(entity)
          .keys(keys)
          .varint((long) (votes * STEPS_PER_VOTE) << 1 | (close ? 1 : 0))
          .bytes(row);
    }

    static ScoreRequest read(ByteReader in) {
      long entity = in.key();
      long[] keys = in.keys();
      int packed = in.count();
      return new ScoreRequest(
          entity, keys, (packed >> 1) / STEPS_PER_VOTE, (packed & 1) == 1, in.bytes());
    }
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    EntityUpdates.apply(context, shard, exchange);
    long[] offers = {0};
    exchange.forEachKey(
        MessageChannels.CANDIDATE_PAIRS,
        CandidatePairs::read,
        (entity, pairs) -> {
          byte[] row =
              context.attaching()
                  ? RouteMentionsStage.PendingMention.of(
                          shard.get(InferenceTables.PENDING_MENTIONS, entity))
                      .asEntity(entity, context)
                  : shard.get(context.tables().entities(), entity);
          if (row != null && mayMove(entity, row)) {
            offers[0] += sendRequests(entity, row, Candidate.best(pairs), exchange);
          }
        });
    counters.add(CounterNames.SCORED_PAIRS, offers[0]);
  }

  /** It is the smaller of its pairs, and two entities of over half the limit cannot merge. */
  private boolean mayMove(long entity, byte[] row) {
    InferenceSettings settings = context.settings();
    return row.length <= settings.movableBytes()
        || (row.length <= settings.entityBytes() / 2
            && !context.entity(entity, row, context.model()).published());
  }

  private int sendRequests(long entity, byte[] row, List<Candidate> best, Exchange exchange) {
    if (context.attaching() && best.stream().allMatch(one -> one.weight() < MIN_ATTACH_WEIGHT)) {
      return 0;
    }
    byte[] head = StoredEntity.head(row);
    for (int place = 0; place < best.size(); place++) {
      Candidate candidate = best.get(place);
      boolean close = place < MAX_CLOSE && candidate.weight() >= CLOSE_WEIGHT;
      new ScoreRequest(
              entity, candidate.keys(), (float) candidate.weight(), close, close ? row : head)
          .send(candidate.entity(), exchange);
    }
    return best.size();
  }
}
