/**
 * The batch job, {@code coref resolve}: files of mentions in, an assignment out, and no service.
 */
package coref.batch;
