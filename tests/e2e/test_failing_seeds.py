"""Random runs of the simulator whose violations are open. A change of the engine redraws them, and fixes none."""

import pytest

from harness import BIN_DIRECTORY, run_program


# journal/bugs/open-random-runs.md
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the violation has no directed test yet")
@pytest.mark.parametrize("seed", [91002367, 91012151, 91027942])
def test_random_run_has_no_violation(seed):
    run_program(BIN_DIRECTORY / "ecvol-simulate", "--seeds", seed, timeout=1200)
