/**
 * What the batch job writes: the assignment, the report and its progress. An output file appears
 * whole or not at all.
 */
package coref.batch.output;
