"""Properties of the built executables."""

import pytest

from harness import BIN_DIRECTORY


@pytest.mark.parametrize("name", sorted(path.name for path in BIN_DIRECTORY.glob("ecvol*")))
def test_program_that_links_cpp_httplib_has_no_copy_of_std_regex(name):
    """The library would call that copy. TSan instruments only the copy, and reports false races in some runs."""
    content = (BIN_DIRECTORY / name).read_bytes()
    links_cpp_httplib, has_regex_scanner = b"libcpp-httplib.so" in content, b"NSt8__detail8_Scanner" in content
    assert not (links_cpp_httplib and has_regex_scanner)
