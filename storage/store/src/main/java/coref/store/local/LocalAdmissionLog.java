package coref.store.local;

import coref.store.Storage;
import coref.store.log.AdmissionLog;
import coref.store.log.Cut;
import coref.store.log.LogEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For the only gateway of a service, which remembers what it has admitted. So nothing is kept, and
 * the one batch to read has the decisions that an earlier process has left in the ingest log.
 */
public final class LocalAdmissionLog implements AdmissionLog {
  private static final Logger LOG = LoggerFactory.getLogger(LocalAdmissionLog.class);

  private final Storage storage;
  private final Cut inherited;

  public LocalAdmissionLog(Storage storage) throws IOException {
    this.storage = storage;
    this.inherited = storage.log().cut(Cut.EMPTY);
  }

  @Override
  public Tail read(long from) throws IOException {
    if (from > 0) {
      return new Tail(Map.of(), from);
    }
    Cut published = storage.pointer().latest().cut();
    List<Entry> left = new ArrayList<>();
    for (long stream : inherited.streams().keySet()) {
      long end = inherited.of(stream).entries();
      long first = Math.min(end, published.of(stream).entries());
      try {
        storage.log().read(stream, first, end, it -> addTo(left, it));
      } catch (IOException e) {
        LOG.debug("Stream {} is published and trimmed, or damaged: {}", stream, e.toString());
      }
    }
    return new Tail(Map.of(0L, left), 1);
  }

  private static void addTo(List<Entry> entries, LogEntry logged) {
    if (!logged.hasMentions()) {
      logged.forEach(mention -> {}, event -> entries.add(Entry.of(event)));
    }
  }

  @Override
  public boolean append(long end, List<Entry> batch, long trimBefore) {
    return true;
  }
}
