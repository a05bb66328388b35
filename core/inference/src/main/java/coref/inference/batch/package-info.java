/**
 * Resolves a whole corpus with no log and no snapshots, by the same stages that a cluster runs.
 * {@link BatchJob} works with any workers, and {@link InMemoryResolver} is the same job in this
 * process's memory.
 */
package coref.inference.batch;
