package coref.inference.stages.decisions;

import coref.dataflow.Channel;
import coref.dataflow.Counters;
import coref.dataflow.Exchange;
import coref.dataflow.Shard;
import coref.model.factors.Bindings;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * Tells a decision on entities that one of its mentions was erased. It goes on without its notes.
 */
public final class ErasedBindings {
  /** The decision's number. */
  public static final Channel<Long> REPORTS = Channel.ofLong("erased_bindings");

  private ErasedBindings() {}

  public static void report(long end, Exchange exchange) {
    exchange.send(REPORTS, DecisionStore.FIRST_KEY, Bindings.decisionOf(end));
  }

  /** In the next stage, at the decision store. */
  public static void apply(Shard shard, Exchange exchange, Counters counters) {
    LongSet numbers = new LongLinkedOpenHashSet();
    exchange.forEach(REPORTS, (storeKey, number) -> numbers.add(number.longValue()));
    DecisionStoreWriter writer = new DecisionStoreWriter(shard, counters);
    BindingQueue queue = new BindingQueue(shard);
    for (long number : numbers) {
      writer
          .store()
          .withEnd(number)
          .ifPresent(
              found ->
                  writer.replace(
                      found.getKey(), found.getValue(), found.getValue().afterErasure()));
      queue.add(number);
    }
  }
}
