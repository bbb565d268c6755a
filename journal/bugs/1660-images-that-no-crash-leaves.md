# Images that no crash leaves

`upgrades::an_upgrade_survives_a_kill_or_a_loss_of_power_at_every_step` failed once in CI: a node did not start on one of the images. The report kept three lines of its log, and not the error.

Four copies of the test side by side, on a busy machine, failed 11 times in 32, in three ways: lost segments, a memo newer than the voter's file, and a voter's file that was too short.
Each would be a serious bug if a crash could cause it.

| change to the library that takes the images | failures |
|---|---|
| none | 11 of 32 |
| read all files again until two readings agree | 6 of 32 |
| and give an image its name only once it is whole | 0 of 48 |

The first guess was that the image was torn: the files were listed first and read later, while the node went on naming segments and committing. It was at most half of the truth.
What gave the rest away was an image whose `answers.json`, which nothing writes, was cut short. `cluster down` ends the node while one of its threads is still writing an image, and the test took that half for a crash.

The product was not changed. The test takes images at the same calls as before, and asks the same of each. CI's summary now keeps 14 lines after a panic.
