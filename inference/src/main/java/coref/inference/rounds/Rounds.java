package coref.inference.rounds;

import coref.inference.rows.Resolution.Slice;
import coref.inference.stage.Pipeline;
import coref.inference.stage.Stage;
import coref.inference.stage.Tally;
import java.util.ArrayList;
import java.util.List;

/** The search of one epoch: a first sampling by name, then rounds until they stop paying. */
final class Rounds {
  /** Attaching a mention, the merge that it brings about, and what follows from that. */
  private static final int ALWAYS_WORTHWHILE = 3;

  /** Another round follows one that made this share of the epoch's gain. It makes a tenth of it. */
  private static final double WORTHWHILE_SHARE = 2e-3;

  private final Pipeline workers;
  private final List<Tally> rounds = new ArrayList<>();
  private Context context;
  private boolean regrouping;

  private Rounds(Pipeline workers, Context context) {
    this.workers = workers;
    this.context = context;
  }

  /** Returns the tally of the first sampling, and of each round after it. */
  static List<Tally> search(Pipeline workers, Context context, Slice review) {
    Rounds search = new Rounds(workers, context);
    search.rounds.add(new Tally());
    search.run(new Gather(context, review));
    if (context.settings().placement() == Settings.Placement.EDGES) {
      search.followEdges();
    } else {
      search.scatter();
    }
    return search.rounds;
  }

  /** Samples what {@link Lift} has sent, and lets the entities that come of it look around once. */
  static List<Tally> regroup(Pipeline workers, Context context) {
    Rounds search = new Rounds(workers, context);
    search.rounds.add(new Tally());
    search.regrouping = true;
    search.run(new Regroup(context));
    search.followEdges();
    return search.rounds;
  }

  /**
   * One round, which carries nothing over, on the {@link Pair}s that two stages find. The first may
   * sample entities too.
   */
  static List<Tally> once(Pipeline workers, Context context, Stage first, Stage second) {
    Rounds search = new Rounds(workers, context);
    search.rounds.add(new Tally());
    search.run(first);
    search.run(new Probe(context, true).then(second));
    search.beginRound();
    search.run(new Offer(search.context));
    if (search.run(new Score(search.context)).get(Counts.EDGES) > 0) {
      search.run(new Place(search.context));
      search.run(new Own(search.context));
      search.end();
    }
    return search.rounds;
  }

  private void followEdges() {
    while (true) {
      if (!isWorthwhile()) {
        end();
        return;
      }
      Tally probed = run(new Probe(context, true));
      boolean paired = probed.get(Counts.PAIRS) > 0 || context.looking();
      if (!paired || context.round() == context.settings().rounds()) {
        if (paired || current().get(Counts.PAGES_MOVED) > 0) {
          run(new Finish(context, paired));
        }
        return;
      }
      beginRound();
      run(new Offer(context));
      if (run(new Score(context)).get(Counts.EDGES) == 0 && !context.looking()) {
        return;
      }
      run(new Place(context));
      run(new Own(context));
      context = context.with(Context.Mode.LISTING);
    }
  }

  /** Applies the last outcomes. The pairs that they would lead to are dropped, not carried over. */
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

  private boolean isWorthwhile() {
    if (regrouping) {
      return context.round() == 0 || current().get(Counts.LARGE_WAITING) > 0;
    }
    long gained = rounds.stream().mapToLong(round -> Math.abs(round.get(Counts.GAIN))).sum();
    // Two halves of a giant gain no more by merging than two mentions do, and matter far more.
    return context.round() < ALWAYS_WORTHWHILE
        || current().get(Counts.LARGE_WAITING) > 0
        || current().get(Counts.GAIN) > WORTHWHILE_SHARE * gained;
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
