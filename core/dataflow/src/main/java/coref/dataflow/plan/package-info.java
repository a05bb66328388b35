/**
 * The distributor's side of a pass. A plan says which stages run in which order, and a {@link
 * coref.dataflow.plan.Pipeline} decides from their declarations which of them share a task.
 */
package coref.dataflow.plan;
