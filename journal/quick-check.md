# A quick check

The only check of a change was `.ci/run`, which takes half an hour. Most of a change's wait is compiling: on a busy machine of 32
virtual Xeon cores, an ordinary source took about 20 CPU seconds, and there are over 700.

## Where a source's time goes

These are CPU seconds for `mover.cc`, `releases.cc` and `part.cc`, one run each, beside a whole build.

| Option | Seconds | Outcome |
|---|---|---|
| GCC, `-O3` | 18, 24, 23 | |
| `-O0` | 19, 19, 19 | The guess that optimizing was the cost was wrong. Headers are |
| A precompiled header of the standard library, Abseil, Protobuf and spdlog | 8, 15, 12 | Chosen |
| That, with a larger heap for GCC's collector | 8, 16, 13 | No gain |
| That, with Clang | 8, 10, 9 | Not worth a second compiler |

With the header, an empty source takes 2.0 s, and one with a single `std::format` 6.3 s. Compiling the formatter once, in
`base/format_once.cc`, makes that 2.7 s. It names a class inside libstdc++, which a new compiler may rename. The build would then fail, and say so.

One header serves every library, since each takes 16 s and 250 MB. So `-fPIC` and `-mpopcnt` are given to all. The generated messages stay out of
it, or a change to any would rebuild everything. The extension has its own, with `server.h`, and the unit tests one with GoogleMock.

GCC writes other bytes each time that it makes the same header, and ccache hashes those, so a header made again would miss on every source.
`scripts/compile.sh` gives ccache a sum of the header's sources instead.

## What `make check` runs

clang-tidy reads the changed sources, and one user of each changed header. Reading every user of `error.h` would be the whole run. `make lint`
still does that, and skips each source that has passed with the same contents, headers and options.

With 585 unit tests and 804 cluster tests, and no source to tidy, it took 3 min 57 s and 10 CPU minutes, in one run at a load average of about 120.
That run included `test_stored.py`, which was then left out. Its clusters need fixed ports, and eight checkouts on one machine queued for over ten minutes.

## The whole run

Tests with a limit on memory or time have the mark `quiet`, and run after the builds and the other tests have ended. Their limits are the same.

Three tests that slept for clean-up now wait on `clean_up_rounds_total`. About twenty fixed sleeps are left. Most place a fault within a
lease or a grace period, which no event marks, and belong in a simulation with virtual time.
