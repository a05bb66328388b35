package coref.inference.updates;

import static coref.inference.People.source;
import static org.assertj.core.api.Assertions.assertThat;

import coref.inference.Audit;
import coref.inference.People;
import coref.inference.batch.Resolver;
import coref.inference.context.Context;
import coref.inference.context.Settings;
import coref.inference.dataflow.Stage;
import coref.inference.entities.StoredEntity;
import coref.inference.schema.Channels;
import coref.inference.schema.Tables;
import coref.inference.stages.admission.Source;
import coref.inference.stages.attach.Gather;
import coref.inference.subentities.Part;
import coref.inference.subentities.Whole;
import coref.inference.superentities.Arrival;
import coref.inference.superentities.Owner;
import coref.inference.superentities.SuperEntity;
import coref.inference.superentities.Visit;
import coref.model.codec.ByteWriter;
import coref.model.mentions.Mention;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Strangers who were sealed into one entity, however they got there. */
final class UnsealingTest {
  private final People people = new People(People.seed());
  private final Map<String, Mention> corpus = new HashMap<>();
  private final Resolver resolver = new Resolver(1, 1, Settings.STANDARD, null);

  @BeforeEach
  void settleOnABase() {
    resolver.resolve(send(people.mentions("base", 2000, 600)));
  }

  @AfterEach
  void close() {
    resolver.close();
  }

  @Test
  void comeApartOnceTheEntityGrowsByContradictions() {
    fuse(strangers(0, 30), null);
    fuse(strangers(30, 130), Audit.of(resolver, corpus).get("s0"));
    assertThat(resolver.resolution().settled()).isFalse();
    resolver.resolve(source(List.of()));
    assertThat(entitiesOfStrangers()).isGreaterThan(80);
  }

  @Test
  void comeApartAtARefit() {
    // As companies they share no key with the base. One that joined them would unseal them sooner.
    fuse(strangers(0, 130).stream().map(UnsealingTest::asCompany).toList(), null);
    resolver.resolve(source(List.of()));
    assertThat(entitiesOfStrangers()).as("before").isLessThan(30);
    resolver.advance(source(List.of()), true);
    resolver.resolve(source(List.of()));
    assertThat(entitiesOfStrangers()).isGreaterThan(80);
  }

  @Test
  void comeApartOnceTheSearchHasSplitTheirSubEntities() {
    fuse(strangers(0, 130), null);
    long entity = Audit.of(resolver, corpus).get("s0");
    Stage restless =
        (shard, mail, tally) ->
            shard.put(Tables.RESTLESS, entity, new ByteWriter().longs(new long[0]).toBytes());
    resolver.intercept(stage -> stage instanceof Gather ? restless.then(stage) : stage);
    resolver.advance();
    resolver.intercept(stage -> stage);
    resolver.advance();
    assertThat(entitiesOfStrangers()).isGreaterThan(80);
  }

  /** Sends the mentions, and puts them all into a new entity or the given one, with no search. */
  private void fuse(List<Mention> mentions, Long entity) {
    resolver.intercept(stage -> stage instanceof Gather real ? fusing(real, entity) : stage);
    resolver.advance(send(mentions), false);
    resolver.intercept(stage -> stage);
  }

  private static Stage fusing(Gather real, Long entity) {
    return (shard, mail, tally) -> {
      // A new entity does not look for candidates, so that no round samples it.
      Context context =
          real.context().with(entity == null ? Context.Mode.RESCORING : Context.Mode.LISTING);
      Owner owner = new Owner(context, shard, mail);
      List<StoredEntity> before = entity == null ? List.of() : List.of(owner.load(entity));
      List<Part> parts = new ArrayList<>();
      for (StoredEntity old : before) {
        owner.discount(old);
        parts.addAll(old.parts());
      }
      mail.each(Channels.ARRIVALS, (home, in) -> parts.add(Arrival.read(in).toPart(owner.model())));
      mail.each(
          Channels.VISITS,
          (host, in) -> parts.add(Visit.read(in).toArrival().toPart(owner.model())));
      List<Whole> all = List.of(Whole.of(parts, owner.model()));
      owner.keep(new SuperEntity(0, before, all, true, Owner.NO_KEYS));
      owner.report(tally);
    };
  }

  private List<Mention> strangers(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> people.mention("s" + i, 9000 + i, 0)).toList();
  }

  private static Mention asCompany(Mention person) {
    return new Mention(
        person.id(), null, Mention.Type.COMPANY, person.name(), person.attrs(), null);
  }

  private long entitiesOfStrangers() {
    return Audit.of(resolver, corpus).entrySet().stream()
        .filter(assigned -> assigned.getKey().startsWith("s"))
        .map(Map.Entry::getValue)
        .distinct()
        .count();
  }

  private Source send(List<Mention> mentions) {
    mentions.forEach(mention -> corpus.put(mention.id(), mention));
    return source(mentions);
  }
}
