/**
 * The search for the most probable partition of the mentions, after Singh, Subramanya, Pereira and
 * McCallum (ACL 2011). The paper's {@code moves}, {@code subentities} and {@code superentities}
 * each have a package, and {@code stages} has one for each phase of an epoch. {@link EpochResolver}
 * resolves one pass by running its plan, from {@link PassPlans}. A day's has these phases:
 *
 * <pre>
 * stages.admission  new mentions are stored, once each
 * stages.attach     they join old entities, or are sampled into new ones
 * stages.rounds     entities that share a blocking key are sampled together, round after round
 * stages.erasure    erased mentions leave their entities
 * stages.decisions  the entities are made to obey the analysts' decisions
 * stages.ids        the largest part of each entity keeps its id
 * stages.refit      the model is fitted again, and entities rescored, when that is due
 * </pre>
 *
 * <p>The loop that runs one epoch after another is in the module {@code distributor}.
 */
package coref.inference;
