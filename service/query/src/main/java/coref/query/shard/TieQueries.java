package coref.query.shard;

import coref.dataflow.codec.ByteReader;
import coref.dataflow.codec.ByteWriter;
import coref.inference.schema.Assignment;
import coref.inference.schema.EntityIds;
import coref.inference.schema.InferenceTables;
import coref.inference.schema.ShardLookup;
import coref.model.mentions.Mention;
import coref.model.mentions.Relation;
import coref.model.mentions.RelationJson;
import coref.query.index.DocumentIndex;
import coref.query.index.EntityPreview;
import coref.query.index.EntityProfile;
import coref.query.names.TypeBit;
import coref.query.postings.PostingList;
import coref.query.postings.PostingTables;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** What ties a mention to others, without the rest of its body. A quarantined one has no ties. */
public final class TieQueries {
  /** No longer text is read as a date. */
  private static final int MAX_DATE_LENGTH = 64;

  private TieQueries() {}

  /**
   * A mention's filing, and the relations that it states.
   *
   * @param id null unless it states a relation, or another mention states one about it
   * @param doc null if it has no filing
   * @param dateJson its filing's date, or null
   */
  public record Statements(String id, String doc, String dateJson, List<Relation> relations) {
    private static Statements of(
        Mention mention, boolean withId, boolean withDate, List<Relation> relations) {
      String date = withDate || !relations.isEmpty() ? mention.dateJson() : null;
      return new Statements(
          withId || !relations.isEmpty() ? mention.id() : null,
          mention.hasFiling() ? mention.doc() : null,
          date == null || date.length() > MAX_DATE_LENGTH ? null : date,
          relations);
    }

    private void writeTo(ByteWriter out) {
      writeText(id, out);
      writeText(doc, out);
      writeText(dateJson, out);
      writeText(relations.isEmpty() ? null : RelationJson.format(relations), out);
    }

    private static Statements readFrom(ByteReader in) {
      String id = readText(in);
      String doc = readText(in);
      String date = readText(in);
      String relations = readText(in);
      return new Statements(
          id, doc, date, relations == null ? List.of() : RelationJson.parse(relations));
    }
  }

  private static void writeText(String text, ByteWriter out) {
    out.string(Objects.requireNonNullElse(text, ""));
  }

  private static String readText(ByteReader in) {
    String text = in.string();
    return text.isEmpty() ? null : text;
  }

  /**
   * @param isNamed whether other mentions state relations about it
   * @param ambiguousIn its source if it is in {@link InferenceTables#AMBIGUOUS_FILINGS}, or null
   */
  public record OwnTies(Statements statements, boolean isNamed, String ambiguousIn) {}

  /** The ties of the mention with this handle. */
  public record OfMention(long key, boolean withDate) implements ShardQuery<OwnTies> {
    @Override
    public Kind kind() {
      return Kind.TIES_OF_MENTION;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.fixed64(key).varint(withDate ? 1 : 0);
    }

    static OfMention readFrom(ByteReader in) {
      return new OfMention(in.fixed64(), in.count() == 1);
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      Mention mention = shard.effectiveMention(key);
      long list = DocumentIndex.keyOfRelationsTo(mention.id());
      boolean isNamed =
          !mention.isPlaceholder()
              && new PostingList(shard.rows(), PostingTables.DOCUMENTS, list).size() > 0;
      boolean isAmbiguous =
          mention.isInSharedFiling()
              && shard.rows().get(InferenceTables.AMBIGUOUS_FILINGS, key) != null;
      Statements.of(mention, isNamed, withDate, RelationJson.of(mention)).writeTo(out);
      writeText(isAmbiguous ? mention.feed() : null, out.varint(isNamed ? 1 : 0));
    }

    @Override
    public OwnTies readAnswer(ByteReader in) {
      return new OwnTies(Statements.readFrom(in), in.count() == 1, readText(in));
    }
  }

  /** {@code entity} is that of the mention which makes the statements. */
  public record Stated(long entity, Statements statements) {}

  /** What the mention with this handle states about the mentions with these ids. */
  public record StatedAbout(long key, Set<String> ids) implements ShardQuery<Stated> {
    @Override
    public Kind kind() {
      return Kind.STATED_ABOUT;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.fixed64(key).varint(ids.size());
      ids.forEach(out::string);
    }

    static StatedAbout readFrom(ByteReader in) {
      StatedAbout query = new StatedAbout(in.fixed64(), new HashSet<>());
      for (int left = in.count(); left > 0; left--) {
        query.ids.add(in.string());
      }
      return query;
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      Mention mention = shard.effectiveMention(key);
      List<Relation> relations =
          RelationJson.of(mention).stream().filter(it -> ids.contains(it.other())).toList();
      Statements.of(mention, /* withId= */ false, /* withDate= */ false, relations)
          .writeTo(out.key(shard.assignment(key).entity()));
    }

    @Override
    public Stated readAnswer(ByteReader in) {
      return new Stated(in.key(), Statements.readFrom(in));
    }
  }

  /** {@code entity} is {@link EntityIds#NONE} if the snapshot lacks the mention. */
  public record Named(long entity, boolean isErased) {}

  /** What has become of the mention that a relation names. */
  public record EntityOfNamed(String id) implements ShardQuery.ByMentionId<Named> {
    @Override
    public Kind kind() {
      return Kind.ENTITY_OF_NAMED;
    }

    static EntityOfNamed readFrom(ByteReader in) {
      return new EntityOfNamed(in.string());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      long handle = shard.handleOf(id);
      long entity =
          Assignment.entityOf(shard.isQuarantined(handle) ? null : shard.assignment(handle));
      out.fixed64(entity).varint(entity == EntityIds.NONE && shard.isErased(handle) ? 1 : 0);
    }

    @Override
    public Named readAnswer(ByteReader in) {
      return new Named(in.fixed64(), in.count() == 1);
    }
  }

  /** All that is needed to filter and sort linked entities. */
  public record TypeAndSize(Mention.Type type, long size) {}

  /** That of the entity with this id. */
  public record TypeAndSizeOf(long key) implements ShardQuery<TypeAndSize> {
    @Override
    public Kind kind() {
      return Kind.TYPE_AND_SIZE;
    }

    @Override
    public void writeTo(ByteWriter out) {
      out.key(key);
    }

    static TypeAndSizeOf readFrom(ByteReader in) {
      return new TypeAndSizeOf(in.key());
    }

    @Override
    public void answer(ShardLookup shard, ByteWriter out) {
      EntityPreview entity = new EntityProfile(shard.rows(), key).preview();
      out.varint(TypeBit.of(entity.type())).varint(entity.size());
    }

    @Override
    public TypeAndSize readAnswer(ByteReader in) {
      return new TypeAndSize(TypeBit.in(in.count()), in.varint());
    }
  }
}
