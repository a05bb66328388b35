package coref.inference.superentities;

import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.MemoryBudget;
import coref.inference.schema.MessageChannels;
import coref.inference.subentities.MoveUnit;
import coref.model.Model;
import coref.model.Summary;
import coref.model.codec.ByteReader;

/** A new mention on its way to its first home. Its summary stays packed until it is sampled. */
public record NewMention(long handle, long nameKey, long furtherKey, byte[] summary) {
  public NewMention(long handle, byte[] summary) {
    this(handle, 0, 0, summary);
  }

  /** Counted against the budget until the task ends. A placeholder gets a home to itself. */
  public static NewMention held(long handle, Summary summary, MemoryBudget budget) {
    byte[] packed = MoveUnit.pack(summary);
    budget.reserve(packed.length);
    return summary.isBlank()
        ? new NewMention(handle, handle, 0, packed)
        : new NewMention(handle, summary.nameKey(), summary.furtherKey(), packed);
  }

  public void send(long home, Exchange mail) {
    mail.post(MessageChannels.ARRIVALS, home).key(handle).bytes(summary);
  }

  /** The keys have done their work, and do not travel. */
  public static NewMention read(ByteReader in) {
    return new NewMention(in.key(), in.bytes());
  }

  public MoveUnit toPart(Model model) {
    return MoveUnit.arrival(handle, summary, model);
  }
}
