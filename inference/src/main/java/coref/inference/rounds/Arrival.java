package coref.inference.rounds;

import coref.inference.hierarchy.Part;
import coref.inference.stage.Mail;
import coref.model.Model;
import coref.model.Summary;

/** A new mention on its way to its first home. Its summary stays packed until it is sampled. */
record Arrival(long handle, long nameKey, long furtherKey, byte[] summary) {
  static Arrival of(long handle, Summary summary) {

    return new Arrival(handle, summary.nameKey(), summary.furtherKey(), Part.pack(summary));
  }

  void send(long home, Mail mail) {
    mail.send(Channels.ARRIVALS, home).fixed64(home).fixed64(handle).bytes(summary);
  }

  /** By home. The keys have done their work, and do not travel. */
  static Groups<Arrival> receive(Mail mail) {
    Groups<Arrival> arrivals = new Groups<>();
    mail.receive(
        Channels.ARRIVALS,
        in -> arrivals.add(in.fixed64(), new Arrival(in.fixed64(), 0, 0, in.bytes())));
    return arrivals;
  }

  Part toPart(Model model) {
    return Part.arrival(handle, summary, model);
  }
}
