"""Random runs of the simulator whose violations are not traced. A change of the engine redraws them, and fixes none."""

import pytest

from harness import BIN_DIRECTORY, run_program


# journal/bugs/untraced-random-runs.md
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cause is not traced")
@pytest.mark.parametrize("seed", [75003764, 75006952, 75019958, 75022979, 75025354])
def test_random_run_has_no_violation(seed):
    run_program(BIN_DIRECTORY / "ecvol-simulate", "--seeds", seed, timeout=1200)
