package coref.inference.rounds;

import coref.inference.hierarchy.Part;
import coref.inference.stage.Mail;
import coref.model.ByteReader;
import coref.model.Model;
import coref.model.Summary;

/** A new mention on its way to its first home. Its summary stays packed until it is sampled. */
record Arrival(long handle, long nameKey, long furtherKey, byte[] summary) {
  static Arrival of(long handle, Summary summary) {

    return new Arrival(handle, summary.nameKey(), summary.furtherKey(), Part.pack(summary));
  }

  void send(long home, Mail mail) {
    mail.post(Channels.ARRIVALS, home).key(handle).bytes(summary);
  }

  /** The keys have done their work, and do not travel. */
  static Arrival read(ByteReader in) {
    return new Arrival(in.key(), 0, 0, in.bytes());
  }

  Part toPart(Model model) {
    return Part.arrival(handle, summary, model);
  }
}
