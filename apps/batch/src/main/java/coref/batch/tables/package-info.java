/**
 * Tables of mentions. {@link TableMentionReader} reads a table's rows as mentions, by the user's
 * {@link ColumnMapping}, and {@link ParquetOutput} writes the answer as a table.
 */
package coref.batch.tables;
