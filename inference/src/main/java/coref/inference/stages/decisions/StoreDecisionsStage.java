package coref.inference.stages.decisions;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.decisions.DecisionEvent.Attribution;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Enters the rulings in the docket, and summons the mentions whose decisions have to be judged
 * again: the {@link MustLinkComponents} of those that something happened to.
 */
record StoreDecisionsStage() implements Stage {
  private static final String NO_ROOM =
      "The mentions that \"same\" joins to these already have about "
          + MustLinkComponents.MOST_ENDS / 2
          + " decisions. Revoke some, or give the mentions one identifier instead.";

  @Override
  public void run(Shard shard, Exchange mail, Counters tally) {
    DecisionStoreWriter clerk = new DecisionStoreWriter(shard, tally);
    MustLinkComponents circles = new MustLinkComponents(clerk.docket());
    mail.each(DecisionStages.TO_REHEAR, (docket, in) -> addIfRoom(in.string(), circles));
    List<DecisionEvent> rulings = new ArrayList<>();
    mail.each(DecisionStages.TO_HEAR, (docket, in) -> rulings.add(DecisionEvent.readFrom(in)));
    rulings.sort(Comparator.comparingLong(ruling -> ruling.signature().ticket()));
    for (int i = 0; i < rulings.size() && !isFull(circles); i++) {
      hear(rulings.get(i), clerk, circles);
    }
    clerk.finish();
    circles
        .mentions()
        .forEach(id -> mail.post(DecisionStages.TO_LOCATE, ShardLookup.keyOf(id)).string(id));
    tally.add(DecisionStages.SUMMONED, circles.mentions().size());
  }

  private static void addIfRoom(String mention, MustLinkComponents circles) {
    if (!isFull(circles)) {
      circles.add(mention);
    }
  }

  /** Then the stage is void, and the cut is taken in shares. */
  private static boolean isFull(MustLinkComponents circles) {
    return circles.mentions().size() > DecisionStages.MOST_SUMMONED;
  }

  private static void hear(
      DecisionEvent ruling, DecisionStoreWriter clerk, MustLinkComponents circles) {
    DecisionState before = clerk.verdictOn(ruling.decision());
    DecisionState after = before.after(ruling);
    if (after.stands() != before.stands()) {
      ruling.decision().mentions().forEach(circles::add);
      if (after.stands() && !circles.admit(ruling.decision())) {
        Attribution made = ruling.signature();
        Attribution refusal = new Attribution(made.ticket(), made.time(), "coref", NO_ROOM);
        after = after.after(new DecisionEvent(ruling.decision(), true, refusal));
      }
      after = after.judged(after.stands(), List.of());
    }
    clerk.enter(before, after, ruling.signature().ticket());
  }
}
