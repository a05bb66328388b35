package coref.inference.stages.decisions;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Assignment;
import coref.inference.schema.Lookup;
import coref.inference.schema.Tables;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.List;

/** Tells the docket what each summoned mention is, and where. */
record Locate(int generation) implements Stage {
  record Located(String id, long handle, boolean person, long entity) {
    static List<Located> receive(Mail mail) {
      List<Located> all = new ArrayList<>();
      mail.each(
          Decisions.LOCATED,
          (docket, in) ->
              all.add(new Located(in.string(), in.fixed64(), in.varint() == 1, in.fixed64())));
      return all;
    }
  }

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Lookup lookup = new Lookup(shard, Tables.of(generation));
    mail.each(Decisions.TO_LOCATE, (key, in) -> locate(in.string(), lookup, shard, mail));
  }

  private static void locate(String id, Lookup lookup, Shard shard, Mail mail) {
    long handle = lookup.handleOf(id);
    Assignment assignment = lookup.assignment(handle);
    if (lookup.isQuarantined(handle)) {
      // It stays alone. The row of ties has its decisions judged again when it is released.
      Tied.replace(shard, handle, new long[0]);
      mail.post(Decisions.QUARANTINED, Docket.HOME).string(id);
    } else if (assignment == null) {
      // A gateway lets no unknown mention through, but a salvage may have given this one up since.
      mail.post(Decisions.MISSING, Docket.HOME).string(id);
    } else {
      boolean person = lookup.mention(handle).type() == Mention.Type.PERSON;
      mail.post(Decisions.LOCATED, Docket.HOME)
          .string(id)
          .fixed64(handle)
          .varint(person ? 1 : 0)
          .fixed64(assignment.entity());
    }
  }
}
