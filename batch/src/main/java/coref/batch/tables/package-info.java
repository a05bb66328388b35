/** CSV and Parquet: tables as mentions, and answers as a table. */
package coref.batch.tables;
