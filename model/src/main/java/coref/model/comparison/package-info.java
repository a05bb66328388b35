/**
 * Compares two names, dates or identifiers, and gives their {@link Relation}: an abbreviation, a
 * typo, a conflict. A {@link Value} carries its weight from the {@link Rarities}, so agreeing on a
 * rare value earns more. In Fellegi and Sunter's terms, these are the comparison levels and the
 * term frequencies.
 */
package coref.model.comparison;
