package coref.query.screening;

import static java.util.concurrent.CompletableFuture.completedFuture;

import coref.inference.schema.EntityIds;
import coref.model.mentions.Mention;
import coref.query.CompletableFutures;
import coref.query.ListReader;
import coref.query.ListReader.Listed;
import coref.query.MatchProbability;
import coref.query.MentionScorer;
import coref.query.MentionScorer.EntityScore;
import coref.query.SearchRequest;
import coref.query.SimilarNames;
import coref.query.SnapshotReader;
import coref.query.index.AttributeTerms;
import coref.query.index.ValueIndex;
import coref.query.names.SearchName;
import coref.query.postings.PostingTables;
import coref.query.postings.TermFilter;
import coref.query.screening.LearnedIdentifiers.Holders;
import coref.query.screening.RowEvidence.Value;
import coref.query.screening.Shortlist.Gap;
import coref.query.shard.EntityPreviewQuery;
import coref.query.shard.ShardClient;
import coref.query.shard.SimilarNamesQuery.NameMatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BinaryOperator;

/**
 * Finds and scores the entities of one type that one row may be about: those with a like name,
 * those with one of its identifying values, and those that the rounds would pair it with. Wherever
 * it stops short of a notable one, it notes a {@link Gap}.
 *
 * <p>One step runs at a time, and each future orders its step before the next.
 */
final class CandidateFinder {
  private static final int MAX_NAMES = 65;
  private static final int MAX_VALUES = 64;

  /** So many holders of a contact are scored, and so many namesakes that share a value. */
  private static final int HOLDERS = 5;

  /** The namesakes that share a value are sought under so many of the nearest names. */
  private static final int NARROWED_NAMES = 64;

  /** So many entities of any source are scored, since they lower the others' confidence. */
  private static final int RIVALS = 10;

  private static final BinaryOperator<EntityScore> BETTER =
      BinaryOperator.maxBy(Comparator.comparingLong(EntityScore::gain));

  /**
   * What is known of a party, and where it is sought.
   *
   * @param names its own first
   * @param readings the mentions as which it is scored. The one that fits an entity best counts
   * @param sources unless it is empty, a candidate has a mention of one of these
   */
  record Row(
      Mention.Type type,
      List<String> names,
      Map<String, List<String>> attrs,
      List<Mention> readings,
      Set<String> sources) {}

  /**
   * How far to look.
   *
   * @param named how many entities are scored for the row's own name
   * @param aliased the same for each of its other names
   * @param strong the same for an identifier or the very name
   * @param leastScore of a name that no search finds
   */
  record Depth(int named, int aliased, int strong, int leastScore) {}

  /** An entity that was scored. One of another source is only a rival. */
  record Scored(EntityScore fit, RowEvidence evidence) {}

  private final SnapshotReader reader;
  private final ShardClient shards;
  private final MentionScorer scorer;
  private final Executor executor;
  private final Row row;
  private final Depth depth;
  private final TermFilter inSources;
  private final LearnedIdentifiers learned;
  private final List<SoughtName> names = new ArrayList<>();
  private final Map<Long, RowEvidence> found = new LinkedHashMap<>();
  private final Set<Long> rivals = new HashSet<>();
  private final Map<Long, EntityScore> fits = new LinkedHashMap<>();
  private final List<MentionScorer.Row> readings = new ArrayList<>();
  private Gap gap;

  CandidateFinder(
      SnapshotReader reader, MentionScorer scorer, Executor executor, Row row, Depth depth) {
    this.reader = reader;
    this.shards = reader.shards();
    this.scorer = scorer;
    this.executor = executor;
    this.row = row;
    this.depth = depth;
    this.inSources = AttributeTerms.within(row.sources, TermFilter.NONE);
    this.learned = new LearnedIdentifiers(shards, scorer, row.type, inSources);
  }

  /** The candidates among these, with the probabilities that all of them leave each, unordered. */
  static List<RowCandidate> weigh(List<Scored> all, MentionScorer scorer) {
    MatchProbability probability =
        new MatchProbability(all.stream().map(Scored::fit).toList(), scorer.model().tuning());
    return all.stream()
        .filter(it -> it.evidence.inSources)
        .map(it -> new RowCandidate(it.fit, probability.of(it.fit), it.evidence))
        .toList();
  }

  /** Null if there is none. Ask once {@link #find} is done. */
  Gap gap() {
    return gap;
  }

  private void note(Gap another, boolean isThere) {
    gap = Gap.worse(gap, isThere ? another : null);
  }

