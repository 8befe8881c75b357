# The figures of release 0.2.0

Release builds of 9be34969 and b7cba580 ran in turn, on the grid and tmpfs, on an idle machine of 32 cores. Uploads are p50 / p99 in ms, pooled.

| | runs | calm | in the change | ratio |
| --- | --- | --- | --- | --- |
| fleet-2000 | 4 | 42 / 111 (816) | 57 / 217 (500) | **2.0**, where the aim is 1.3 |
| fleet-2000, b7cba580 | 3 | 115 / 355 (607) | 496 / 3,427 (418) | 9.7 |
| storm-400 | 2 | 30 / 92 (432) | 35 / 103 (323) | 1.1 |
| handoff-20 | 2 | 28 / 93 (432) | 35 / 93 (201) | 1.0 |
