/** Scores an assignment or a service against the labels that a user has for a few mentions. */
package coref.cli.evaluation;
