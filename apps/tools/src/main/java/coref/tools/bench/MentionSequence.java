package coref.tools.bench;

import coref.model.mentions.Mention;
import coref.model.mentions.MentionJson;
import coref.tools.corpus.SyntheticCorpus;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A corpus as one sequence of mentions: the base, then each day. */
record MentionSequence(SyntheticCorpus corpus) {
  /** How many mentions there are up to the end of a day. The base is day 0. */
  long through(int day) {
    return corpus.corpusSpec().mentions() + day * corpus.corpusSpec().dayMentions();
  }

  /** The first day by whose end there are this many mentions. */
  int dayOf(long mentions) {
    return (int)
        -Math.floorDiv(Math.min(0, through(0) - mentions), corpus.corpusSpec().dayMentions());
  }

  void forEach(long from, long to, Consumer<Mention> consumer) {
    while (from < to) {
      int day = dayOf(from + 1);
      long start = day == 0 ? 0 : through(day - 1);
      long end = Math.min(to, through(day));
      corpus.forEach(day, from - start, end - start, labeled -> consumer.accept(labeled.mention()));
      from = end;
    }
  }

  Mention get(long number) {
    int day = dayOf(number + 1);
    return corpus.mention(day, day == 0 ? number : number - through(day - 1)).mention();
  }

  List<byte[]> lines(long from, long to) {
    List<byte[]> lines = new ArrayList<>();
    forEach(from, to, mention -> lines.add(MentionJson.toBytes(mention)));
    return lines;
  }

  byte[] ndjson(long from, long to) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    forEach(
        from,
        to,
        mention -> {
          lines.writeBytes(MentionJson.toBytes(mention));
          lines.write('\n');
        });
    return lines.toByteArray();
  }
}
