/**
 * Files as rows of text under named columns: CSV, Parquet, workbooks, JSON and zips. {@link
 * TableFormat} tells what a file is, and {@link TableSyntax} opens it as an {@link InputTable}.
 */
package coref.batch.formats;
