package coref.query.index;

import coref.inference.dataflow.FusingWorkers;
import coref.inference.dataflow.Stage;
import coref.inference.schema.ResolutionState;
import coref.model.mentions.Mention;
import coref.store.snapshot.FormatVersions;

/**
 * Keeps what queries need in step with the assignment: each entity's {@link EntityProfile}, each
 * name's {@link NamePostingList}, and the {@link FuzzyNameIndex}. All three are updated from the
 * changed mentions alone and not from each other, so the update takes one exchange.
 */
public final class QueryIndex {
  private QueryIndex() {}

  /**
   * Processes the epoch's changes, and adds them to the {@link ChangeHistory}. Call it after the
   * search, with the resolution that it gave. The last stage is left deferred.
   */
  public static void update(
      FusingWorkers workers, ResolutionState resolution, long epoch, PassPosition pass) {
    if (pass == PassPosition.EARLIER || pass == PassPosition.LAST) {
      workers.defer(new MultiPassChanges.RecordOriginsStage());
    }
    if (pass == PassPosition.LAST) {
      workers.defer(new MultiPassChanges.SendMentionFlowsStage(resolution));
    }
    workers.run(new EmitIndexDeltasStage(resolution, pass));
    workers.defer(new UpdateQueryIndexStage(epoch, pass));
    if (pass == PassPosition.LAST) {
      workers.defer(new MultiPassChanges.WriteHistoryStage(epoch));
    }
  }

  /** Reads the mention as {@link #update} would, to find out whether that throws. */
  public static void read(Mention mention) {
    var unused = SearchName.of(ProfileDelta.adding(mention).spelling().text());
  }

  /**
   * Copies the {@link ChangeHistory} out of the query index's files, where {@link
   * FormatVersions#FIRST} has it.
   */
  public static Stage moveHistoryToRecord() {
    return new ChangeHistory.RewriteHistoryStage();
  }
}
