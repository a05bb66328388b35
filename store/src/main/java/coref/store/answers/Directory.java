package coref.store.answers;

import coref.inference.rows.Resolution;
import coref.inference.stage.Pipeline;
import coref.inference.stage.Stage;
import coref.model.Mention;
import coref.store.Format;

/**
 * Keeps what queries need in step with the assignment: each entity's {@link EntityProfile} and
 * {@link Card}, the {@link NameIndex}, and each common name's {@link NamesakeList}. A change is
 * applied without reading any other mention of its entity, or any other entity of its name.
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
    if (workers.run(new Report(resolution)).get(Report.CHANGED) > 0) {
      workers.run(new Describe(epoch, pass));
      workers.defer(new Index());
    }
    if (pass == Pass.LAST) {
      workers.run(new Origins.Trace(resolution));
      workers.defer(new Origins.Chronicle(epoch));
    }
  }

  /** Reads the mention as {@link #update} would, to find out whether that throws. */
  public static void read(Mention mention) {
    var unused = new Contribution().add(mention, 1);
    var unusedWords = SearchName.of(Contribution.shorten(mention.name()));
  }

  /** Copies the {@link History} out of the directory's files, where {@link Format#FIRST} has it. */
  public static Stage moveHistoryToRecord() {
    return new History.Rewrite();
  }
}
