/** The factors of an entity's score, their sufficient statistics, and their weights. */
package coref.model.factors;
