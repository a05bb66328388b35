package coref.inference.stages.rebuild;

import coref.inference.context.Settings;
import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.dataflow.Workers;
import coref.inference.schema.Channels;
import coref.inference.schema.Lookup;
import coref.inference.schema.Tables;
import coref.inference.stages.admission.Admit;
import coref.inference.stages.admission.Read;
import coref.inference.stages.admission.Source;

/**
 * Stores the bodies of an export, without resolving them. The mentions have to come before their
 * conflicts and superseded revisions.
 */
public record Import(Workers workers, Settings settings) {
  public void mentions(Source source) {
    send(source);
    workers.run(new Admit(0));
  }

  public void conflicts(Source source) {
    send(source);
    workers.run(new KeepBodies(true));
  }

  public void superseded(Source source) {
    send(source);
    workers.run(new KeepBodies(false));
  }

  private void send(Source source) {
    new Read(source, settings.taskBytes(), /* watch= */ null).runOn(workers);
  }

  /** Keeps bodies as what the export says that they are. {@link Admit} would rank them again. */
  private record KeepBodies(boolean conflicts) implements Stage {
    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      Lookup lookup = new Lookup(shard, Tables.of(0));
      mail.each(
          Channels.MENTIONS,
          (key, in) -> {
            byte[] body = in.bytes();
            long handle = lookup.handleOf(Lookup.idOf(body));
            if (conflicts) {
              Admit.keepConflict(handle, body, shard, tally);
            } else {
              Admit.keepSuperseded(handle, body, shard, tally);
            }
          });
    }
  }
}
