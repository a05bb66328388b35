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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tells a client which other parts have listed the files that it has. Only those send their shares
 * of them. See journal/notes-of-senders.md.
 */
final class PartListings {
  private static final String KIND = "parts";

  /** Begins the key of a share that another part sends. The value is that part. */
  private static final String CLAIM = "c";

  private static final int SAMPLED_FILES = 5;
  private static final int SAMPLED_BYTES = 64 << 10;

  /** How long a client waits for a further one to begin. */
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

  /** The parts whose shares of these files another client has undertaken to send. */
  private final Set<Integer> claimed = new HashSet<>();

  private final long begun = System.nanoTime();

  /** Tells the other parts that this one has listed these files. */
  PartListings(CorefClient client, InputPart part, List<InputFile> files)
      throws IOException, InterruptedException {
    this.client = client;
    this.part = part;
    this.own = Sample.of(files);
    read(client.note(KIND, keyOf(part.index), "listed", /* replaces= */ false));
  }

  private String keyOf(int index) {
    return part.count + "." + index + "." + String.join(".", own.hashes);
  }

  private void read(Map<String, String> notes) {
    listed.clear();
    notes.forEach(
        (key, value) -> {
          if (key.matches(CLAIM + "?" + part.count + "\\.\\d{1,9}\\..+")) {
            List<String> words = List.of(key.split("\\.", -1));
            int index = Integer.parseInt(words.get(1));
            if (!key.startsWith(CLAIM)) {
              listed.put(index, new Sample(words.subList(2, words.size())));
            } else if (key.equals(CLAIM + keyOf(index))
                && !value.equals(Integer.toString(part.index))) {
              claimed.add(index);
            }
          }
        });
  }

  /**
   * Undertakes to send the share of one of these parts that has not listed the files, even after a
   * wait. Empty if each has, or if other clients send the rest.
   */
  Optional<Integer> claimOneOf(Set<Integer> others) throws IOException, InterruptedException {
    while (true) {
      read(client.notes(KIND));
      requireNoOtherFolder();
      Optional<Integer> open =
          absent().boxed().filter(it -> others.contains(it) && !claimed.contains(it)).findFirst();
      if (open.isEmpty()) {
        return open;
      }
      if (System.nanoTime() - begun < START_TIMEOUT.toNanos()) {
        pause();
        continue;
      }
      String claim = CLAIM + keyOf(open.get());
      read(client.note(KIND, claim, Integer.toString(part.index), /* replaces= */ false));
      if (!claimed.contains(open.get())) {
        return open;
      }
    }
  }

  private void pause() throws InterruptedException {
    Thread.sleep(500 + 5L * part.count);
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
      pause();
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
  private void requireNoOtherFolder() throws IOException {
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
