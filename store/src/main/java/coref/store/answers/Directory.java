package coref.store.answers;

import coref.inference.rows.Resolution;
import coref.inference.stage.Pipeline;
import coref.inference.stage.Shard;
import coref.inference.stage.Table;
import coref.model.ByteReader;
import coref.model.ByteWriter;

/**
 * Keeps what queries need in step with the assignment: each entity's {@link EntityProfile} and
 * {@link Card}, the {@link NameIndex}, and each common name's {@link NamesakeList}. A change is
 * applied without reading any other mention of its entity, or any other entity of its name.
 */
public final class Directory {
  /** One row on each shard: the fingerprint of the words that its directory was made with. */
  private static final Table EDITION = new Table(39, "edition", Table.Kind.PACKED);

  private Directory() {}

  /**
   * Takes up the epoch's changes, and adds them to the {@link History}. Call it after the search,
   * with the resolution that it gave. The last stage is left deferred.
   */
  public static void update(Pipeline workers, Resolution resolution, long epoch, Pass pass) {
    if (pass != Pass.ONLY) {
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

  /** What was filed under some words cannot be taken back under others. */
  static void checkEdition(Shard shard, long fingerprint) {
    long key = shard.sharding().firstKey(shard.index());
    byte[] row = shard.get(EDITION, key);
    if (row == null) {
      shard.put(EDITION, key, new ByteWriter().fixed64(fingerprint).toBytes());
    } else if (new ByteReader(row).fixed64() != fingerprint) {
      throw new IllegalStateException(
          ("the directory of names was made with text handling %x, and this build has %x; run the"
                  + " build that made it, or export the snapshot and ingest it anew")
              .formatted(new ByteReader(row).fixed64(), fingerprint));
    }
  }
}
