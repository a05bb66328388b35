/**
 * The command line of the batch job, which is the same in one process and under {@code
 * spark-submit}. Other commands share its {@link InputOptions} and {@link ExitCodes}.
 */
package coref.batch.options;
