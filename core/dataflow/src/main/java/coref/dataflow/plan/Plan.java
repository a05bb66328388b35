package coref.dataflow.plan;

import coref.dataflow.Channel;
import coref.dataflow.Counters;
import coref.dataflow.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The stages of a pass and their order, as a value that can be run and printed.
 *
 * <p>A plan does not say where one task ends and the next begins. The {@link Pipeline} decides that
 * from the stages' channels, and from where the plan {@linkplain #await awaits} results. A
 * condition sees only the results that were awaited.
 *
 * <p>Its functions must depend on nothing but the state and those results, so that a distributor
 * which runs the plan again asks for the same stages.
 *
 * @param <S> what the distributor knows while the plan runs
 */
public final class Plan<S> {
  private interface Action<S> {
    /** Returns false if a {@link #stopIf} has ended the enclosing named plan. */
    boolean run(S state, Pipeline pipeline);
  }

  private final List<String> lines;
  private final Action<S> action;

  private Plan(List<String> lines, Action<S> action) {
    this.lines = List.copyOf(lines);
    this.action = action;
  }

  /** The steps in order, under a name. */
  @SafeVarargs
  public static <S> Plan<S> named(String name, Plan<S>... steps) {
    Plan<S> body = sequence(steps);
    return simple(body.under(name), body::run);
  }

  /** The steps in order. */
  @SafeVarargs
  public static <S> Plan<S> sequence(Plan<S>... steps) {
    List<Plan<S>> all = new ArrayList<>();
    for (Plan<S> step : steps) {
      all.add(step);
    }
    return new Plan<>(
        all.stream().flatMap(step -> step.lines.stream()).toList(),
        (state, pipeline) -> {
          for (Plan<S> step : all) {
            if (!step.action.run(state, pipeline)) {
              return false;
            }
          }
          return true;
        });
  }

  /** The steps over and over, until a {@link #stopIf} among them applies. */
  @SafeVarargs
  public static <S> Plan<S> repeat(String name, Plan<S>... steps) {
    Plan<S> body = sequence(steps);
    return simple(
        body.under("repeat " + name),
        (state, pipeline) -> {
          while (body.action.run(state, pipeline)) {}
        });
  }

  @SafeVarargs
  public static <S> Plan<S> when(String condition, Predicate<S> holds, Plan<S>... steps) {
    Plan<S> body = sequence(steps);
    return new Plan<>(
        body.under("if " + condition),
        (state, pipeline) -> !holds.test(state) || body.action.run(state, pipeline));
  }

  /** Ends the innermost {@link #named} plan or {@link #repeat}, after these last steps. */
  @SafeVarargs
  public static <S> Plan<S> stopIf(String condition, Predicate<S> holds, Plan<S>... last) {
    Plan<S> stop = new Plan<>(List.of("stop"), (state, pipeline) -> false);
    return when(condition, holds, sequence(last), stop);
  }

  /** Runs a stage on every shard. It is printed by the name of the type. */
  public static <S> Plan<S> stage(Class<? extends Stage> type, Function<S, Stage> stage) {
    return simple(
        List.of(type.getSimpleName()), (state, pipeline) -> pipeline.add(stage.apply(state)));
  }

  /** Lets the next task leave its mail on these channels unread. */
  public static <S> Plan<S> discard(Channel<?>... channels) {
    return simple(
        List.of("discard " + List.of(channels)), (state, pipeline) -> pipeline.discard(channels));
  }

  /** A barrier. The state takes the results of the stages since the last one. */
  public static <S> Plan<S> await(BiConsumer<S, Counters> take) {
    return simple(List.of("await"), (state, pipeline) -> take.accept(state, pipeline.await()));
  }

  /** The distributor's own work. It may run stages that are too rare to spell out in the plan. */
  public static <S> Plan<S> step(String description, Consumer<S> work) {
    return simple(List.of(description), (state, pipeline) -> work.accept(state));
  }

  /** A {@link #step} that only keeps the books, and is not printed. */
  public static <S> Plan<S> note(Consumer<S> work) {
    return simple(List.of(), (state, pipeline) -> work.accept(state));
  }

  /** This plan as a step of one with another state, which takes its outcome. */
  public <O> Plan<O> within(Function<O, S> enter, BiConsumer<O, S> leave) {
    return simple(
        lines,
        (outer, pipeline) -> {
          S inner = enter.apply(outer);
          run(inner, pipeline);
          leave.accept(outer, inner);
        });
  }

  /** The same plan, printed as one line, for a place where it recurs. */
  public Plan<S> abridged(String description) {
    return new Plan<>(List.of(description), action);
  }

  /** The last stages may be left in the pipeline, to share a task with the caller's next. */
  public void run(S state, Pipeline pipeline) {
    boolean unusedWentOn = action.run(state, pipeline);
  }

  /** One step on each line, indented by its depth. */
  @Override
  public String toString() {
    return String.join("\n", lines);
  }

  private static <S> Plan<S> simple(List<String> lines, BiConsumer<S, Pipeline> work) {
    return new Plan<>(
        lines,
        (state, pipeline) -> {
          work.accept(state, pipeline);
          return true;
        });
  }

  private List<String> under(String heading) {
    if (lines.isEmpty()) {
      return lines;
    }
    if (lines.size() == 1 && !lines.get(0).contains(":")) {
      return List.of(heading + ": " + lines.get(0));
    }
    List<String> all = new ArrayList<>(List.of(heading + ":"));
    lines.forEach(line -> all.add("  " + line));
    return all;
  }
}
