/**
 * How entities are held: mentions, the sealed sub-entities of a large entity, and ids that last.
 * None of it is in the score.
 */
package coref.inference.hierarchy;
