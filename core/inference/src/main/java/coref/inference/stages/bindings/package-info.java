/**
 * Decisions on whole entities. Each gives a {@linkplain coref.model.factors.Bindings binding} to
 * every mention that its entities had in its epoch, and the search makes no move that breaks one.
 * {@link coref.inference.stages.bindings.BindingStages} has the stages in their order, and
 * journal/decisions-on-entities.md the reasons.
 */
package coref.inference.stages.bindings;
