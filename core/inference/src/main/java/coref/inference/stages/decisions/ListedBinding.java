package coref.inference.stages.decisions;

import coref.dataflow.Channel;

/** Gives a mention that a decision on entities lists by its id one end of that decision. */
public record ListedBinding(String id, long end) {
  public static final Channel<ListedBinding> CHANNEL =
      Channel.of(
          "listed_bindings",
          (it, out) -> out.string(it.id).fixed64(it.end),
          in -> new ListedBinding(in.string(), in.fixed64()));
}
