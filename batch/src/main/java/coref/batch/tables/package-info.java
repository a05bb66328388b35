/**
 * CSV and Parquet. {@link TableMentions} reads a table's rows as mentions, by the user's {@link
 * Mapping}, and {@link ParquetOutput} writes the answer as a table.
 */
package coref.batch.tables;
