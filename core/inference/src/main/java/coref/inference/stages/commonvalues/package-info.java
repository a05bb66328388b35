/** Finding the values that turn common between two fits of the model. */
package coref.inference.stages.commonvalues;
