/** The commands that review a service's doubts, and tune its model. */
package coref.cli.tuning;
