package coref.cli.ingest;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import coref.client.CorefClient;
import coref.dataflow.codec.Hashes;
import coref.inference.batch.InputFile;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tells a client which other parts have listed the files that it has. Only those send their shares
 * of them. See journal/notes-of-senders.md.
 */
final class PartListings {
  private static final String KIND = "parts";
  private static final int SAMPLED_FILES = 5;
  private static final int SAMPLED_BYTES = 64 << 10;

  /** How long the clients of a base wait for a further one to begin. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

  /**
   * A MinHash sample of a folder's files. It is the same at any mount point, and a file that
   * arrives between two listings hardly changes it.
   */
  private record Sample(List<String> hashes) {
    static Sample of(List<InputFile> files) throws IOException {
      List<String> hashes = new ArrayList<>();
      Comparator<InputFile> byHash = Comparator.comparingLong(file -> Hashes.of(file.shortName()));
      for (InputFile file : files.stream().sorted(byHash).limit(SAMPLED_FILES).toList()) {
        try (InputStream in = file.open(0)) {
          long content = Hashes.of(Hashes.of(in.readNBytes(SAMPLED_BYTES)), file.size());
          hashes.add(Integer.toHexString((int) Hashes.of(Hashes.of(file.shortName()), content)));
        }
      }
      return new Sample(hashes);
    }

    boolean resembles(Sample other) {
      long shared = hashes.stream().filter(other.hashes::contains).count();
      return 2 * shared > Math.min(hashes.size(), other.hashes.size());
    }
  }

  private final CorefClient client;
  private final InputPart part;
  private final Sample own;

  /** What each part has listed in all its runs, the latest last. */
  private final ListMultimap<Integer, Sample> listed = ArrayListMultimap.create();

  /** Tells the other parts that this one has listed these files. */
  PartListings(CorefClient client, InputPart part, List<InputFile> files)
      throws IOException, InterruptedException {
    this.client = client;
    this.part = part;
    this.own = Sample.of(files);
    String key = part.count + "." + part.index + "." + String.join(".", own.hashes);
    read(client.note(KIND, key, "listed", /* replaces= */ false));
  }

  private void read(Map<String, String> notes) {
    listed.clear();
    for (String key : notes.keySet()) {
      if (key.matches(part.count + "\\.\\d{1,9}\\..+")) {
        List<String> words = List.of(key.split("\\.", -1));
        listed.put(Integer.valueOf(words.get(1)), new Sample(words.subList(2, words.size())));
      }
    }
  }

  /** Waits for the other parts to begin, and returns those that have not listed these files. */
  Set<Integer> awaitOthers() throws IOException, InterruptedException {
    long deadline = 0;
    for (int seen = 0; listed.keySet().size() < part.count; read(client.notes(KIND))) {
      if (listed.keySet().size() > seen) {
        seen = listed.keySet().size();
        deadline = System.nanoTime() + START_TIMEOUT.toNanos();
      } else if (System.nanoTime() - deadline > 0) {
        break;
      }
      Thread.sleep(500 + 5L * part.count);
    }
    return absent().boxed().collect(toSet());
  }

  private IntStream absent() {
    return IntStream.range(0, part.count)
        .filter(other -> other != part.index && !hasListed(other, own));
  }

  private boolean hasListed(int index, Sample sample) {
    return listed.get(index).stream().anyMatch(sample::resembles);
  }

  /** A part that is only behind is at files which this one has listed before. */
  void requireNoOtherFolder() throws IOException, InterruptedException {
    read(client.notes(KIND));
    for (int other : absent().filter(listed::containsKey).toArray()) {
      if (!hasListed(part.index, Iterables.getLast(listed.get(other)))) {
        throw new IOException(
            ("Only the share of part %d was sent, and part %d has named other files, so nobody has"
                    + " sent its share of these. Have all parts name the same folder. If this one"
                    + " is this client's own, send it again without --part and --parts.")
                .formatted(part.index, other));
      }
    }
  }
}
