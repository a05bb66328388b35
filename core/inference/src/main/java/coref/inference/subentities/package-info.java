/**
 * Sub-entities: groups of an entity's mentions that move as one. {@link SubEntityCollapser}
 * collapses a large entity into a few of them, so that changing it does not cost its size, and each
 * is then one {@link MoveUnit}. Unlike the paper's, they are not unit of the score.
 */
package coref.inference.subentities;
