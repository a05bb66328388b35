package coref.store.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import coref.store.snapshot.DistributorProgress;
import coref.store.snapshot.OperatorRequests;
import coref.store.snapshot.TicketCounter;
import coref.store.DurableFiles;
import coref.store.snapshot.DataLoss;
import coref.store.snapshot.EpochAges;
import coref.store.snapshot.EpochAttempts;
import coref.store.snapshot.EpochLeases;
import coref.store.snapshot.EpochPointer;
import coref.store.snapshot.IdleSearchProgress;
import coref.store.snapshot.Manifest;
import coref.store.snapshot.PurgeTracker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

}
