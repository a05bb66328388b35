package coref.server.gateway.endpoints;

import static coref.store.restore.ImportMark.BEGUN_AT;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import coref.store.AccessStore;
import coref.store.AccessStore.AuditRecord;
import coref.store.restore.ImportMark;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds, for one page of the audit trail, the entries that another try of their import has stored.
 * Tries can run at once at several gateways, so only a reader can tell. An imported entry says
 * where the trail ended before its first try, and the try that counts is soon after that.
 */
final class RepeatedImports {

  private static final int RECORDS_SEARCHED = 4096;

  /** For a request that does not say where the trail ended. */
  private static final int RECORDS_BACK = 256;

  private final AccessStore store;
  private final long pageStart;
  private final Set<String> seen = new HashSet<>();
  private final RangeSet<Long> searched = TreeRangeSet.create();

  RepeatedImports(AccessStore store, long pageStart) {
    this.store = store;
    this.pageStart = pageStart;
  }

  static void mark(ObjectNode imported, Optional<Long> end, AccessStore store) throws IOException {
    imported.put(
        BEGUN_AT, end.isPresent() ? end.get() : Math.max(0, store.auditEnd() - RECORDS_BACK));
  }

  /** Takes the page's entries in order, and removes what {@link #mark} has put in. */
  boolean isRepeat(JsonNode entry) throws IOException {
    if (!(entry.path("imported") instanceof ObjectNode mark) || !mark.has(BEGUN_AT)) {
      return false;
    }
    String key = ImportMark.keyOfRepeats(entry).orElseThrow();
    long begunAt = Math.max(0, mark.remove(BEGUN_AT).asLong());
    if (begunAt < pageStart) {
      search(Range.closedOpen(begunAt, Math.min(pageStart, begunAt + RECORDS_SEARCHED)));
    }
    return !seen.add(key);
  }

  private void search(Range<Long> wanted) throws IOException {
    for (Range<Long> gap : List.copyOf(searched.complement().subRangeSet(wanted).asRanges())) {
      for (long at = gap.lowerEndpoint(); at < gap.upperEndpoint(); ) {
        List<AuditRecord> records = store.readAudit(at);
        records.stream()
            .filter(stored -> gap.contains(stored.number()) && !stored.hasOrders())
            .flatMap(stored -> AuditEndpoints.linesIn(stored.bytes()))
            .flatMap(line -> AuditEndpoints.readable(line).stream())
            .flatMap(entry -> ImportMark.keyOfRepeats(entry).stream())
            .forEach(seen::add);
        at = records.isEmpty() ? Long.MAX_VALUE : records.get(records.size() - 1).number() + 1;
      }
    }
    searched.add(wanted);
  }
}
