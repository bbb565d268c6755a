# A profile-guided package

**Problem.** On 400 nodes the profile is flat and every cache is cold, so the layout of the code matters more than any one function ([2840](2840-where-a-nodes-cpu-goes.md)).

`packaging/build-optimized` builds with counters, runs three benchmarks, and builds again. It trains on Larkspur with 2 GB on 24 nodes, which is the least with replica groups, on Night for loads, texts and writes, and on the live workload for lookups and commits.

| the weighted mix | first round | second | third |
|---|---|---|---|
| plain: core-seconds a query | 1.405 | 1.352 | 1.661 |
| profile-guided | 1.207 | 1.219 | 1.319 |
| plain, against DuckDB's CPU | 1.05 | 0.99 | 1.09 |
| profile-guided | 0.89 | 0.88 | 0.97 |
| plain, against DuckDB's wait | 0.91 | 0.86 | 0.94 |
| profile-guided | 0.76 | 0.75 | 0.81 |

These are 400 nodes of 128 MiB with 17 GB, on 32 EPYC cores. All answers were right, and no node had more than 65 MiB. **It gains 10 to 15%.** The third round's 21% is partly the host, which was busier during the plain run.
The seed differs from the training's, but the queries are the same. An earlier trial gained 10% on TPC-H, which it was not trained on; that was not repeated. The aim of 0.6 is far off, and it is for a plain build.

| option | |
|---|---|
| Commit the profile, so that `cargo build` gains too | It has about 100 MB, and goes stale with every change |
| Build it in CI | The script took 14 minutes, beside two other builds. CI has no such time, so nothing there tests the optimised program |
| **Build it for the package, where the tools are there** | It needs `llvm-profdata` and DuckDB. Without them the package gets a plain build, and says so |
