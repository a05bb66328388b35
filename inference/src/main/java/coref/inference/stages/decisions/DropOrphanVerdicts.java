package coref.inference.stages.decisions;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Lookup;
import coref.inference.schema.LossList;
import coref.inference.schema.Tables;
import coref.model.Decision;

/** The three stages that delete each verdict on a mention that was lost. A rebuild must follow. */
final class DropOrphanVerdicts {
  private DropOrphanVerdicts() {}

  record AskForMentions() implements Stage {
    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      shard.scan(
          Docket.VERDICTS,
          (key, row) -> {
            for (String id : Verdict.fromRow(row).decision().mentions()) {
              mail.post(Decisions.TO_LOCATE, Lookup.keyOf(id)).string(id).fixed64(key);
            }
            return true;
          });
    }
  }

  record ReportMissing() implements Stage {
    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      Lookup lookup = new Lookup(shard, Tables.of(0));
      mail.each(
          Decisions.TO_LOCATE,
          (key, in) -> {
            boolean missing = shard.get(Tables.MENTIONS, lookup.handleOf(in.string())) == null;
            long verdict = in.fixed64();
            if (missing) {
              mail.post(Decisions.LOCATED, Docket.HOME).fixed64(verdict);
            }
          });
    }
  }

  record Delete() implements Stage {
    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      LossList lost = new LossList();
      mail.each(
          Decisions.LOCATED,
          (home, in) -> {
            long key = in.fixed64();
            byte[] row = shard.get(Docket.VERDICTS, key);
            if (row != null && Verdict.fromRow(row).stands()) {
              Decision decision = Verdict.fromRow(row).decision();
              lost.add("decision", decision.kind().label(), decision.first(), decision.second());
            }
            shard.delete(Docket.VERDICTS, key);
          });
      lost.addTo(tally);
    }
  }
}
