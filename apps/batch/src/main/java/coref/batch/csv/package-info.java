/** What double quotes mean in a table of text. */
package coref.batch.csv;
