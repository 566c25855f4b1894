# Separate from ecvol_agent, which ecvol-bench links: tests/e2e/test_programs.py says why std::regex must stay out of it.
ecvol_add_library(guest_disk ecvol_process nlohmann_json::nlohmann_json)
