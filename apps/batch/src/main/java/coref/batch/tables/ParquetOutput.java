package coref.batch.tables;

import coref.batch.formats.TableFormat;
import coref.model.features.MentionAttributes;
import coref.model.mentions.JsonValues;
import coref.model.mentions.Mention;
import coref.model.mentions.Relation;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** Writes mentions with their entities as Parquet. Several threads may add rows. */
public final class ParquetOutput implements LinkOutput {
  /** The library holds a whole row group in memory. */
  private static final long ROW_GROUP_BYTES = 32 << 20;

  private static final String ASSIGNMENT =
      "required binary id (STRING); required binary entity (STRING);";
  private static final String BODY =
      """
      required binary type (STRING);
      required binary name (STRING);
      optional binary doc (STRING);
      required group attrs (MAP) {
        repeated group key_value { required binary key (STRING); required binary value (STRING); }
      }
      optional binary context (STRING);
      required int64 revision;
      optional binary date (STRING);
      """;

  /** A change has only the columns that are new, so all but its id may be null. */
  private static final String CHANGE =
      "required binary id (STRING); required binary kind (STRING);"
          + "optional binary entity (STRING); optional binary was (STRING);"
          + BODY.replaceAll("(?m)^required", "optional");

  private static final String ENTITY =
      """
      required binary entity (STRING);
      required binary type (STRING);
      required binary name (STRING);
      required int64 size;
      required group names (LIST) { repeated group list { required binary element (STRING); } }
      required group attrs (MAP) {
        repeated group key_value { required binary key (STRING); required binary value (STRING); }
      }
      required boolean sampled;
      """;

  private static final String LINK =
      """
      required binary from (STRING);
      required binary to (STRING);
      required binary kind (STRING);
      required int64 count;
      required group documents (LIST) { repeated group list { required binary element (STRING); } }
      optional double share;
      optional double share_min;
      optional double share_max;
      optional binary start (STRING);
      optional binary end (STRING);
      optional binary role (STRING);
      """;

  /** An entity's best record. Its first name is the one that is used most. */
  public record EntityRow(
      String id,
      Mention.Type type,
      long size,
      List<String> names,
      Map<String, String> attrs,
      boolean sampled) {}

  private final MessageType schema;
  private final ParquetWriter<Group> writer;

  private ParquetOutput(OutputStream out, String columns, Map<String, String> metadata)
      throws IOException {
    schema = MessageTypeParser.parseMessageType("message mention {" + columns + "}");
    writer =
        ExampleParquetWriter.builder(new StreamOutputFile(out))
            .withConf(new PlainParquetConfiguration())
            .withType(schema)
            .withExtraMetaData(metadata)
            .withRowGroupSize(ROW_GROUP_BYTES)
            // By default the library looks at its sizes only after 100 rows, each of up to 1 MiB.
            .withMinRowCountForPageSizeCheck(8)
            .withCompressionCodec(CompressionCodecName.ZSTD)
            .build();
  }

  public static boolean isAskedFor(Path file) {
    return TableFormat.of(file.toString()).orElse(null) == TableFormat.PARQUET;
  }

  /** A table of id and entity, and if wanted of confidence. */
  public static ParquetOutput ofAssignments(OutputStream out, boolean withConfidence)
      throws IOException {
    return new ParquetOutput(
        out, ASSIGNMENT + (withConfidence ? "optional double confidence;" : ""), Map.of());
  }

  /** A table of whole mentions and their entities. */
  public static ParquetOutput ofMentions(OutputStream out, Map<String, String> metadata)
      throws IOException {
    return new ParquetOutput(out, ASSIGNMENT + BODY, metadata);
  }

  /** A table of the changes of mentions between two epochs. */
  public static ParquetOutput ofChanges(OutputStream out, Map<String, String> metadata)
      throws IOException {
    return new ParquetOutput(out, CHANGE, metadata);
  }

