package coref.query.index;

import coref.inference.dataflow.FusingWorkers;
import coref.inference.dataflow.RowReader;
import coref.inference.dataflow.Stage;
import coref.inference.schema.IndexTables;
import coref.inference.schema.ResolutionState;
import coref.model.codec.ByteReader;
import coref.model.mentions.Mention;
import coref.query.names.SearchName;
import coref.store.snapshot.FormatVersions;
import java.util.Set;

/**
 * Keeps what queries need in step with the assignment: each entity's {@link EntityProfile}, each
 * name's {@link NamePostingList}, and the {@link FuzzyNameIndex}. All three are updated from the
 * changed mentions alone and not from each other, so the update takes one exchange. A second one
 * brings crowded names the terms that their entities have under other names.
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
    Stage update = new UpdateQueryIndexStage(epoch, pass);
    workers.run(
        pass == PassPosition.LAST
            ? update.then(new MultiPassChanges.WriteHistoryStage(epoch))
            : update);
    workers.defer(new IndexSharedTermsStage());
  }

  /**
   * How many mentions the last snapshot had under the id. Ask before the pass's {@link #update}.
   */
  public static long publishedSize(RowReader home, long entity) {
    byte[] noted = home.get(IndexTables.PREVIOUS_SIZES, entity);
    return noted == null ? new EntityProfile(home, entity).size() : new ByteReader(noted).varint();
  }

  /** Reads the mention as {@link #update} would, to find out whether that throws. */
  public static void read(Mention mention) {
    var unused = SearchName.of(ProfileDelta.adding(mention).spelling());
  }

  /**
   * Copies the {@link ChangeHistory} out of the query index's files, where {@link
   * FormatVersions#FIRST} has it.
   */
  public static Stage moveHistoryToRecord() {
    return new ChangeHistory.RewriteHistoryStage();
  }

  /**
   * Makes lost redirects again from the {@link ChangeHistory}. A repair of the record must follow.
   */
  public static Stage recoverRedirects(Set<Integer> damaged) {
    return new ChangeHistory.RecoverRedirectsStage(damaged);
  }
}
