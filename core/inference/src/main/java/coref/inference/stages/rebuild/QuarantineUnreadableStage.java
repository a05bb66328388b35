package coref.inference.stages.rebuild;

import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Report;
import coref.dataflow.Shard;
import coref.dataflow.Stage;
import coref.inference.context.ModelStore;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.QuarantineEntry;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.quarantine.UpdateQuarantineStage;
import coref.model.Model;
import coref.model.mentions.Mention;

/**
 * Tries every stored mention by itself after a {@link DerivedTableRebuild} has failed, and
 * quarantines those that cannot be read. They stay in their entities as placeholders until the
 * epoch's first pass, in which {@link UpdateQuarantineStage} takes them out like any revised
 * mention. Each shard notes the first that it finds.
 *
 * @param modelAddress null if the fit has failed
 */
record QuarantineUnreadableStage(
    ModelStore models, String modelAddress, DerivedTableRebuild.MentionCheck mentionCheck)
    implements Stage {
  /** The first of each shard, with its error. */
  static final Report<String> EXAMPLES = Report.ofString("unreadable_mentions");

  static final String FOUND = "unreadable";

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    Model model = modelAddress == null ? null : models.load(modelAddress);
    shard.scan(
        InferenceTables.MENTIONS,
        (handle, row) -> {
          if (shard.get(InferenceTables.QUARANTINE, handle) == null) {
            try {
              Mention mention = ShardLookup.mentionOf(row);
              UpdateQuarantineStage.read(mention, model);
              mentionCheck.read(mention);
            } catch (RuntimeException | StackOverflowError e) {
              quarantine(handle, ShardLookup.idOf(row), e.toString(), shard, counters);
            }
          }
          return true;
        });
  }

  private static void quarantine(
      long handle, String id, String error, Shard shard, Counters counters) {
    shard.put(
        InferenceTables.QUARANTINE,
        handle,
        new QuarantineEntry(QuarantineEntry.NOT_ALONE, error).toRow());
    if (counters.get(FOUND) == 0) {
      counters.report(EXAMPLES, "\"%s\": %s".formatted(id, error));
    }
    counters.add(FOUND, 1);
  }
}
