package coref.batch.tables;

import coref.model.mentions.Relation;
import java.io.Closeable;
import java.util.List;

/** A table of the links between entities, as a graph tool takes it. */
public interface LinkOutput extends Closeable {
  /**
   * A stated relation, or two entities that filings name together.
   *
   * @param count how many filings those are, or 1 for a relation
   * @param documents the ids of some of them
   */
  record Row(
      String from,
      String to,
      String kind,
      long count,
      List<String> documents,
      Relation.Terms terms) {}

  void add(Row row);
}
