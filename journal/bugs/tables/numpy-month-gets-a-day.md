# A month or a year of NumPy was given a day

- **Showed:** `numpy-month-gets-a-day`, found by a tester of the clients, before it was released. `np.datetime64("1971-04")` in a frame became 1971-04-01.
- **Cause:** [another fix](list-of-dates-in-a-frame.md) made a timestamp of each such value.
- **Fix:** months and years stay as they are written.
- **Test:** `test_a_month_or_a_year_of_numpy_gets_no_day`.
- **Cost:** none.
