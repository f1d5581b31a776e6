# A converted backup was dated up to two seconds early

**Problem.** An interrupted run of an earlier release leaves a state with no recorded time. The conversion dated it by the modification times of its manifests, which are whole seconds, and rounded down so that every later `--at` would select it.
An `--at` in those seconds then returned commits from after that time.

Rounding up instead would return the previous state for a time at which this one existed. So the generation stores both bounds, in the range that already represents differing clocks, and an `--at` between them is refused with the time to pass.
`state_without_a_recorded_time_is_never_selected_before_it_was_written` covers three phases of the second.

Two older tests required that the exact end of the run selects the state. With whole seconds, that excludes never selecting it too early. They now follow the refusal's advice, and check that the time it names is less than 3 s later.
