/**
 * The batch job, {@code coref resolve}: files of mentions in, an assignment out, and no service.
 * {@link ResolveCommand} runs it in this process, or hands it to the user's Spark.
 */
package coref.batch;
