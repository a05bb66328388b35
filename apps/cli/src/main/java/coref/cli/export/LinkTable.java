package coref.cli.export;

import com.fasterxml.jackson.databind.ObjectMapper;
import coref.batch.tables.LinkOutput;
import coref.cli.client.SearchResultPrinter;
import coref.common.BadInputException;
import coref.dataflow.codec.Hashes;
import coref.model.mentions.Mention;
import coref.model.mentions.Relation;
import coref.model.mentions.RelationJson;
import coref.store.export.SpillFiles;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Works out all links of a snapshot from its mentions. They are grouped on the disk by filing, by
 * the id that a relation names, and then by pair of entities, so that little is held at once.
 */
final class LinkTable {
  /** The kind of a row for two entities that filings name together. */
  static final String NAMED_WITH = "named_with";

  /** Unless the user allows more. A filing with so many entities makes half a million rows. */
  static final int MAX_PARTIES = 1000;

  /** The pairs of one filing are held at once. */
  static final int MOST_PARTIES = 3000;

  private static final int LISTED_FILINGS = 10;
  private static final int PAIRS_PER_FILE = 250_000;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** {@code onlySource} is empty unless version 0.2.0 may have mixed the filings of two sources. */
  private record Party(String entity, String onlySource) {
    boolean isLinkedTo(Party other) {
      return onlySource.isEmpty()
          || other.onlySource.isEmpty()
          || onlySource.equals(other.onlySource);
    }
  }

  private record Pair(String from, String to) {
    static final Comparator<Pair> ORDER = Comparator.comparing(Pair::from).thenComparing(Pair::to);
  }

  /** The filings of one pair: how many they are, and the first by their ids. */
  private static final class Filings {
    final TreeSet<String> first = new TreeSet<>();
    long count;

    void add(String doc) {
      count++;
      first.add(doc);
      if (first.size() > LISTED_FILINGS) {
        first.pollLast();
      }
    }
  }

  private final ChangeDownload snapshot;
  private final Integer maxParties;
  private final int files;
  private long leftOut;

  /** Filings with over {@code maxParties} entities are left out. If it is null, none may be. */
  LinkTable(ChangeDownload sinceEmpty, Integer maxParties) {
    this.snapshot = sinceEmpty;
    this.maxParties = maxParties;
    this.files = sinceEmpty.to().streamsPerSlice(1);
  }

  /** Returns how many filings it has left out. */
  long write(LinkOutput table) throws IOException {
    download();
    writePairs(table);
    for (int number = 0; number < files; number++) {
      writeRelations(number, table);
    }
    return leftOut;
  }

  private Path file(String kind, int number) {
    return snapshot.scratch().resolve(kind + "-" + number);
  }

  private SpillFiles spill(String kind, int count) {
    return new SpillFiles(count, number -> file(kind, number));
  }

  private void download() throws IOException {
    LongSet quarantined = idsIn("quarantine", line -> true);
    LongSet ambiguous = idsIn("loaded", line -> line.contains("\"ambiguous_filing\""));
    SpillFiles entities = spill("entities", files);
    SpillFiles parties = spill("parties", files);
    SpillFiles relations = spill("relations", files);
    snapshot.forEachOfMentions(
        0,
        1,
        change -> {
          Mention mention = change.mention();
          long hash = Hashes.of(mention.id());
          if (quarantined.contains(hash)) {
            return;
          }
          entities.add(hash, out -> out.string(mention.id()).string(change.entity()));
          String doc = mention.hasFiling() ? mention.doc() : "";
          if (!doc.isEmpty()) {
            String source =
                ambiguous.contains(hash) && mention.isInSharedFiling() ? mention.feed() : "";
            parties.add(
                Hashes.of(doc), out -> out.string(doc).string(change.entity()).string(source));
          }
          for (Relation relation : distinctRelationsOf(mention)) {
            String json = RelationJson.format(List.of(relation));
            relations.add(
                Hashes.of(relation.other()),
                out -> out.string(change.entity()).string(doc).string(json));
          }
        });
    List.of(entities, parties, relations).forEach(SpillFiles::finish);
  }

