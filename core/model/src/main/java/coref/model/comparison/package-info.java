/**
 * Compares two names, dates or identifiers, and gives their {@link ComparisonLevel}: an
 * abbreviation, a typo, a conflict. A {@link WeightedValue} carries its weight from the {@link
 * IdfTable}, so agreeing on a rare value earns more. In Fellegi and Sunter's terms, these are the
 * comparison levels and the term frequencies.
 */
package coref.model.comparison;