  CompletableFuture<List<Scored>> find() {
    note(Gap.LONG_ROW, row.names.size() > MAX_NAMES);
    CompletableFuture<Void> done = findHolders();
    // One after another, to take little memory.
    for (String text : row.names.subList(0, Math.min(row.names.size(), MAX_NAMES))) {
      SoughtName name = new SoughtName(text, row.type, scorer.model());
      int most = names.isEmpty() ? depth.named : depth.aliased;
      names.add(name);
      done = done.thenCompose(before -> findBearers(name, most));
    }
    for (Mention reading : row.readings) {
      done = done.thenCompose(before -> scorer.read(reading)).thenCompose(this::score);
    }
    return done.thenComposeAsync(before -> describe(), executor).thenApply(before -> scored());
  }

  private RowEvidence evidenceOf(long entity) {
    return found.computeIfAbsent(entity, key -> new RowEvidence());
  }

  private CompletableFuture<Void> findHolders() {
    List<Value> values = RowValues.identifying(row.attrs, learned.keys(), MAX_VALUES + 1);
    note(Gap.LONG_ROW, values.size() > MAX_VALUES);
    return CompletableFutures.all(values.stream().limit(MAX_VALUES).map(this::holdersOf).toList())
        .thenAccept(
            holders -> {
              for (int i = 0; i < holders.size(); i++) {
                Value value = values.get(i);
                List<Long> entities = holders.get(i).entities();
                entities.forEach(entity -> evidenceOf(entity).values.add(value));
                note(Gap.LIMIT, holders.get(i).isCut() || entities.size() > mostHoldersOf(value));
              }
            });
  }

  private int mostHoldersOf(Value value) {
    return value.isIdentifier() ? depth.strong : depth.aliased;
  }

  private CompletableFuture<Holders> holdersOf(Value value) {
    return indexedHoldersOf(value)
        .thenCombine(learned.holdersOf(value), (indexed, others) -> others.after(indexed));
  }

  /** With one more than the most, if there is one. */
  private CompletableFuture<List<Long>> indexedHoldersOf(Value value) {
    int most = mostHoldersOf(value) + 1;
    if (value.terms().length == 0) {
      if (!SearchRequest.canFindAlone(Map.of(value.key(), value.text()))) {
        return completedFuture(List.of());
      }
      return reader
          .search(search(null, Map.of(value.key(), value.text()), most))
          .thenApply(hits -> hits.stream().map(it -> EntityIds.parse(it.entity().id())).toList());
    }
    List<NameMatch> lists =
        Arrays.stream(value.terms())
            .boxed()
            .flatMap(term -> ValueIndex.listsOf(term, Set.of(row.type), shards.sharding()).stream())
            .map(list -> new NameMatch(list, SearchName.EXACT))
            .toList();
    return new ListReader(shards, PostingTables.VALUES, lists, inSources)
        .first(most)
        .thenApply(holders -> holders.stream().map(Listed::entity).toList());
  }

  private SearchRequest search(String name, Map<String, String> attrs, int limit) {
    return new SearchRequest(
        name, row.type, attrs, limit, false, scorer.model().dateLayouts(), row.sources);
  }

  /** Similar names are of no use if more entities have the very name than can be scored. */
  private CompletableFuture<Void> findBearers(SoughtName name, int most) {
    int mostExact = Math.max(most, depth.strong);
    return new ListReader(shards, PostingTables.NAMES, name.lists(), inSources)
        .first(mostExact + 1)
        .thenCompose(
            exact ->
                exact.size() > mostExact
                    ? take(name, name.lists(), exact.subList(0, most), true)
                    : findSimilar(name, Math.max(most, exact.size())));
  }

  private CompletableFuture<Void> findSimilar(SoughtName name, int most) {
    return SimilarNames.ask(shards, name.questions(shards, !row.sources.isEmpty()))
        .thenComposeAsync(
            similar -> {
              note(Gap.COMMON_NAME, !similar.complete());
              List<NameMatch> lists = name.rank(similar, depth.leastScore);
              return new ListReader(shards, PostingTables.NAMES, lists, inSources)
                  .first(most + 1)
                  .thenCompose(bearers -> take(name, lists, bearers, bearers.size() > most));
            },
            executor);
  }

  private CompletableFuture<Void> take(
      SoughtName name, List<NameMatch> lists, List<Listed> bearers, boolean hasMore) {
    add(name, bearers);
    if (!hasMore || bearers.get(bearers.size() - 1).score() < RowCandidate.NOTABLE_NAME) {
      return completedFuture(null);
    }
    note(Gap.LIMIT, true);
    return findAmongNamesakes(name, lists);
  }

  private void add(SoughtName name, List<Listed> bearers) {
    bearers.forEach(it -> evidenceOf(it.entity()).addName(name.text(), it.list(), it.score()));
  }

