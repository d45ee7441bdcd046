Runs on real machines from before the design had settled, kept because the journal quotes them. `one-core` runs had 40 machines of
one core, the other `-40` runs 40 of two cores, and `400-shared` runs 40 machines of 8 cores with a region on each.
