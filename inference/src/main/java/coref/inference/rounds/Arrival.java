package coref.inference.rounds;

import coref.inference.hierarchy.Part;
import coref.inference.stage.Mail;
import coref.inference.stage.MemoryBudget;
import coref.model.ByteReader;
import coref.model.ByteWriter;
import coref.model.Model;
import coref.model.Summary;

/**
 * A new mention on its way to its first home. Its summary stays packed until it is sampled.
 *
 * @param nearMisses keys that it shares with old entities that it nearly joined; null if it has not
 *     been compared with any
 */
record Arrival(long handle, long nameKey, long furtherKey, byte[] summary, long[] nearMisses) {
  Arrival(long handle, byte[] summary, long[] nearMisses) {
    this(handle, 0, 0, summary, nearMisses);
  }

  /** Counted against the budget until the task ends. A placeholder gets a home to itself. */
  static Arrival held(long handle, Summary summary, MemoryBudget budget) {
    byte[] packed = Part.pack(summary);
    budget.reserve(packed.length);
    return summary.isBlank()
        ? new Arrival(handle, handle, 0, packed, null)
        : new Arrival(handle, summary.nameKey(), summary.furtherKey(), packed, null);
  }

  void send(long home, Mail mail) {
    ByteWriter out = mail.post(Channels.ARRIVALS, home).key(handle).bytes(summary);
    out.varint(nearMisses == null ? 0 : 1);
    if (nearMisses != null) {
      out.keys(nearMisses);
    }
  }

  /** The keys have done their work, and do not travel. */
  static Arrival read(ByteReader in) {
    return new Arrival(in.key(), in.bytes(), in.varint() == 0 ? null : in.keys());
  }

  Part toPart(Model model) {
    return Part.arrival(handle, summary, model);
  }
}
