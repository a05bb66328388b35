/** Resolves files in one process, with the same stages that a cluster runs. */
package coref.inference.batch;
