package coref.store.segment;

import coref.inference.stage.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.LongFunction;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.StoredFields;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.BytesRef;

/** Segments as Lucene's: the key is a term, text is a stored field, other rows are doc values. */
final class LuceneFormat implements SegmentBench.Format {
  @Override
  public LongFunction<byte[]> write(
      Path folder, Table table, List<NavigableMap<Long, byte[]>> layers) throws IOException {
    boolean text = table.kind() == Table.Kind.TEXT;
    MMapDirectory directory = new MMapDirectory(folder);
    IndexWriterConfig config =
        new IndexWriterConfig()
            .setMergePolicy(NoMergePolicy.INSTANCE)
            .setRAMBufferSizeMB(1024)
            .setUseCompoundFile(false);
    try (IndexWriter writer = new IndexWriter(directory, config)) {
      for (NavigableMap<Long, byte[]> rows : layers) {
        for (Map.Entry<Long, byte[]> row : rows.entrySet()) {
          Field key =
              new StringField("key", new BytesRef(RocksFormat.bytes(row.getKey())), Field.Store.NO);
          Field value =
              text
                  ? new StoredField("row", row.getValue())
                  : new BinaryDocValuesField("row", new BytesRef(row.getValue()));
          writer.addDocument(List.of(key, value));
        }
        writer.flush();
      }
    }
    List<LeafReaderContext> leaves = DirectoryReader.open(directory).leaves();
    TermsEnum[] terms = new TermsEnum[leaves.size()];
    StoredFields[] stored = new StoredFields[leaves.size()];
    for (int i = 0; i < terms.length; i++) {
      terms[i] = leaves.get(i).reader().terms("key").iterator();
      stored[i] = leaves.get(i).reader().storedFields();
    }
    PostingsEnum[] postings = new PostingsEnum[leaves.size()];
    return key -> {
      try {
        BytesRef term = new BytesRef(RocksFormat.bytes(key));
        for (int i = terms.length - 1; i >= 0; i--) {
          if (terms[i].seekExact(term)) {
            postings[i] = terms[i].postings(postings[i], PostingsEnum.NONE);
            int document = postings[i].nextDoc();
            if (text) {
              return stored[i].document(document).getBinaryValue("row").bytes;
            }
            BinaryDocValues values = leaves.get(i).reader().getBinaryDocValues("row");
            values.advanceExact(document);
            return BytesRef.deepCopyOf(values.binaryValue()).bytes;
          }
        }
        return null;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    };
  }
}
