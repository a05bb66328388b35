/**
 * Estimates the weights without labels, from a sample and a guess at its entities. {@link
 * WeightEstimator} is the M step of hard EM, and calls one estimator for each kind of weight.
 */
package coref.model.fitting;
