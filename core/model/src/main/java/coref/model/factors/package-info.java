/**
 * The factors of an entity's score, their sufficient statistics and their {@link Weights}. {@link
 * SingleValuedFactor} scores what an entity has one of, such as a birth date, and {@link
 * MultiValuedFactor} what it may have many of, such as addresses. {@link coref.model.Summary} adds
 * up all factors, so a new one is registered there.
 */
package coref.model.factors;
