"""Which faults there are, how long each is held, and in which order they come."""

import itertools
import random
from typing import Callable, NamedTuple

import faults
import stalls

HOLD_S = [0.3, 1, 1, 2, 2, 3, 5, 8]
HUNG_DISK_HOLD_S = 25  # The 10 seconds within which the node is to be avoided, and time for what waited to end.
LONG_HOLD_S = 40  # Outlasts the 30 seconds within which an error is promised.
LEAST_HOLD_S = dict.fromkeys(stalls.STALLS, LONG_HOLD_S) | {
    faults.hung_disk: HUNG_DISK_HOLD_S,
    faults.hung_reads: HUNG_DISK_HOLD_S,
    faults.failed_syncs: 5,
    faults.failed_syncs_everywhere: 5,
    faults.filling_disks: 12,
}
OVERLAP_HOLD_S = 5  # Until both have been noticed.


class Step(NamedTuple):
    """One fault, or several on different nodes at once. `aim` chooses the first one's victim, and the moment."""

    faults: tuple
    aim: Callable = None

    @property
    def name(self):
        return "+".join(fault.__name__ for fault in self.faults) + (f"@{self.aim.__name__}" if self.aim else "")

    @property
    def least_hold_s(self):
        return max(OVERLAP_HOLD_S * (len(self.faults) > 1), *(LEAST_HOLD_S.get(fault, 0) for fault in self.faults))

    def hold_s(self, rng, is_only_time=False):
        chance = (1 if is_only_time else 0.5) if self.faults == (faults.all_copies_down,) else 0.02 * (not is_only_time)
        is_long = rng.random() < chance and not self.aim
        return max(self.least_hold_s, LONG_HOLD_S if is_long else rng.choice(HOLD_S))


PLAIN = [Step((fault,)) for fault in faults.FAULTS] + [Step(pair) for pair in faults.OVERLAPS]
AIMED = [Step((fault,), aim) for fault, aim in faults.AIMED]
STALLS = [Step((fault,)) for fault in stalls.STALLS]
STEPS = {step.name: step for step in PLAIN + AIMED + STALLS}


def named(names):
    return [step for name in names for step in (STALLS if name == "stalls" else [STEPS[name]])]


def shuffled(steps, seed):
    """Endless rounds of all steps. Each has its own generator, so that a seed gives the same faults however the timing falls."""
    rng = random.Random(seed)
    for _ in itertools.count():
        for step in rng.sample(steps, len(steps)):
            yield step, random.Random(rng.random())
