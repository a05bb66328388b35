package coref.inference.batch;

import coref.inference.blocking.BlockMembers;
import coref.inference.confidence.EntityDoubts;
import coref.inference.confidence.Finding;
import coref.inference.confidence.PosedQuestion;
import coref.inference.confidence.QuestionDraw;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.EntityMembers;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongLists;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/** Draws questions about a corpus that was resolved in this process. */
public record BatchQuestions(InMemoryResolver job) {
  private static final int MAX_EXAMINED_ENTITIES = 50_000;

  /** Up to so many. */
  public List<PosedQuestion> draw(int count, long seed) {
    LongList entities = new LongArrayList();
    job.forEachEntity((handles, entity) -> entities.add(entity));
    List<Finding> findings =
        LongLists.shuffle(entities, new Random(seed))
            .longStream()
            .limit(MAX_EXAMINED_ENTITIES)
            .mapToObj(this::findings)
            .flatMap(List::stream)
            .toList();
    return QuestionDraw.of(findings, count, seed).stream()
        .map(
            drawn ->
                new PosedQuestion(
                    drawn.question(job.model().tuning()).id(),
                    shown(drawn.first()),
                    shown(drawn.second())))
        .toList();
  }

  /** What a service would suggest for the entity. */
  public List<Finding> findings(long entity) {
    EntityDoubts doubts = new EntityDoubts(stored(entity), job.model());
    List<BlockMembers> blocks =
        LongStream.of(doubts.keys())
            .mapToObj(key -> BlockMembers.of(key, job.shardFor(key)))
            .toList();
    return doubts.withCut(
        BlockMembers.nearest(blocks, EntityDoubts.CANDIDATES).stream()
            .filter(other -> job.shardFor(other).members(other) != null)
            .flatMap(other -> doubts.mergeWith(other, stored(other).summary()).stream())
            .toList());
  }

  private StoredEntity stored(long entity) {
    ShardLookup home = job.shardFor(entity);
    return new StoredEntity(
        entity, home.rows().get(home.tables().entities(), entity), job.model(), 0);
  }

  private List<Mention> shown(Finding.Side side) {
    return handles(side)
        .limit(PosedQuestion.SHOWN)
        .mapToObj(handle -> job.shardFor(handle).mention(handle))
        .toList();
  }

  public LongStream handles(Finding.Side side) {
    EntityMembers members =
        side.members() == null
            ? job.shardFor(side.entity()).members(side.entity())
            : side.members();
    return LongStream.concat(
        LongStream.of(members.handles()),
        members.pages().stream()
            .flatMapToLong(page -> LongStream.of(job.shardFor(page.id()).page(page.id()))));
  }
}
