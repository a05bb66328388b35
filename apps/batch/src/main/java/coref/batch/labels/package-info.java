/** The table in which questions go to analysts, and their answers come back. */
package coref.batch.labels;
