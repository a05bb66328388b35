package coref.inference.rounds;

import coref.inference.hierarchy.Part;
import coref.inference.rounds.Postings.News;
import coref.inference.rows.Tables;
import coref.inference.stage.Mail;
import coref.inference.stage.Shard;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import java.util.List;

/** The new entities of a shard that are {@linkplain Context#looking looking} for candidates. */
final class Unlisted {
  private Unlisted() {}

  /** Sends a new entity looking, and notes its keys. */
  static void add(Postings postings, List<Part> parts, Shard home) {
    long[] keys = Part.keysOf(parts);
    int rank = Postings.rank(parts);
    postings.tell(News.LOOKS, keys, rank, Owner.ALL_KEYS);
    byte[] row = new ByteWriter().varint(rank).keys(keys).toBytes();
    home.put(Tables.UNLISTED, postings.entity(), row);
  }

  /** The entity is going to be sampled, so its owner will list it if it lasts. */
  static void remove(long entity, Context context, Shard home) {
    if (context.looking() && home.get(Tables.UNLISTED, entity) != null) {
      home.delete(Tables.UNLISTED, entity);
    }
  }

  /** Lists those that the round has left alone. */
  static void listAll(Context context, Shard home, Mail mail) {
    if (context.looking()) {
      home.scan(
          Tables.UNLISTED,
          (entity, row) -> {
            ByteReader in = new ByteReader(row);
            int rank = in.count();
            new Postings(context, mail, entity, entity)
                .tell(News.ADDS, in.keys(), rank, Owner.NO_KEYS);
            return true;
          });
      home.clear(Tables.UNLISTED);
    }
  }
}
