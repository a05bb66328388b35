/** Reads dates, in the layouts and the order of day and month that their source writes. */
package coref.model.dates;
