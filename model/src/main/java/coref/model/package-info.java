/** Mentions, features, factors and fitting. */
package coref.model;