  public static ParquetOutput ofEntities(OutputStream out, Map<String, String> metadata)
      throws IOException {
    return new ParquetOutput(out, ENTITY, metadata);
  }

  public static LinkOutput ofLinks(OutputStream out, Map<String, String> metadata)
      throws IOException {
    return new ParquetOutput(out, LINK, metadata);
  }

  @Override
  public void add(LinkOutput.Row link) {
    Group row =
        new SimpleGroup(schema)
            .append("from", link.from())
            .append("to", link.to())
            .append("kind", link.kind())
            .append("count", link.count());
    Group documents = row.addGroup("documents");
    link.documents().forEach(doc -> documents.addGroup(0).append("element", doc));
    Relation.Terms terms = link.terms();
    Optional.ofNullable(terms.share()).ifPresent(it -> row.add("share", it));
    Optional.ofNullable(terms.minShare()).ifPresent(it -> row.add("share_min", it));
    Optional.ofNullable(terms.maxShare()).ifPresent(it -> row.add("share_max", it));
    Optional.ofNullable(terms.start()).ifPresent(it -> row.add("start", it));
    Optional.ofNullable(terms.end()).ifPresent(it -> row.add("end", it));
    Optional.ofNullable(terms.role()).ifPresent(it -> row.add("role", it));
    write(row);
  }

  /** The entities and the mention may be null. */
  public void addChange(String id, String kind, String entity, String was, Mention mention) {
    Group row = new SimpleGroup(schema).append("id", id).append("kind", kind);
    if (entity != null) {
      row.add("entity", entity);
    }
    if (was != null) {
      row.add("was", was);
    }
    write(mention == null ? row : withBody(row, mention));
  }

  public void add(EntityRow entity) {
    Group row =
        new SimpleGroup(schema)
            .append("entity", entity.id)
            .append("type", entity.type.label())
            .append("name", entity.names.get(0))
            .append("size", entity.size)
            .append("sampled", entity.sampled);
    Group names = row.addGroup("names");
    entity.names.forEach(name -> names.addGroup(0).append("element", name));
    write(withAttributes(row, entity.attrs));
  }

  public void add(String id, String entity, Double confidence) {
    Group row = assignment(id, entity);
    write(confidence == null ? row : row.append("confidence", confidence));
  }

  public void add(Mention mention, String entity) {
    write(withBody(assignment(mention.id(), entity), mention));
  }

  private static Group withBody(Group row, Mention mention) {
    row.append("type", mention.type().label())
        .append("name", mention.name())
        .append("revision", mention.revision());
    if (mention.doc() != null) {
      row.add("doc", mention.doc());
    }
    if (mention.context() != null) {
      row.add("context", mention.context());
    }
    if (mention.dateJson() != null) {
      row.add(Mention.DATE, JsonValues.text(mention.dateJson()));
    }
    return withAttributes(row, MentionAttributes.of(mention));
  }

  private static Group withAttributes(Group row, Map<String, String> values) {
    Group attrs = row.addGroup("attrs");
    values.forEach((k, v) -> attrs.addGroup(0).append("key", k).append("value", v));
    return row;
  }

  private Group assignment(String id, String entity) {
    return new SimpleGroup(schema).append("id", id).append("entity", entity);
  }

  private synchronized void write(Group row) {
    try {
      writer.write(row);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }

  /** A stream, as the library wants a file: it only ever asks how much it has written. */
  private static final class StreamOutputFile extends PositionOutputStream implements OutputFile {
    private final OutputStream out;
    private long position;

    StreamOutputFile(OutputStream out) {
      this.out = out;
    }

    @Override
    public void write(int b) throws IOException {
      out.write(b);
      position++;
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      out.write(bytes, from, length);
      position += length;
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public PositionOutputStream create(long blockSize) {
      return this;
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSize) {
      return this;
    }

    @Override
    public boolean supportsBlockSize() {
      return false;
    }

    @Override
    public long defaultBlockSize() {
      return 0;
    }
  }
}
