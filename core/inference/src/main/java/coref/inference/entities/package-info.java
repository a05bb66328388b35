/**
 * An entity as it is stored and sent ({@link StoredEntity}). Its id outlasts merges and splits, by
 * the rules of {@link IdInheritance}.
 */
package coref.inference.entities;
