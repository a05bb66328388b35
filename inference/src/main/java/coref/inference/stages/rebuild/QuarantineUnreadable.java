package coref.inference.stages.rebuild;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.inference.context.Models;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Lookup;
import coref.inference.schema.Quarantined;
import coref.inference.schema.Tables;
import coref.inference.stages.admission.UpdateQuarantine;
import coref.model.Model;
import coref.model.mentions.Mention;

/**
 * Tries every stored mention by itself after a {@link Rebuild} has failed, and quarantines those
 * that cannot be read. They stay in their entities as placeholders until the epoch's first pass, in
 * which {@link UpdateQuarantine} takes them out like any revised mention. Each shard notes the
 * first that it finds.
 *
 * @param modelAddress null if the fit has failed
 */
record QuarantineUnreadable(Models models, String modelAddress, Rebuild.Indexer indexer)
    implements Stage {
  static final String FOUND = "unreadable";

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Model model = modelAddress == null ? null : models.load(modelAddress);
    shard.scan(
        Tables.MENTIONS,
        (handle, row) -> {
          if (shard.get(Tables.QUARANTINE, handle) == null) {
            try {
              Mention mention = Lookup.mentionOf(row);
              UpdateQuarantine.read(mention, model);
              indexer.read(mention);
            } catch (RuntimeException | StackOverflowError e) {
              quarantine(handle, Lookup.idOf(row), e.toString(), shard, tally);
            }
          }
          return true;
        });
  }

  private static void quarantine(long handle, String id, String error, Shard shard, Tally tally) {
    shard.put(Tables.QUARANTINE, handle, new Quarantined(Quarantined.NOT_ALONE, error).toRow());
    if (tally.get(FOUND) == 0) {
      tally.note("\"%s\": %s".formatted(id, error).getBytes(UTF_8));
    }
    tally.add(FOUND, 1);
  }
}
