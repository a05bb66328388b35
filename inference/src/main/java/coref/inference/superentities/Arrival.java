package coref.inference.superentities;

import coref.inference.dataflow.Mail;
import coref.inference.dataflow.MemoryBudget;
import coref.inference.schema.Channels;
import coref.inference.subentities.Part;
import coref.model.Model;
import coref.model.Summary;
import coref.model.codec.ByteReader;

/** A new mention on its way to its first home. Its summary stays packed until it is sampled. */
public record Arrival(long handle, long nameKey, long furtherKey, byte[] summary) {
  public Arrival(long handle, byte[] summary) {
    this(handle, 0, 0, summary);
  }

  /** Counted against the budget until the task ends. A placeholder gets a home to itself. */
  public static Arrival held(long handle, Summary summary, MemoryBudget budget) {
    byte[] packed = Part.pack(summary);
    budget.reserve(packed.length);
    return summary.isBlank()
        ? new Arrival(handle, handle, 0, packed)
        : new Arrival(handle, summary.nameKey(), summary.furtherKey(), packed);
  }

  public void send(long home, Mail mail) {
    mail.post(Channels.ARRIVALS, home).key(handle).bytes(summary);
  }

  /** The keys have done their work, and do not travel. */
  public static Arrival read(ByteReader in) {
    return new Arrival(in.key(), in.bytes());
  }

  public Part toPart(Model model) {
    return Part.arrival(handle, summary, model);
  }
}
