package coref.query.index;

import coref.dataflow.Precomputations;
import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.features.MentionReading;
import coref.model.mentions.Mention;
import coref.query.names.NameSpelling;
import coref.query.names.SearchName;
import coref.query.postings.AttributeKeyIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * What the query index takes from the body of a mention that enters it. None of it depends on the
 * mention's entity, so it can be computed ahead.
 *
 * @param readings of each of the delta's names
 * @param attributeKeys as the {@link AttributeKeyIndex} hashes them
 */
record IndexedMention(ProfileDelta delta, List<List<SearchName>> readings, int[] attributeKeys) {
  /** Reads a day's bodies ahead of {@link EmitIndexDeltasStage}. */
  record EarlyIndexing() implements Precomputations.Computation {
    @Override
    public Precomputations.RowFunction open() {
      return (handle, body) -> of(ShardLookup.mentionOf(body)).toBytes();
    }
  }

  static IndexedMention of(Mention mention) {
    MentionReading reading = new MentionReading(mention);
    ProfileDelta delta = ProfileDelta.adding(reading);
    return new IndexedMention(delta, readingsOf(delta), AttributeKeyIndex.hashesOf(reading));
  }

  /** The same of the {@linkplain ShardLookup#effectiveMention effective mention} of this handle. */
  static IndexedMention of(long handle, Mention mention, ShardLookup lookup) {
    Precomputations cache = Precomputations.current();
    byte[] early =
        cache.isActive() && !lookup.isQuarantined(handle)
            ? cache.take(
                EarlyIndexing.class, handle, lookup.rows().get(InferenceTables.MENTIONS, handle))
            : null;
    return early == null ? of(mention) : read(mention, new ByteReader(early));
  }

  static List<List<SearchName>> readingsOf(ProfileDelta delta) {
    List<List<SearchName>> readings = new ArrayList<>(delta.names().size());
    delta.names().forEach(name -> readings.add(SearchName.readings(name)));
    return readings;
  }

  private byte[] toBytes() {
    ByteWriter out = new ByteWriter(512);
    write(delta.names(), out, (name, to) -> to.string(name.text()));
    out.longs(delta.terms());
    write(
        delta.previewAttributes(),
        out,
        (it, to) -> to.varint(it.rank()).string(it.key()).string(it.value()).fixed64(it.term()));
    write(readings, out, (names, to) -> write(names, to, IndexedMention::writeWords));
    out.varint(attributeKeys.length);
    for (int key : attributeKeys) {
      out.varint(key);
    }
    return out.toBytes();
  }

  private static void writeWords(SearchName name, ByteWriter out) {
    write(name.words(), out, (word, to) -> to.string(word));
  }

  private static IndexedMention read(Mention mention, ByteReader in) {
    ProfileDelta delta =
        ProfileDelta.adding(
            readList(in, it -> new NameSpelling(mention.type(), it.string())),
            in.longs(),
            readList(
                in,
                it -> new PreviewAttribute(it.count(), it.string(), it.string(), 1, it.fixed64())),
            mention.feed());
    List<List<SearchName>> readings =
        readList(in, all -> readList(all, it -> new SearchName(readList(it, ByteReader::string))));
    int[] attributeKeys = new int[in.count()];
    for (int i = 0; i < attributeKeys.length; i++) {
      attributeKeys[i] = in.count();
    }
    return new IndexedMention(delta, readings, attributeKeys);
  }

  private static <T> void write(List<T> items, ByteWriter out, BiConsumer<T, ByteWriter> writer) {
    out.varint(items.size());
    items.forEach(item -> writer.accept(item, out));
  }

  private static <T> List<T> readList(ByteReader in, Function<ByteReader, T> reader) {
    int size = in.count();
    List<T> items = new ArrayList<>(size);
    while (items.size() < size) {
      items.add(reader.apply(in));
    }
    return items;
  }
}
