package coref.tools.corpus;

import coref.common.BadInputException;
import coref.model.mentions.Mention;
import coref.tools.corpus.filings.Filing;
import coref.tools.corpus.filings.FilingCalendar;
import coref.tools.corpus.filings.FilingSchedule;
import coref.tools.corpus.filings.MentionGenerator;
import coref.tools.corpus.spec.CorpusSpec;
import coref.tools.corpus.world.Community;
import coref.tools.corpus.world.SeededRandom;
import coref.tools.corpus.world.TrueEntity;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * A made-up register with planted truth. Nothing is stored: any mention of billions is computed
 * alone, in microseconds, from the recipe. Day 0 is the base. Safe for many threads.
 */
public final class SyntheticCorpus {
  /** Four different people in every corpus have this name, and two of them are from Leeds. */
  public static final String DEMO_NAME = "Maria Okafor";

  public static final String HOT_NAME = "Wei Wang";
  public static final String GIANT_NAME = "Northern Meridian Bank";

  private final CorpusSpec corpusSpec;
  private final FilingCalendar calendar;
  private final FilingSchedule schedule;
  private final MentionGenerator mentionGenerator;

  public SyntheticCorpus(CorpusSpec corpusSpec) {
    this.corpusSpec = corpusSpec;
    calendar = new FilingCalendar(corpusSpec.mentions(), corpusSpec.dayMentions());
    schedule = new FilingSchedule(corpusSpec, calendar);
    mentionGenerator = new MentionGenerator(corpusSpec, calendar);
  }

  public CorpusSpec corpusSpec() {
    return corpusSpec;
  }

  /** How many mentions the day has. */
  public long size(int day) {
    return calendar.size(Objects.checkIndex(day, corpusSpec.days() + 1));
  }

  /** The mention with this {@linkplain GroundTruth#number number}. */
  public LabeledMention mention(long number) {
    int day = calendar.dayOf(number);
    return mention(day, number - calendar.start(day));
  }

  /** One mention of a day. For a run of them, {@link #forEach} is a few times faster. */
  public LabeledMention mention(int day, long index) {
    List<LabeledMention> one = new ArrayList<>(1);
    forEach(day, index, index + 1, one::add);
    return one.get(0);
  }

  public void forEach(int day, CorpusPart part, Consumer<LabeledMention> consumer) {
    forEach(day, part.from(size(day)), part.to(size(day)), consumer);
  }

  /** Gives the day's mentions with an index in [from, to), in order. */
  public void forEach(int day, long from, long to, Consumer<LabeledMention> consumer) {
    Objects.checkFromToIndex(from, to, size(day));
    long start = calendar.start(day);
    schedule.forEach(
        start + from,
        start + to,
        filing -> {
          List<Mention> mentions = mentionGenerator.write(filing);
          for (int i = 0; i < mentions.size(); i++) {
            long index = filing.first() + i - start;
            if (index >= from && index < to) {
              consumer.accept(new LabeledMention(mentions.get(i), filing.parties().get(i).id()));
            }
          }
        });
  }

  /** Gives the true entity of each mention of the day, much faster than writing them would. */
  public void forEachEntity(int day, LongConsumer consumer) {
    schedule.forEach(
        calendar.start(day),
        calendar.start(day) + size(day),
        filing -> filing.parties().forEach(party -> consumer.accept(party.id())));
  }

  /**
   * Gives the id and the true entity of each mention that is {@linkplain GroundTruth#number
   * numbered} in [from, to), if its entity is wanted. The others cost little.
   */
  public void forEachId(
      long from, long to, LongPredicate wanted, ObjLongConsumer<String> consumer) {
    forEachParty(
        from,
        to,
        party -> wanted.test(party.id()),
        (filing, i) -> consumer.accept(filing.mentionId(i), filing.parties().get(i).id()));
  }

  /** The same, with the whole mentions. */
  public void forEachOf(
      long from, long to, Predicate<TrueEntity> wanted, Consumer<LabeledMention> consumer) {
    forEachParty(
        from,
        to,
        wanted,
        (filing, i) ->
            consumer.accept(
                new LabeledMention(
                    mentionGenerator.write(filing).get(i), filing.parties().get(i).id())));
  }

  private void forEachParty(
      long from, long to, Predicate<TrueEntity> wanted, ObjIntConsumer<Filing> consumer) {
    schedule.forEach(
        from,
        to,
        filing -> {
          for (int i = 0; i < filing.parties().size(); i++) {
            long number = filing.first() + i;
            if (number >= from && number < to && wanted.test(filing.parties().get(i))) {
              consumer.accept(filing, i);
            }
          }
        });
  }

  /**
   * The day and the true entity of a mention.
   *
   * @throws BadInputException if the corpus has no mention with this id
   */
  public GroundTruth truth(String mentionId) {
    long number = number(mentionId);
    if (number >= 0 && number < calendar.start(corpusSpec.days() + 1)) {
      List<Filing> holder = new ArrayList<>(1);
      schedule.forEach(number, number + 1, holder::add);
      int party = (int) (number - holder.get(0).first());
      if (holder.get(0).mentionId(party).equals(mentionId)) {
        return new GroundTruth(
            number, calendar.dayOf(number), holder.get(0).parties().get(party).id());
      }
    }
    throw new BadInputException(
        "mention \"" + mentionId + "\" is not in this corpus; check the options that made it");
  }

  private static long number(String id) {
    int hash = id.indexOf('#');
    try {
      return Long.parseLong(id, 2, hash, 10) + Long.parseLong(id, hash + 1, id.length(), 10) - 1;
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      return -1;
    }
  }

  /**
   * The analysts' question with this number; there is no last one. Popularity follows Zipf's law
   * over the base's mentions, so large entities are asked for more often too.
   */
  public GeneratedQuery query(long number) {
    SeededRandom random = new SeededRandom(corpusSpec.seed()).split("queries");
    long rank = random.split(number).zipf(corpusSpec.mentions(), 10);
    SeededRandom question = random.split("rank").split(rank);
    return new GeneratedQuery(
        mention(0, question.nextBelow(corpusSpec.mentions())).mention(), question.chance(0.5));
  }

  /** Whether the entity is one of those that some day's evidence joins or splits. */
  public static boolean isRevised(long entity) {
    Community.Kind kind = Community.kindOf(entity);
    return kind == Community.Kind.JOINED || kind == Community.Kind.SPLIT;
  }

  /** Whether the entity is one of the many people who were given {@link #HOT_NAME}. */
  public static boolean hasHotName(long entity) {
    return Community.kindOf(entity) == Community.Kind.HOT_NAME;
  }

  public static boolean isGiant(long entity) {
    return Community.kindOf(entity) == Community.Kind.GIANT;
  }
}
