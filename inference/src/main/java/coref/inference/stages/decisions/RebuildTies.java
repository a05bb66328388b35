package coref.inference.stages.decisions;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Lookup;
import coref.inference.schema.Tables;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The two stages that derive the docket's indexes and each mention's ties from the verdicts.
 * Nothing is judged again.
 */
final class RebuildTies {
  private RebuildTies() {}

  /** Counts and indexes the verdicts, and tells the mentions of each that stands. */
  record SendTies() implements Stage {
    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      shard.clear(Docket.DECIDED);
      shard.clear(Docket.CONTRADICTED);
      Clerk clerk = new Clerk(shard, tally);
      shard.scan(
          Docket.VERDICTS,
          (key, row) -> {
            Verdict verdict = Verdict.fromRow(row);
            clerk.index(key, verdict);
            if (verdict.stands()) {

              verdict.decision().mentions().forEach(id -> send(id, verdict, mail));
            }
            return true;
          });
      clerk.finish();
    }

    /** Without a tie the mention still gets a row, by which a revision has it judged again. */
    private static void send(String id, Verdict verdict, Mail mail) {
      long[] ties = verdict.inForce() ? new long[] {verdict.decision().tie(id)} : new long[0];
      mail.post(Decisions.TIES, Lookup.keyOf(id)).string(id).longs(ties);
    }
  }

  record StoreTies() implements Stage {
    @Override
    public void run(Shard shard, Mail mail, Tally tally) {
      Lookup lookup = new Lookup(shard, Tables.of(0));
      Long2ObjectMap<LongArrayList> ties = new Long2ObjectRBTreeMap<>();
      mail.each(
          Decisions.TIES,
          (key, in) ->
              ties.computeIfAbsent(lookup.handleOf(in.string()), absent -> new LongArrayList(1))
                  .addAll(LongArrayList.wrap(in.longs())));
      Tied.replaceAll(shard, ties);
    }
  }
}
