package coref.store.local;

import coref.store.snapshot.TicketCounter;
import java.io.IOException;
import java.nio.file.Path;

/** The last ticket, in a file that is synced before the ticket is given out. */
final class LocalTicketCounter implements TicketCounter {
  private final Path file;
  private long tickets;

  LocalTicketCounter(Path file) throws IOException {
    this.file = file;
    tickets = MirroredFile.readCounter(file);
  }

  @Override
  public synchronized long nextTicket() throws IOException {
    MirroredFile.writeCounter(file, tickets + 1);
    return ++tickets;
  }

  @Override
  public synchronized long lastTicket() {
    return tickets;
  }

  @Override
  public long lastTicketIfLocal() {
    return lastTicket();
  }
}
