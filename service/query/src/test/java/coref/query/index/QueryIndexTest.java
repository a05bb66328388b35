package coref.query.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import coref.dataflow.InMemoryWorkers;
import coref.dataflow.plan.Pipeline;
import coref.inference.EpochResolver;
import coref.inference.context.InMemoryModelStore;
import coref.inference.context.InferenceSettings;
import coref.inference.pass.PassSpec;
import coref.inference.schema.ResolutionState;
import coref.inference.stages.admission.MentionInput;
import coref.model.mentions.Mention;
import coref.query.SearchRequest;
import coref.query.SnapshotReader;
import coref.query.SnapshotReader.EntityListing;
import coref.query.results.AmbiguousIdException;
import coref.query.results.PageCursor;
import coref.query.results.ResolvedMention;
import coref.query.shard.ShardQueryHandler;
import coref.store.log.Cut;
import coref.store.snapshot.EpochReport;
import coref.store.snapshot.Manifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The directory behind the real search, which decides for itself what merges and splits. */
class QueryIndexTest {
  private static final int SHARDS = 4;
  private static final int PEOPLE = 300;
  private static final List<String> GIVEN =
      List.of("Maria", "Ivan", "Chen", "Aisha", "Peter", "M.");
  private static final List<String> FAMILY =
      List.of("Okafor", "Petrov", "Wang", "Khan", "Smith", "Lopez", "Meyer");

  private final Map<String, Mention> mentions = new HashMap<>();
  private final Multimap<String, Set<Mention>> shown = HashMultimap.create();

  @Test
  void staysInStepWithTheAssignmentThroughNewMentionsRevisionsAndRefits() {
    long seed = System.nanoTime();
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    EpochResolver resolver =
        new EpochResolver(new InMemoryModelStore(), InferenceSettings.STANDARD, null);
    ResolutionState resolution = ResolutionState.EMPTY;
    try (InMemoryWorkers workers = new InMemoryWorkers(SHARDS, 2)) {
      for (int epoch = 1; epoch <= 8 || !resolution.settled(); epoch++) {
        MentionInput input = epoch <= 8 ? batch(random, epoch) : (part, parts, consumer) -> {};
        Pipeline pipeline = new Pipeline(workers);
        resolution =
            resolver
                .runEpoch(
                    pipeline,
                    resolution,
                    PassSpec.of(input)
                        .withRefitRequested(epoch == 5)
                        .withPublished(QueryIndex::publishedSize))
                .resolution();
        QueryIndex.update(pipeline, resolution, epoch, PassPosition.ONLY);
        pipeline.await();
        workers.endEpoch();
        check(reader(workers, resolution));
      }
    }
  }

  /** One person has half of the mentions, and so grows large enough for pages. */
  private MentionInput batch(Random random, int revision) {
    Map<String, Mention> batch = new HashMap<>();
    for (int i = 0; i < 500; i++) {
      int person = random.nextBoolean() ? 0 : random.nextInt(PEOPLE);
      String name =
          GIVEN.get(random.nextInt(9) == 0 ? 5 : person % 5)
              + " "
              + FAMILY.get(person % FAMILY.size());
      Map<String, String> attrs = new HashMap<>(Map.of("city", "City " + person % 40));
      if (random.nextBoolean()) {
        attrs.put("identifier", Integer.toString(person * 7919 + 100_000));
        attrs.put("birth_date", (1940 + person % 59) + "-03-" + (10 + person % 17));
      }
      String id = "m" + random.nextInt(4000);
      Mention.Type type = person % 7 == 1 ? Mention.Type.COMPANY : Mention.Type.PERSON;
      batch.put(id, new Mention(id, null, type, name, attrs, null, revision, Map.of()));
    }
    mentions.putAll(batch);
    return (part, parts, consumer) ->
        batch.values().stream()
            .filter(m -> Math.floorMod(m.id().hashCode(), parts) == part)
            .forEach(consumer);
  }

  private void check(SnapshotReader reader) {
    Map<String, List<Mention>> entities =
        mentions.keySet().stream()
            .map(id -> reader.mention(id).join().orElseThrow())
            .collect(
                Collectors.groupingBy(
                    ResolvedMention::entity,
                    Collectors.mapping(ResolvedMention::mention, Collectors.toList())));
    entities.forEach(
        (id, members) -> {
          List<Mention> listed = new ArrayList<>();
          PageCursor cursor = null;
          do {
            EntityListing listing = reader.entity(id, 70, cursor).join().orElseThrow();
            assertThat(listing.entity().size()).isEqualTo(members.size());
            listed.addAll(listing.mentions().items());
            cursor = listing.mentions().next();
          } while (cursor != null);
          assertThat(listed).hasSameSizeAs(members);
          assertThat(Set.copyOf(listed)).isEqualTo(Set.copyOf(members));
          Mention one = mentions.get(members.get(0).id());
          assertThat(
                  reader
                      .search(
                          new SearchRequest(
                              one.name(), one.type(), one.attrs(), SearchRequest.MAX_LIMIT))
                      .join())
              .allMatch(hit -> entities.containsKey(hit.entity().id()))
              .matches(
                  hits ->
                      hits.size() == SearchRequest.MAX_LIMIT
                          || hits.stream().anyMatch(hit -> hit.entity().id().equals(id)));
        });
    entities.forEach((id, members) -> shown.put(id, Set.copyOf(members)));
    Map<Mention, String> entityOf = new HashMap<>();
    entities.forEach((id, members) -> members.forEach(member -> entityOf.put(member, id)));
    shown
        .asMap()
        .forEach(
            (id, showings) -> {
              Set<String> reached = reachedBy(id, reader);
              for (Set<Mention> named : showings) {
                // A revised mention may name another party now, and so count for any entity.
                long elsewhere =
                    named.stream()
                        .map(entityOf::get)
                        .filter(entity -> entity != null && !reached.contains(entity))
                        .count();
                assertThat(2 * elsewhere)
                    .as("%s leads to %s", id, reached)
                    .isLessThanOrEqualTo(named.size());
              }
            });
  }

  /** The entity that the id opens, or its candidates. */
  private static Set<String> reachedBy(String id, SnapshotReader reader) {
    try {
      return reader.entity(id, 1, null).join().map(it -> Set.of(it.entity().id())).orElse(Set.of());
    } catch (CompletionException e) {
      return ((AmbiguousIdException) e.getCause())
          .candidates().stream().map(it -> it.id()).collect(Collectors.toSet());
    }
  }

  private static SnapshotReader reader(InMemoryWorkers workers, ResolutionState resolution) {
    Manifest manifest =
        new Manifest(
            1, 0, Cut.EMPTY, resolution, Manifest.empty(SHARDS, 0).segments(), EpochReport.NONE);
    return new SnapshotReader(
        manifest,
        (epoch, shard, request) ->
            CompletableFuture.completedFuture(
                ShardQueryHandler.answer(workers.rows(shard), resolution.generation(), request)));
  }
}
