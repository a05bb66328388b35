/**
 * An entity as it is stored and sent ({@link StoredEntity}). Its id outlasts merges and splits, by
 * the rules of {@link Lineage}.
 */
package coref.inference.entities;
