# A long fit stopped the epochs, and deposed every distributor

- **Found by:** the testers' report on the runtime.
- **Showed:** a mention waited for 354 s, and five distributors resigned for lack of progress.
- **Cause:** an epoch that added no mention waited for the fit, whose thread did not count as progress.
- **Fix:** in a service no epoch waits for the fit. The loop idles while nothing else is left, and is woken at its end. A fit that is forgotten is interrupted. The snapshot counts the fits that were begun, and the refit is given up after ten, since an idle loop no longer counts a death as a failure. `coref resolve` still waits.
- **Test:** `RefitRunnerTest`, and the case `long-fit-deposes-every-distributor`, in which the mention now takes 1 s.
- **Cost:** a refit has one more epoch. The first model, and a refit that is made at once, are still fitted within their epoch.
