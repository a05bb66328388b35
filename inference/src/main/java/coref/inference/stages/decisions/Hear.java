package coref.inference.stages.decisions;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Lookup;
import coref.inference.stages.decisions.Ruling.Signature;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Enters the rulings in the docket, and summons the mentions whose decisions have to be judged
 * again: the {@link Circles} of those that something happened to.
 */
record Hear() implements Stage {
  private static final String NO_ROOM =
      "The mentions that \"same\" joins to these already have about "
          + Circles.MOST_ENDS / 2
          + " decisions. Revoke some, or give the mentions one identifier instead.";

  @Override
  public void run(Shard shard, Mail mail, Tally tally) {
    Clerk clerk = new Clerk(shard, tally);
    Circles circles = new Circles(clerk.docket());
    mail.each(Decisions.TO_REHEAR, (docket, in) -> addIfRoom(in.string(), circles));
    List<Ruling> rulings = new ArrayList<>();
    mail.each(Decisions.TO_HEAR, (docket, in) -> rulings.add(Ruling.readFrom(in)));
    rulings.sort(Comparator.comparingLong(ruling -> ruling.signature().ticket()));
    for (int i = 0; i < rulings.size() && !isFull(circles); i++) {
      hear(rulings.get(i), clerk, circles);
    }
    clerk.finish();
    circles.mentions().forEach(id -> mail.post(Decisions.TO_LOCATE, Lookup.keyOf(id)).string(id));
    tally.add(Decisions.SUMMONED, circles.mentions().size());
  }

  private static void addIfRoom(String mention, Circles circles) {
    if (!isFull(circles)) {
      circles.add(mention);
    }
  }

  /** Then the stage is void, and the cut is taken in shares. */
  private static boolean isFull(Circles circles) {
    return circles.mentions().size() > Decisions.MOST_SUMMONED;
  }

  private static void hear(Ruling ruling, Clerk clerk, Circles circles) {
    Verdict before = clerk.verdictOn(ruling.decision());
    Verdict after = before.after(ruling);
    if (after.stands() != before.stands()) {
      ruling.decision().mentions().forEach(circles::add);
      if (after.stands() && !circles.admit(ruling.decision())) {
        Signature made = ruling.signature();
        Signature refusal = new Signature(made.ticket(), made.time(), "coref", NO_ROOM);
        after = after.after(new Ruling(ruling.decision(), true, refusal));
      }
      after = after.judged(after.stands(), List.of());
    }
    clerk.enter(before, after, ruling.signature().ticket());
  }
}
