/**
 * Replaces the model while epochs go on. {@link RefitPolicy} decides when, and has the table of a
 * refit's phases. {@link RefitRunner} rescores one slice of the entities in each epoch, into a
 * second generation of tables, and switches to those when they are complete.
 */
package coref.inference.stages.refit;
