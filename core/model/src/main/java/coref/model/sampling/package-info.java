/** The parts of a {@link coref.model.TrainingSample}: what is kept of a corpus for the fit. */
package coref.model.sampling;
