/** Setting aside the mentions that make an epoch fail, and releasing them. */
package coref.inference.stages.quarantine;
