package coref.inference.decisions;

import coref.inference.decisions.Verdict.Status;
import coref.inference.stage.Shard;
import coref.inference.stage.Tally;
import coref.model.ByteWriter;
import coref.model.Decision;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/** Writes the {@link Docket}, and tallies how its counts change. */
record Clerk(Docket docket, Shard shard, Tally tally) {
  Clerk(Shard shard, Tally tally) {
    this(new Docket(shard), shard, tally);
  }

  /** Returns whether the ruling made its decision stand, or cease to. */
  boolean enter(Ruling ruling) {
    Decision decision = ruling.decision();
    long key = docket.find(decision);
    Verdict before = key < 0 ? Verdict.none(decision) : docket.verdict(key);
    if (key < 0) {
      key = Docket.END - ruling.signature().ticket();
      while (shard.get(Docket.VERDICTS, key) != null) {
        key--; // Only if tickets were given out again, as after a restore from a backup.
      }
      list(key, decision.first());
      list(key, decision.second());
    }
    Verdict after = before.after(ruling);
    boolean turned = after.stands() != before.stands();
    replace(key, before, turned ? after.judged(after.stands(), List.of()) : after);
    return turned;
  }

  void replace(long key, Verdict before, Verdict after) {
    shard.put(Docket.VERDICTS, key, after.toRow());
    tally.add(Decisions.STANDING, Boolean.compare(after.stands(), before.stands()));
    int contradicted =
        Boolean.compare(
            after.status() == Status.CONTRADICTED, before.status() == Status.CONTRADICTED);
    tally.add(Decisions.CONTRADICTED, contradicted);
    if (contradicted > 0) {
      shard.put(Docket.CONTRADICTED, key, new byte[0]);
    } else if (contradicted < 0) {
      shard.delete(Docket.CONTRADICTED, key);
    }
  }

  private void list(long key, String mention) {
    long[] keys = docket.keysOn(mention);
    int place = -1 - Arrays.binarySearch(keys, key);
    if (place >= 0) {
      long[] more = LongArrays.setLength(keys, keys.length + 1);
      System.arraycopy(keys, place, more, place + 1, keys.length - place);
      more[place] = key;
      shard.put(Docket.DECIDED, Docket.keyOf(mention), new ByteWriter().longs(more).toBytes());
    }
  }
}