  /** The hashes of the ids on the wanted lines of one of the snapshot's streams. */
  private LongSet idsIn(String stream, Predicate<String> wanted) throws IOException {
    LongSet ids = new LongOpenHashSet();
    for (int part = 0; part < files; part++) {
      snapshot.forEachLine(
          "/v1/snapshots/%d/%s?part=%d&parts=%d"
              .formatted(snapshot.to().epoch(), stream, part, files),
          line -> {
            if (wanted.test(line)) {
              ids.add(Hashes.of(JSON.readTree(line).path("id").asText()));
            }
          });
    }
    return ids;
  }

  private void writePairs(LinkOutput table) throws IOException {
    long[] count = {0};
    forEachFiling((doc, parties) -> count[0] += (long) parties.size() * (parties.size() - 1) / 2);
    int pairFiles = Math.toIntExact(1 + count[0] / PAIRS_PER_FILE);
    SpillFiles pairs = spill("pairs", pairFiles);
    forEachFiling(
        (doc, parties) -> {
          for (Pair pair : pairsOf(parties)) {
            pairs.add(
                Hashes.of(Hashes.of(pair.from), Hashes.of(pair.to)),
                out -> out.string(pair.from).string(pair.to).string(doc));
          }
        });
    pairs.finish();
    for (int number = 0; number < pairFiles; number++) {
      Map<Pair, Filings> links = new TreeMap<>(Pair.ORDER);
      SpillFiles.read(
          file("pairs", number),
          in ->
              links
                  .computeIfAbsent(new Pair(in.string(), in.string()), absent -> new Filings())
                  .add(in.string()));
      Files.delete(file("pairs", number));
      links.forEach(
          (pair, it) ->
              table.add(
                  new LinkOutput.Row(
                      pair.from,
                      pair.to,
                      NAMED_WITH,
                      it.count,
                      List.copyOf(it.first),
                      Relation.Terms.NONE)));
    }
  }

  private static Set<Pair> pairsOf(Set<Party> parties) {
    Set<Pair> pairs = new HashSet<>();
    for (Party one : parties) {
      for (Party other : parties) {
        if (one.entity.compareTo(other.entity) < 0 && one.isLinkedTo(other)) {
          pairs.add(new Pair(one.entity, other.entity));
        }
      }
    }
    return pairs;
  }

  private void forEachFiling(BiConsumer<String, Set<Party>> action) throws IOException {
    int most = maxParties == null ? MAX_PARTIES : maxParties;
    leftOut = 0;
    for (int number = 0; number < files; number++) {
      Map<String, Set<Party>> filings = new HashMap<>();
      SpillFiles.read(
          file("parties", number),
          in -> {
            Set<Party> parties = filings.computeIfAbsent(in.string(), absent -> new HashSet<>(4));
            Party party = new Party(in.string(), in.string());
            if (parties.size() <= most) {
              parties.add(party);
            }
          });
      for (Map.Entry<String, Set<Party>> filing : filings.entrySet()) {
        if (filing.getValue().size() <= most) {
          action.accept(filing.getKey(), filing.getValue());
        } else if (maxParties == null) {
          throw new BadInputException(
              "The filing \"%.80s\" names over %d entities, and each pair of them would be a row. Pass --max-parties N to leave out the filings with more than N. Nothing was written."
                  .formatted(SearchResultPrinter.escapeControls(filing.getKey()), most));
        } else {
          leftOut++;
        }
      }
    }
  }

  /** Those that differ only by their ids are one, as in every answer. */
  private static List<Relation> distinctRelationsOf(Mention mention) {
    return RelationJson.of(mention).stream()
        .map(it -> it.withIds(it.other(), null))
        .distinct()
        .toList();
  }

  private void writeRelations(int number, LinkOutput table) throws IOException {
    Map<String, String> entityOf = new HashMap<>();
    SpillFiles.read(file("entities", number), in -> entityOf.put(in.string(), in.string()));
    SpillFiles.read(
        file("relations", number),
        in -> {
          String own = in.string();
          String doc = in.string();
          Relation relation = RelationJson.parse(in.string()).get(0);
          String other = entityOf.get(relation.other());
          if (other != null && !other.equals(own)) {
            table.add(
                new LinkOutput.Row(
                    relation.outgoing() ? own : other,
                    relation.outgoing() ? other : own,
                    relation.kind(),
                    1,
                    doc.isEmpty() ? List.of() : List.of(doc),
                    relation.terms()));
          }
        });
  }
}
