package coref.inference.stages.attach;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.superentities.NewMention;
import coref.model.Model;
import coref.model.Summary;
import coref.model.mentions.Mention;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * All that {@link SummarizeMentionsStage} computes from a body and the model alone.
 *
 * @param values those whose entries among the model's common values can change the summary
 * @param query null unless it was asked for
 */
record SummarizedMention(long[] values, NewMention mention, PendingMention.Query query) {
  static SummarizedMention of(long handle, Mention body, Model model, boolean withQuery) {
    LongArrayList values = new LongArrayList(4);
    Summary summary = model.summarize(body, values::add);
    return new SummarizedMention(
        values.toLongArray(),
        NewMention.of(handle, summary),
        withQuery ? PendingMention.Query.of(handle, summary) : null);
  }

  /** It needs its query. */
  byte[] toBytes() {
    return new ByteWriter(mention.summary().length + 256)
        .longs(values)
        .fixed64(mention.nameKey())
        .fixed64(mention.secondaryKey())
        .bytes(mention.summary())
        .keys(query.keys())
        .signed(query.signature())
        .toBytes();
  }

  static SummarizedMention read(long handle, ByteReader in) {
    return new SummarizedMention(
        in.longs(),
        new NewMention(handle, in.fixed64(), in.fixed64(), in.bytes()),
        new PendingMention.Query(in.keys(), (int) in.signed()));
  }
}
