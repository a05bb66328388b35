/** Decides which entity each id names or leads to, once the search of an epoch has ended. */
package coref.inference.stages.ids;
