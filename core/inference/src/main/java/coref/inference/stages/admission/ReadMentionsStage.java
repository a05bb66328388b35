package coref.inference.stages.admission;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.dataflow.Sharding;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.dataflow.codec.ByteWriter;
import coref.dataflow.plan.Pipeline;
import coref.inference.context.ShardOverflowException;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.commonvalues.DetectCommonValuesStage;
import coref.inference.stages.decisions.DecisionStages;
import coref.inference.stages.decisions.SendDecisionsStage;
import coref.inference.stages.filings.NumberNotes;
import coref.inference.stages.quarantine.UpdateQuarantineStage;
import coref.model.mentions.PartyId;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Sends each mention of the source to the shard of its id.
 *
 * @param sendsNotes whether it also sends the {@link NumberNotes} that they need
 */
public record ReadMentionsStage(
    MentionInput input,
    long taskBytes,
    DetectCommonValuesStage.ModelToCheck modelToCheck,
    boolean quarantines,
    boolean sendsNotes)
    implements Stage {
  /** About what a decision event may bring to one shard: two mentions and their entities. */
  private static final long DECISION_EVENT_BYTES = 8 << 10;

  public static final String READ = "read";

  private static final String PARTIES = "parties";

  /** For mentions that are not to be quarantined. */
  public ReadMentionsStage(
      MentionInput input, long taskBytes, DetectCommonValuesStage.ModelToCheck modelToCheck) {
    this(input, taskBytes, modelToCheck, false, true);
  }

  /** For bodies that the next stage does not admit. */
  public static ReadMentionsStage withoutNotes(MentionInput input, long taskBytes) {
    return new ReadMentionsStage(input, taskBytes, null, false, false);
  }

  /**
   * Runs the stage, and any {@link PartyNumbering}. Its counters say how many mentions were sent.
   */
  public Counters runOn(Workers workers) {
    return afterReading(workers.run(this), workers);
  }

  /** The same, with a further stage for each late part. A stage that quarantines can have none. */
  public Counters runOn(Pipeline workers, MentionInput.LateParts late) {
    Counters counters = workers.run(this);
    for (int part = 0; late.part(part).isPresent(); part++) {
      counters.add(
          workers.run(
              new ReadLateMentionsStage(
                  new ReadMentionsStage(late.part(part).orElseThrow(), taskBytes, modelToCheck),
                  part + 1)));
    }
    if (late.part(0).isPresent()) {
      workers.add(new ReadLateMentionsStage.ReleaseMailStage());
    }
    return afterReading(counters, workers);
  }

  private Counters afterReading(Counters counters, Workers workers) {
    if (counters.get(DecisionStages.DECISION_EVENTS)
        > Math.max(1, taskBytes / DECISION_EVENT_BYTES)) {
      throw new ShardOverflowException(
          counters.get(DecisionStages.DECISION_EVENTS) + " decisions are for one shard");
    }
    if (counters.get(PARTIES) > 0) {
      PartyNumbering.run(workers);
    }
    return counters;
  }

  @Override
  public Channels channels() {
    Channels channels = new Channels().sends(SentBody.CHANNEL).maySend(SentBody.PARTIES);
    if (modelToCheck != null) {
      channels = channels.sends(DetectCommonValuesStage.PartialSketch.CHANNEL);
    }
    return quarantines ? channels.sends(UpdateQuarantineStage.SUSPECTS) : channels;
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    read(shard, exchange, counters, 0);
  }

  void read(Shard shard, Exchange exchange, Counters counters, int part) {
    Sharding sharding = shard.sharding();
    ByteWriter body = new ByteWriter();
    long[] read = {0};
    DetectCommonValuesStage.OccurrenceSender uses =
        modelToCheck == null ? null : modelToCheck.sender();
    NumberNotes.Sender notes =
        new NumberNotes.Sender(note -> PartyNumbering.send(note, 0, exchange));
    Consumer<PartyId> offerNote = notes::offer;
    input.readWithEpochs(
        shard.index(),
        sharding.shards(),
        (mention, epoch) -> {
          long key = ShardLookup.keyOf(mention.id());
          // A log of format 5 may hold a second reading of a table's row, which is not stored.
          mention.without("coref:earlier").writeTo(body.clear());
          Optional<PartyId> party = PartyId.ofUnnumbered(mention);
          // An erasure bears on the numbers that the pass's lines get.
          Optional<PartyId> toNumbering =
              mention.isTombstone() ? PartyId.parse(mention.id()) : party;
          if (toNumbering.isPresent()) {
            counters.add(PARTIES, 1);
            exchange.send(
                SentBody.PARTIES,
                ShardLookup.keyOf(toNumbering.get().filing()),
                new SentBody(Verdict.epochIn(epoch), body.toBytes(), Verdict.in(epoch)));
          }
          if (party.isEmpty()) {
            SentBody.send(key, epoch, body, exchange);
          }
          if (sendsNotes) {
            NumberNotes.neededBy(mention).ifPresent(offerNote);
          }
          read[0]++;
          if (mention.isTombstone() || mention.isWithdrawal()) {
            if (quarantines) {
              UpdateQuarantineStage.sendSuspect(mention.id(), exchange);
            }
          } else if (uses != null && !PartyId.isEmptyList(mention)) {
            uses.offer(key, mention);
          }
        },
        event -> {
          SendDecisionsStage.keep(event, part, shard, counters);
          if (quarantines) {
            event
                .decision()
                .mentions()
                .forEach(id -> UpdateQuarantineStage.sendSuspect(id, exchange));
          }
        });
    notes.flush();
    if (uses != null) {
      uses.send(exchange);
    }
    counters.add(READ, read[0]);
  }
}
