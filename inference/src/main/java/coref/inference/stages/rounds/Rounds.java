package coref.inference.stages.rounds;

import coref.inference.context.Context;
import coref.inference.context.Counts;
import coref.inference.context.Settings;
import coref.inference.dataflow.Pipeline;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Tally;
import coref.inference.schema.Resolution.Slice;
import coref.inference.stages.attach.Gather;
import coref.inference.stages.attach.Route;
import coref.inference.stages.decisions.Regroup;
import coref.inference.superentities.Place;
import coref.inference.superentities.Scatter;
import java.util.ArrayList;
import java.util.List;

/** The search of one epoch: attaching, a first sampling, then rounds until they stop paying. */
public final class Rounds {
  private final Pipeline workers;
  private final List<Tally> rounds = new ArrayList<>();
  private Context context;

  private Rounds(Pipeline workers, Context context) {
    this.workers = workers;
    this.context = context;
  }

  /** Returns the tally of the first sampling, and of each round after it. */
  public static List<Tally> search(
      Pipeline workers, Context context, Stage revisions, Slice review, StoppingRule rule) {
    Rounds search = new Rounds(workers, context);
    search.rounds.add(new Tally());
    if (context.attaching()) {
      search.attach(revisions);
    }
    search.run(new Gather(search.context, review));
    if (context.settings().placement() == Settings.Placement.EDGES) {
      search.followEdges(rule);
    } else {
      search.scatter();
    }
    return search.rounds;
  }

  /**
   * Samples what {@link coref.inference.stages.decisions.Lift} has sent, and lets the entities that
   * come of it look around once.
   */
  public static List<Tally> regroup(Pipeline workers, Context context) {
    Rounds search = new Rounds(workers, context);
    search.rounds.add(new Tally());
    search.run(new Regroup(context));
    search.followEdges(StoppingRule.ONE_ROUND);
    return search.rounds;
  }

  /**
   * One round on the {@link coref.inference.blocking.Pair}s that two stages find. The first may
   * sample entities too.
   */
  public static List<Tally> once(Pipeline workers, Context context, Stage first, Stage second) {
    Rounds search = new Rounds(workers, context);
    search.rounds.add(new Tally());
    search.run(first);
    search.run(new Probe(context, true).then(second));
    if (search.round()) {
      search.end();
    }
    return search.rounds;
  }

  /** Scores the new mentions against old entities, and sends each to its owner. */
  private void attach(Stage revisions) {
    if (run(new Probe(context, true)).get(Counts.PAIRS) > 0) {
      run(new Offer(context));
      run(new Score(context));
    }
    run(new Route(context).then(revisions));
    context = context.with(Context.Mode.LISTING);
  }

  private void followEdges(StoppingRule rule) {
    while (true) {
      if (!rule.goesOn(rounds)) {
        end();
        return;
      }
      Tally probed = run(new Probe(context, true));
      boolean paired = probed.get(Counts.PAIRS) > 0;
      if (!paired || context.round() == context.settings().rounds()) {
        if (paired || current().get(Counts.PAGES_MOVED) > 0) {
          run(new Finish(context, paired));
        }
        return;
      }
      if (!round()) {
        return;
      }
    }
  }

  /** Scores the pairs, and samples along those that pay. Returns whether there were any. */
  private boolean round() {
    beginRound();
    run(new Offer(context));
    if (run(new Score(context)).get(Counts.EDGES) == 0) {
      return false;
    }
    run(new Place(context));
    run(new Own(context));
    return true;
  }

  /** Applies the last outcomes. The probes that they would lead to are kept for the next epoch. */
  private void end() {
    if (current().get(Counts.PAGES_MOVED) > 0) {
      run(new Probe(context, false));
      workers.defer(new Finish(context, false));
    } else {
      workers.defer(new Probe(context, false));
    }
  }

  private void scatter() {
    while (context.round() < context.settings().rounds()) {
      beginRound();
      run(new Scatter(context));
      run(new Own(context));
    }
    run(new Finish(context, false));
    run(new Finish(context, false));
  }

  private void beginRound() {
    context = context.nextRound();
    rounds.add(new Tally());
  }

  private Tally current() {
    return rounds.get(rounds.size() - 1);
  }

  private Tally run(Stage stage) {
    return workers.run(stage, current());
  }
}
