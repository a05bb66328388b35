package coref.inference.stages.rebuild;

import coref.dataflow.Channels;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.dataflow.Workers;
import coref.inference.context.InferenceSettings;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.AdmitMentionsStage;
import coref.inference.stages.admission.MentionInput;
import coref.inference.stages.admission.ReadMentionsStage;
import coref.inference.stages.admission.SentBody;
import coref.inference.stages.admission.UnresolvedBodies;

/**
 * Stores the bodies of an export, without resolving them. The mentions have to come before their
 * conflicts and superseded revisions.
 */
public record BodyImporter(Workers workers, InferenceSettings settings) {
  private static final Report<Long> HIGHEST_REVISION = Report.ofLong("highest_revision");

  /** Also takes the tombstones of erased ids, which have to come first. */
  public Counters mentions(MentionInput input) {
    send(input);
    return workers.run(new AdmitMentionsStage(0));
  }

  public void conflicts(MentionInput input) {
    send(input);
    workers.run(new StoreBodiesStage(true));
  }

  public void superseded(MentionInput input) {
    send(input);
    workers.run(new StoreBodiesStage(false));
  }

  /** Of all mentions that are stored, or 0 if none has a higher one. */
  public long highestRevision() {
    return workers.run(new FindHighestRevisionStage()).reports(HIGHEST_REVISION).stream()
        .mapToLong(Long::longValue)
        .reduce(0, Math::max);
  }

  private record FindHighestRevisionStage() implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      long[] highest = {0};
      shard.scan(
          InferenceTables.MENTIONS,
          (handle, body) -> {
            highest[0] = Math.max(highest[0], ShardLookup.mentionOf(body).revision());
            return true;
          });
      counters.report(HIGHEST_REVISION, highest[0]);
    }
  }

  private void send(MentionInput input) {
    ReadMentionsStage.withoutNotes(input, settings.taskBytes()).runOn(workers);
  }

  /**
   * Stores each body in the role that the export gives it. {@link AdmitMentionsStage} would rank
   * them again.
   */
  private record StoreBodiesStage(boolean conflicts) implements Stage {
    @Override
    public Channels channels() {
      return new Channels().reads(SentBody.CHANNEL);
    }

    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      ShardLookup lookup = new ShardLookup(shard, InferenceTables.of(0));
      exchange.forEach(
          SentBody.CHANNEL,
          (key, sent) -> {
            byte[] body = sent.body();
            long handle = lookup.handleOf(ShardLookup.idOf(body));
            UnresolvedBodies bodies = new UnresolvedBodies(handle, shard, counters);
            if (conflicts) {
              bodies.restoreConflict(body);
            } else {
              bodies.restoreSuperseded(body);
            }
          });
    }
  }
}
