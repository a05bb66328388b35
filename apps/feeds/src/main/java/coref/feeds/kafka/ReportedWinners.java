package coref.feeds.kafka;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Fits the fingerprints of {@link OffsetMark#outrankedBy} into a mark. If they are too many, the
 * service keeps them in pages, and the mark has the pages' keys.
 */
record ReportedWinners(FedService service) {
  /** Of a mark, and of a page. A broker takes 4,096 characters by default. */
  private static final int MAX_ENTRIES = 200;

  /** Begins the key of a page. A fingerprint is hexadecimal. */
  private static final String PAGE = "p";

  /** Empty if even the keys would not fit. */
  Optional<Set<String>> pack(Set<String> fingerprints) {
    if (fingerprints.size() <= MAX_ENTRIES) {
      return Optional.of(fingerprints);
    }
    if (fingerprints.size() > MAX_ENTRIES * MAX_ENTRIES) {
      return Optional.empty();
    }
    List<String> sorted = fingerprints.stream().sorted().toList();
    Set<String> keys = new HashSet<>();
    for (int from = 0; from < sorted.size(); from += MAX_ENTRIES) {
      List<String> page = sorted.subList(from, Math.min(sorted.size(), from + MAX_ENTRIES));
      keys.add(PAGE + service.keepWinners(String.join(".", page)));
    }
    return Optional.of(keys);
  }

  /** Empty if the service has dropped a page. */
  Optional<Set<String>> unpack(Set<String> entries) {
    Set<String> fingerprints = new HashSet<>();
    for (String entry : entries) {
      Optional<String> page =
          entry.startsWith(PAGE)
              ? service.winners(entry.substring(PAGE.length()))
              : Optional.of(entry);
      if (page.isEmpty()) {
        return Optional.empty();
      }
      fingerprints.addAll(List.of(page.get().split("\\.", -1)));
    }
    return Optional.of(fingerprints);
  }
}
