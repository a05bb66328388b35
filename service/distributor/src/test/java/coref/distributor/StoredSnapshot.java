package coref.distributor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import coref.dataflow.Table;
import coref.inference.InvariantChecker;
import coref.inference.batch.SnapshotRows;
import coref.inference.schema.EntityIds;
import coref.inference.schema.IndexTables;
import coref.model.Model;
import coref.model.mentions.Mention;
import coref.query.SearchRequest;
import coref.query.SnapshotReader;
import coref.query.changelog.EpochSummary;
import coref.query.links.DocumentReader;
import coref.store.lsm.ShardView;
import coref.store.snapshot.Manifest;
import coref.store.worker.BlobModelStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Opens a snapshot's segments, to check its invariants or to digest its tables. */
final class StoredSnapshot implements AutoCloseable {
  private final List<ShardView> shards = new ArrayList<>();
  private final SnapshotRows rows;
  private final SnapshotReader reader;
  private final Model model;

  StoredSnapshot(LocalTestEnvironment local, Manifest manifest) throws IOException {
    for (int shard = 0; shard < manifest.sharding().shards(); shard++) {
      shards.add(local.environment.segments().open(manifest, shard));
    }
    rows = new SnapshotRows(manifest.sharding(), shards::get, manifest.resolution());
    reader = local.reader(manifest);
    model = BlobModelStore.load(local.storage.blobs(), manifest.resolution().model().address());
  }

  /** Checks the derived tables against the record. Returns each entity's mentions, by its id. */
  Map<String, List<Mention>> check() {
    Map<String, List<Mention>> entities = new TreeMap<>();
    InvariantChecker.check(rows, model)
        .forEach((entity, mentions) -> entities.put(EntityIds.format(entity), mentions));
    checkProfiles(entities);
    checkSearches(entities);
    checkDocuments(entities);
    return entities;
  }

  private void checkProfiles(Map<String, List<Mention>> entities) {
    rows.forEachRow(
        IndexTables.PROFILES,
        (row, entity) ->
            assertThat(entities.containsKey(EntityIds.format(entity)))
                .as("the entity of a profile lives")
                .isTrue());
    entities.forEach(
        (id, mentions) ->
            assertThat(reader.preview(id).join().orElseThrow().size())
                .as("the size of %s in its profile", id)
                .isEqualTo(mentions.size()));
  }

  private void checkSearches(Map<String, List<Mention>> entities) {
    Map<SearchRequest, Set<String>> holders = new HashMap<>();
    entities.forEach(
        (id, mentions) ->
            mentions.stream()
                .flatMap(mention -> searchesFor(mention).stream())
                .forEach(
                    search -> holders.computeIfAbsent(search, any -> new HashSet<>()).add(id)));
    holders.forEach(
        (search, expected) -> {
          List<String> found =
              reader.search(search).join().stream().map(hit -> hit.entity().id()).toList();
          assertThat(found)
              .as("%s", search)
              .doesNotHaveDuplicates()
              .allMatch(entities::containsKey);
          if (found.size() < search.limit()) {
            assertThat(found).as("%s", search).containsAll(expected);
          }
        });
  }

  private static List<SearchRequest> searchesFor(Mention mention) {
    List<SearchRequest> searches = new ArrayList<>();
    searches.add(
        new SearchRequest(mention.name(), mention.type(), Map.of(), SearchRequest.MAX_LIMIT));
    String identifier = mention.attrs().get("identifier");
    if (identifier != null && SearchRequest.canFindAlone(Map.of("identifier", identifier))) {
      searches.add(
          new SearchRequest(
              null, mention.type(), Map.of("identifier", identifier), SearchRequest.MAX_LIMIT));
    }
    return searches;
  }

  private void checkDocuments(Map<String, List<Mention>> entities) {
    Map<String, Long> sizes = new HashMap<>();
    entities.values().stream()
        .flatMap(List::stream)
        .filter(mention -> mention.doc() != null)
        .forEach(mention -> sizes.merge(mention.doc(), 1L, Long::sum));
    sizes.forEach(
        (doc, size) ->
            assertThat(new DocumentReader(reader).read(doc, 1, null).join().orElseThrow().size())
                .as("the size of the document %s", doc)
                .isEqualTo(size));
  }

  /** A hash of each table that has rows, by its id and name. It ignores how the rows are stored. */
  SortedMap<String, String> digests() {
    SortedMap<String, String> digests = new TreeMap<>();
    shards.stream()
        .flatMap(shard -> shard.layers().stream())
        .flatMap(layer -> layer.tables().stream())
        .distinct()
        .forEach(table -> digest(table, digests));
    return digests;
  }

  private void digest(Table table, Map<String, String> digests) {
    String name = "%03d %s".formatted(table.id(), table.name());
    Hasher hasher = Hashing.murmur3_128().newHasher();
    rows.forEachRow(
        table,
        (row, key) -> {
          byte[] timeless = table.equals(IndexTables.EPOCH_SUMMARIES) ? withoutTime(key, row) : row;
          hasher.putLong(key).putInt(timeless.length).putBytes(timeless);
          digests.put(name, "");
        });
    digests.computeIfPresent(name, (same, empty) -> hasher.hash().toString().substring(0, 12));
  }

  private static byte[] withoutTime(long epoch, byte[] summary) {
    return new EpochSummary(epoch, 0, 0, EpochSummary.fromRow(epoch, summary).totals()).toRow();
  }

  @Override
  public void close() {
    shards.forEach(ShardView::close);
  }
}
