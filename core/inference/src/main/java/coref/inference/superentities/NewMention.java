package coref.inference.superentities;

import coref.dataflow.Channel;
import coref.dataflow.Exchange;
import coref.dataflow.MemoryBudget;
import coref.inference.subentities.MoveUnit;
import coref.model.Model;
import coref.model.Summary;

/** A new mention on its way to its first home. Its summary stays packed until it is sampled. */
public record NewMention(long handle, long nameKey, long secondaryKey, byte[] summary) {
  /** The keys were needed only to choose the shard, and are not sent. */
  public static final Channel<NewMention> CHANNEL =
      Channel.of(
          "new_mentions",
          (it, out) -> out.key(it.handle).bytes(it.summary),
          in -> new NewMention(in.key(), in.bytes()));

  public NewMention(long handle, byte[] summary) {
    this(handle, 0, 0, summary);
  }

  /** A placeholder gets a home to itself. */
  public static NewMention of(long handle, Summary summary) {
    byte[] packed = MoveUnit.pack(summary);
    return summary.isPlaceholder()
        ? new NewMention(handle, handle, 0, packed)
        : new NewMention(handle, summary.nameKey(), summary.secondaryKey(), packed);
  }

  /** Counts it against the budget until the task ends. */
  public NewMention chargedTo(MemoryBudget budget) {
    budget.reserve(summary.length);
    return this;
  }

  public void send(long home, Exchange exchange) {
    exchange.send(CHANNEL, home, this);
  }

  public MoveUnit toUnit(Model model) {
    return MoveUnit.newMention(handle, summary, model);
  }
}
