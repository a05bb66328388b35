package coref.store.answers;

import com.sun.management.OperatingSystemMXBean;
import coref.corpus.Corpus;
import coref.corpus.Recipe;
import coref.model.Hashes;
import coref.model.Mention;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.*;
import org.apache.lucene.document.*;
import org.apache.lucene.index.*;
import org.apache.lucene.search.*;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.BytesRef;

/**
 * The rival of DirectoryTrial: a Lucene index on each of 8 shards, with a document for each entity.
 * It is given each entity's words and terms ready-made, which the directory has to keep itself.
 * Compile and run it with cli/target/jars/* and lucene-core 9.12.3: MENTIONS EMPTY_FOLDER.
 */
public final class LuceneTrial {
  private static final int SHARDS = 8;

  private static final class Known {
    final Set<String> words = new HashSet<>();
    final it.unimi.dsi.fastutil.longs.LongSet terms = new it.unimi.dsi.fastutil.longs.LongOpenHashSet(4);
    String card;
    Mention.Type type;
    int size;
  }

  public static void main(String[] args) throws Exception {
    long mentions = Long.parseLong(args[0]);
    Corpus corpus = new Corpus(Recipe.of(coref.corpus.Profile.ORDINARY, 1, mentions));
    Map<Long, Known> known = new HashMap<>();
    IndexWriter[] writers = new IndexWriter[SHARDS];
    for (int i = 0; i < SHARDS; i++) {
      IndexWriterConfig config = new IndexWriterConfig().setMergeScheduler(new SerialMergeScheduler());
      writers[i] = new IndexWriter(FSDirectory.open(Path.of(args[1], "s" + i)), config);
    }
    for (long from = 0; from < mentions; from += 500_000) {
      epoch(corpus, 0, from, Math.min(mentions, from + 500_000), known, writers);
    }
    for (int day = 1; day <= 3; day++) {
      epoch(corpus, day, 0, corpus.size(day), known, writers);
    }
    known.clear();
    IndexSearcher[] searchers = new IndexSearcher[SHARDS];
    for (int i = 0; i < SHARDS; i++) {
      searchers[i] = new IndexSearcher(DirectoryReader.open(writers[i]));
    }
    Random random = new Random(1);
    for (String label : List.of("warm-up", "name", "name with a typo", "hot name")) {
      long nanos = 0;
      int queries = 2000;
      for (int i = 0; i < queries; i++) {
        Mention mention = corpus.mention(0, random.nextLong(mentions)).mention();
        String name = label.equals("hot name") ? Corpus.HOT_NAME : mention.name();
        int at = random.nextInt(name.length());
        if (label.contains("typo") && Character.isLetter(name.charAt(at))) {
          name = name.substring(0, at) + 'x' + name.substring(at + 1);
        }
        Mention.Type type = label.equals("hot name") ? Mention.Type.PERSON : mention.type();
        nanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        if (search(searchers, name, type, false) < 10) {
          search(searchers, name, type, true);
        }
        nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      }
      System.out.printf("%s: %.0f us a search%n", label, nanos / 1e3 / queries);
    }
    long bytes = 0;
    for (IndexWriter writer : writers) {
      writer.forceMerge(1);
      writer.commit();
      for (SegmentCommitInfo segment : SegmentInfos.readLatestCommit(writer.getDirectory())) {
        bytes += segment.sizeInBytes();
      }
    }
    System.out.printf("%.1f bytes a mention%n", (double) bytes / (mentions + 3 * corpus.size(1)));
  }

  private static void epoch(Corpus corpus, int day, long from, long to, Map<Long, Known> known, IndexWriter[] writers) throws Exception {
    Set<Long> touched = new HashSet<>();
    corpus.forEach(day, from, to, planted -> {
      Known entity = known.computeIfAbsent(planted.entity(), id -> new Known());
      Mention mention = planted.mention();
      entity.words.addAll(Name.of(mention.name()).words());
      Arrays.stream(Terms.of(mention.attrs())).forEach(entity.terms::add);
      entity.card = mention.name() + Trait.of(mention.attrs()).stream().map(Trait::value).toList();
      entity.type = mention.type();
      entity.size++;
      touched.add(planted.entity());
    });
    long start = cpu();
    long rewritten = 0;
    for (long id : touched) {
      Known entity = known.get(id);
      long hash = Hashes.of(id, 0);
      BytesRef key = new BytesRef(ByteBuffer.allocate(8).putLong(hash).array());
      Document document = new Document();
      document.add(new StringField("id", key, Field.Store.YES));
      document.add(new StringField("type", entity.type.label(), Field.Store.NO));
      document.add(new StoredField("card", entity.card));
      document.add(new NumericDocValuesField("size", entity.size));
      entity.words.forEach(word -> document.add(new StringField("word", word, Field.Store.NO)));
      for (long term : entity.terms) {
        document.add(new StringField("term", new BytesRef(ByteBuffer.allocate(8).putLong(term).array(), 3, 5), Field.Store.NO));
      }
      writers[Math.floorMod(hash, SHARDS)].updateDocument(new Term("id", key), document);
      rewritten += entity.size;
    }
    for (IndexWriter writer : writers) {
      writer.commit();
    }
    System.out.printf("day %d: %.1f us of CPU a mention; the documents rewritten hold %.1f mentions for each new one%n", day, (cpu() - start) / 1e3 / (to - from), (double) rewritten / (to - from));
  }

  private static int search(IndexSearcher[] searchers, String name, Mention.Type type, boolean fuzzy) throws Exception {
    BooleanQuery.Builder builder = new BooleanQuery.Builder().add(new TermQuery(new Term("type", type.label())), BooleanClause.Occur.FILTER);
    for (String word : Name.of(name).majorWords()) {
      Term term = new Term("word", word);
      builder.add(fuzzy ? new FuzzyQuery(term, 1, 0, 50, true, MultiTermQuery.CONSTANT_SCORE_REWRITE) : new TermQuery(term), BooleanClause.Occur.FILTER);
    }
    BooleanQuery query = builder.build();
    TopFieldDocs[] tops = new TopFieldDocs[SHARDS];
    Sort sort = new Sort(new SortField("size", SortField.Type.LONG, true));
    for (int i = 0; i < SHARDS; i++) {
      tops[i] = searchers[i].search(query, 10, sort);
      for (ScoreDoc hit : tops[i].scoreDocs) {
        hit.shardIndex = i;
      }
    }
    ScoreDoc[] best = TopDocs.merge(sort, 10, tops).scoreDocs;
    for (ScoreDoc hit : best) {
      searchers[hit.shardIndex].storedFields().document(hit.doc);
    }
    return best.length;
  }

  private static long cpu() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime();
  }
}
