package coref.batch.formats;

import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;

/**
 * A row group without its empty pages. Arrow writes those at times, and the library takes each page
 * to have a value.
 */
record ParquetPages(PageReadStore group) implements PageReadStore {
  @Override
  public PageReader getPageReader(ColumnDescriptor column) {
    return new NonEmptyPages(group.getPageReader(column));
  }

  @Override
  public long getRowCount() {
    return group.getRowCount();
  }

  private record NonEmptyPages(PageReader pages) implements PageReader {
    @Override
    public DictionaryPage readDictionaryPage() {
      return pages.readDictionaryPage();
    }

    @Override
    public long getTotalValueCount() {
      return pages.getTotalValueCount();
    }

    @Override
    public DataPage readPage() {
      DataPage page = pages.readPage();
      while (page != null && page.getValueCount() == 0) {
        page = pages.readPage();
      }
      return page;
    }
  }
}
