package coref.inference.stages.fitting;

import coref.inference.dataflow.Counters;
import coref.inference.dataflow.Exchange;
import coref.inference.dataflow.Shard;
import coref.inference.dataflow.Stage;
import coref.inference.dataflow.Workers;
import coref.inference.schema.MessageChannels;
import coref.inference.schema.ShardLookup;
import coref.inference.stages.admission.MentionInput;
import coref.model.SourceClassifier;
import coref.model.TrainingSample;
import coref.model.TrainingSampleBySource;
import coref.model.codec.ByteReader;
import coref.model.codec.ByteWriter;
import coref.model.fitting.WordCounts;
import coref.model.fitting.WordCounts.WordCounter;
import coref.model.mentions.Mention;
import java.util.List;

/**
 * Adds the mentions that later passes will take to the {@link CollectTrainingSampleStage} of the
 * stored ones, so that a bulk load's model is fitted to all of it. It counts the words of both in
 * the same read.
 *
 * <p>A shard's sample has room only for a random share of each surname block, and a share of the
 * log may hold whole surname blocks. So the few mentions whose surname blocks may be drawn go to
 * the shards of their ids.
 *
 * @param sources as {@link SourceClassifier#writeTo} writes them
 * @param surnameBlockLimits by source, those of the stored mentions' samples
 */
record SampleUnreadMentionsStage(MentionInput unread, byte[] sources, long[] surnameBlockLimits)
    implements Stage {
  /** Runs both stages, and returns the counts of the words. */
  static WordCounts addTo(TrainingSampleBySource sample, MentionInput unread, Workers workers) {
    ByteWriter sources = new ByteWriter();
    sample.sources().writeTo(sources);
    long[] limits =
        sample.samples().stream().mapToLong(TrainingSample::surnameBlockLimit).toArray();
    Stage read = new SampleUnreadMentionsStage(unread, sources.toBytes(), limits);
    Stage collect =
        new SampleBlocksStage(sources.toBytes()).then(new CountWordsStage.SumWordCountsStage());
    WordCounts words = new WordCounts();
    for (Stage stage : List.of(read, collect)) {
      // Each shard leaves its sample, and then its words.
      List<byte[]> notes = workers.run(stage).payloads();
      for (int i = 0; i < notes.size(); i += 2) {
        sample.merge(notes.get(i));
        words.merge(notes.get(i + 1));
      }
    }
    return words;
  }

  @Override
  public void run(Shard shard, Exchange exchange, Counters counters) {
    TrainingSampleBySource sample = emptySample(sources, shard);
    WordCounter words = CountWordsStage.ofStored(shard);
    ByteWriter body = new ByteWriter();
    unread.read(
        shard.index(),
        shard.sharding().shards(),
        mention -> {
          if (!mention.isTombstone() && !take(mention, sample, words)) {
            mention.writeTo(body.clear());
            exchange.send(MessageChannels.MENTIONS, ShardLookup.keyOf(mention.id())).bytes(body);
          }
        });
    counters.addPayload(sample.toBytes());
    CountWordsStage.send(words, exchange, counters);
  }

  /** Returns false if the mention is left to another shard's sample. */
  private boolean take(Mention mention, TrainingSampleBySource sample, WordCounter words) {
    try {
      words.offer(mention);
      int source = sample.sources().of(mention);
      if (TrainingSample.isBelow(surnameBlockLimits[source], mention)) {
        return false;
      }
      sample.samples().get(source).offer(mention);
      return true;
    } catch (RuntimeException unreadable) {
      // It will fail in its own pass, which can find and quarantine it.
      return true;
    }
  }

  private static TrainingSampleBySource emptySample(byte[] sources, Shard shard) {
    return new TrainingSampleBySource(
        SourceClassifier.read(new ByteReader(sources)), shard.sharding().shards());
  }

  private record SampleBlocksStage(byte[] sources) implements Stage {
    @Override
    public void run(Shard shard, Exchange exchange, Counters counters) {
      TrainingSampleBySource sample = emptySample(sources, shard);
      exchange.forEach(MessageChannels.MENTIONS, (key, in) -> sample.offer(in.bytes()));
      counters.addPayload(sample.toBytes());
    }
  }
}
