package coref.query.index;

import coref.inference.dataflow.Pipeline;
import coref.inference.dataflow.Stage;
import coref.inference.schema.Resolution;
import coref.model.mentions.Mention;
import coref.store.snapshot.Format;

/**
 * Keeps what queries need in step with the assignment: each entity's {@link EntityProfile}, each
 * name's {@link NamesakeList}, and the {@link Lexicon}. All three are updated from the changed
 * mentions alone and not from each other, so the update takes one exchange.
 */
public final class Directory {
  private Directory() {}

  /**
   * Takes up the epoch's changes, and adds them to the {@link History}. Call it after the search,
   * with the resolution that it gave. The last stage is left deferred.
   */
  public static void update(Pipeline workers, Resolution resolution, long epoch, Pass pass) {
    if (pass == Pass.EARLIER || pass == Pass.LAST) {
      workers.defer(new Origins.NoteOrigins());
    }
    if (pass == Pass.LAST) {
      workers.defer(new Origins.Trace(resolution));
    }
    workers.run(new Report(resolution, pass));
    workers.defer(new Index(epoch, pass));
    if (pass == Pass.LAST) {
      workers.defer(new Origins.Chronicle(epoch));
    }
  }

  /** Reads the mention as {@link #update} would, to find out whether that throws. */
  public static void read(Mention mention) {
    var unused = SearchName.of(Contribution.joining(mention).spelling().text());
  }

  /** Copies the {@link History} out of the directory's files, where {@link Format#FIRST} has it. */
  public static Stage moveHistoryToRecord() {
    return new History.Rewrite();
  }
}
