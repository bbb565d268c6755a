"""Prints the last lines of CI's output: closing.py LOGS SAMPLES. They say what failed, why, and how the host did then.

LOGS has each stage's log, and the list `stages`. SAMPLES is the output of host.py.
"""

import json
import re
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

Sample = dict[str, float]

MOST_REASONS = 8  # For each stage. One cause can fail hundreds of tests.
MOST_LINES = 8  # Of each reason.
LINE_CHARACTERS = 400
COUNTS = re.compile(r"^test result: \w+\. (\d+) passed; (\d+) failed; (\d+) ignored;", re.M)
# Where pytest, unittest, the check of the promises, the fuzzers and the compilers say what is wrong.
VERDICT = re.compile(
    r"^(FAILED |ERROR |FAIL: |BROKEN in (?!\S+ known bug)|These faults were not|error\b|Error\b|\w+Error\b)"
)


class Stage(NamedTuple):
    name: str
    outcome: str
    start: float
    end: float


def host(samples: list[Sample], start: float, end: float) -> str:
    during = [sample for sample in samples if sample["end"] >= start and sample["start"] <= end + 1]
    if not during:
        return "the host was not measured"

    def share(name: str) -> str:
        mean = sum(it.get(name, 0) for it in during) / sum(it["end"] - it["start"] for it in during)
        peak = max(it.get(name, 0) / (it["end"] - it["start"]) for it in during)
        return f"{mean:.0%} (peak {peak:.0%})"

    pause, sync = (max(sample[name] for sample in during) for name in ("pause", "sync"))
    pressure = ", ".join(f"{name} {share(name)}" for name in ("cpu", "io", "memory"))
    return f"longest pause {pause:.1f} s, longest sync {sync:.1f} s, steal {share('steal')}, pressure on {pressure}"


def failed_tests(log: str, samples: list[Sample]) -> Iterator[list[str]]:
    """Cargo prints each one's output under its name. The logs of its nodes come after the panic."""
    parts = re.split(r"^---- (\S+) stdout ----$", log, flags=re.M)
    for name, output in zip(parts[1::2], parts[2::2], strict=True):
        panic = re.search(
            r"^thread .*? panicked at (.*?)(?=^--- the |^note: run with|^stack backtrace:|^failures:|\Z)",
            output,
            re.M | re.S,
        )
        reason = [f"{name} failed:", *(panic[1] if panic else output).strip().splitlines()[:MOST_LINES]]
        if times := re.search(r"^--- the cluster ran from (\d+) to (\d+)", output, re.M):
            reason.append(f"the host meanwhile: {host(samples, int(times[1]), int(times[2]))}")
        yield reason


def verdicts(log: str, samples: list[Sample]) -> Iterator[list[str]]:
    """Each with the indented lines below it. The check of the promises begins those with a time."""
    for paragraph in re.split(r"\n(?![ \t])", log):
        if VERDICT.match(paragraph):
            reason = paragraph.splitlines()[:MOST_LINES]
            if at := re.search(r"^\s+(\d{10})\.\d+ ", paragraph, re.M):
                reason.append(f"the host in the minute from then: {host(samples, int(at[1]), int(at[1]) + 60)}")
            yield reason


def reasons(log: str, samples: list[Sample]) -> list[list[str]]:
    return list(failed_tests(log, samples)) or list(verdicts(log, samples)) or [log.splitlines()[-3 * MOST_LINES :]]


def closing(stages: list[Stage], logs: dict[str, str], samples: list[Sample]) -> Iterator[str]:
    for stage in stages:
        yield f"stage {stage.name} {stage.outcome} in {stage.end - stage.start:.0f} s"
    start, end = min(stage.start for stage in stages), max(stage.end for stage in stages)
    yield f"It took {end - start:.0f} s. The host: {host(samples, start, end)}"
    failed = [stage for stage in stages if stage.outcome == "failed"]
    for stage in failed:
        yield f"=== what failed in {stage.name} ==="
        found = reasons(logs[stage.name], samples)
        for first, *rest in filter(None, found[:MOST_REASONS]):
            yield first
            yield from (f"    {line.strip()}" for line in rest)
        if len(found) > MOST_REASONS:
            yield f"and {len(found) - MOST_REASONS} more"
        yield f"the host during {stage.name}: {host(samples, stage.start, stage.end)}"
    if counts := [found for log in logs.values() for found in COUNTS.findall(log)]:
        passes, failures, ignored = (sum(map(int, column)) for column in zip(*counts, strict=True))
        yield (
            f"test result: {'FAILED' if failed else 'ok'}. {passes} passed; {failures} failed; {ignored} ignored; "
            f"0 measured; 0 filtered out; finished in {end - start:.2f}s"
        )


def main(folder: Path, samples_file: Path) -> None:
    rows = (line.split() for line in (folder / "stages").read_text().splitlines())
    stages = [Stage(name, outcome, float(start), float(end)) for name, outcome, start, end in rows]
    logs = {stage.name: (folder / f"{stage.name}.txt").read_text(errors="replace") for stage in stages}
    samples = [json.loads(line) for line in samples_file.read_text().splitlines()]
    for line in closing(stages, logs, samples):
        print(line[:LINE_CHARACTERS])


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
