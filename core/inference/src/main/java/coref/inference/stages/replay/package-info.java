/** Admitting a log again, for a salvage or a restore, with the verdicts that it first had. */
package coref.inference.stages.replay;
