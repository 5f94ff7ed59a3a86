# After the clock steps forward, a view that is 13 s behind is `fresh` with a lag of 0

Found by the independent tester of histories.

- **Trigger.** A view is steadily 13 s behind, because a standby in the URL is that late. The clock of Crossfeed's machine steps forward by 60 s.
- **Effect.** For up to 2 s, the gateway reports `fresh` and `lag_seconds = 0`. The rows are exact. If the gateway cannot reach the coordinator at the step, the lag stays 0 for as long as the cut, up to the
  size of the step. In a history, such a gateway reported `stale` with a lag of 0 for a view that was 23 s behind.
- **Figures.** 2 of 8 steps in each of two runs, with 20 and 22 wrong reads. It depends on whether capture samples the clock before the gateway does. The control had none.
- **Promise.** F4, and guarantees.md: "If it is set forward, lags are too large until the view's next version". The known fault B5 covers only a clock that is set back.
- **Cause (read).** Capture and the gateway each sample the coordinator's clock every 2 s (`CLOCK_SAMPLE_INTERVAL`). Capture then writes a `complete_at` that is in the gateway's future, and `compute_lag` in `model/status.py`
  clamps the negative difference to 0. The coordinator rejects such a time in `_advance_time`, and the gateway does not. It should report an unknown lag, or take a lower bound of the clock from each commit.

**Fix.** If any position is complete as of over a second in the gateway's future, the gateway reports every lag as unknown until its next sample of the clock.

**What remains.** A step that is smaller than every view's lag cannot be seen in this way, and shortens the reported lag by that step until the next sample.
**Test.** `test_lag_is_unknown_while_a_position_shows_that_the_clock_is_behind`.