  /**
   * More entities have such a name than can be scored, so it finds those that agree with the row.
   */
  private CompletableFuture<Void> findAmongNamesakes(SoughtName name, List<NameMatch> lists) {
    List<NameMatch> nearest =
        lists.stream()
            .limit(NARROWED_NAMES)
            .filter(list -> list.score() >= RowCandidate.NOTABLE_NAME)
            .toList();
    return CompletableFutures.all(
            RowValues.narrowing(row.attrs).stream()
                .map(value -> search(name.text(), value, HOLDERS).filter())
                .map(it -> new ListReader(shards, PostingTables.NAMES, nearest, it).first(HOLDERS))
                .toList())
        .thenAccept(all -> all.forEach(bearers -> add(name, bearers)));
  }

  private CompletableFuture<Void> score(MentionScorer.Row reading) {
    readings.add(reading);
    return reading
        .neighbours()
        .thenCompose(this::withFewRivals)
        .thenCompose(
            neighbours -> {
              int nearest =
                  inSources.isEmpty() ? Math.min(RIVALS, neighbours.size()) : neighbours.size();
              Set<Long> first = new LinkedHashSet<>(found.keySet());
              first.addAll(neighbours.subList(0, nearest));
              List<Long> rest = neighbours.stream().filter(it -> !first.contains(it)).toList();
              return reading
                  .fits(List.copyOf(first))
                  .thenCompose(
                      best -> {
                        keepBetter(best);
                        // Those that share fewer keys matter only if the row would join none of
                        // these.
                        boolean joins = !best.isEmpty() && scorer.isFavoured(best.get(0));
                        return reading.fits(joins ? List.of() : rest).thenAccept(this::keepBetter);
                      });
            });
  }

  private void keepBetter(List<EntityScore> more) {
    for (EntityScore fit : more) {
      long entity = EntityIds.parse(fit.entity().id());
      if (found.containsKey(entity) || scorer.isFavoured(fit)) {
        fits.merge(entity, fit, BETTER);
      }
    }
  }

  /** Keeps all that are of the sources, and the first few whatever their source. */
  private CompletableFuture<List<Long>> withFewRivals(List<Long> neighbours) {
    if (inSources.isEmpty()) {
      return completedFuture(neighbours);
    }
    return shards
        .queryAll(neighbours.stream().map(it -> new EntityPreviewQuery(it, inSources)).toList())
        .thenApply(
            passed -> {
              List<Long> kept = new ArrayList<>();
              for (int i = 0; i < neighbours.size(); i++) {
                if (passed.get(i).isEmpty()) {
                  rivals.add(neighbours.get(i));
                }
                if (i < RIVALS || passed.get(i).isPresent()) {
                  kept.add(neighbours.get(i));
                }
              }
              return kept;
            });
  }

  private CompletableFuture<Void> describe() {
    List<CompletableFuture<Void>> described = new ArrayList<>();
    List<Long> entities = new ArrayList<>(fits.keySet());
    entities.sort(Comparator.comparingLong(entity -> -fits.get(entity).gain()));
    for (long entity : entities) {
      RowEvidence evidence = evidenceOf(entity);
      evidence.inSources = !rivals.contains(entity);
      if (evidence.inSources) {
        EvidenceReader texts =
            new EvidenceReader(reader, names, fits.get(entity).entity(), evidence);
        // One that only its fit speaks for is listed only if few fit better.
        boolean mayBeListed =
            evidence.list != null || !evidence.values.isEmpty() || described.size() < depth.aliased;
        described.add(mayBeListed ? texts.read(executor) : texts.readUsualName());
      }
    }
    return CompletableFutures.all(described).thenCompose(all -> scoreAliases());
  }

  private CompletableFuture<Void> scoreAliases() {
    CompletableFuture<Void> done = completedFuture(null);
    for (long entity : List.copyOf(fits.keySet())) {
      RowEvidence evidence = found.get(entity);
      if (evidence.isAlias && evidence.nameScore >= RowCandidate.NOTABLE_NAME) {
        for (MentionScorer.Row reading : readings) {
          done =
              done.thenCompose(before -> reading.fitWithAlias(entity, evidence.name))
                  .thenAccept(
                      more ->
                          keepBetter(more.stream().filter(it -> addsName(it, entity)).toList()));
        }
      }
    }
    return done;
  }

  /** False if the summary has the alias already, so that the score stays the model's own. */
  private boolean addsName(EntityScore withAlias, long entity) {
    return withAlias.terms().get("name") > 2 * fits.get(entity).terms().get("name");
  }

  private List<Scored> scored() {
    List<Scored> all = new ArrayList<>();
    fits.forEach((entity, fit) -> all.add(new Scored(fit, found.get(entity))));
    all.stream()
        .filter(it -> it.evidence.inSources && scorer.isFavoured(it.fit))
        .max(Comparator.comparingLong(it -> it.fit.gain()))
        .ifPresent(best -> best.evidence.joins = true);
    return all;
  }
}
