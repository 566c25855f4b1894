// The memory of the machine and of processes, from /proc.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

namespace ecvol {

// The bytes of a line such as "VmHWM: 123 kB". Zero if the file or the line is missing.
uint64_t read_memory_field(const std::filesystem::path& path, std::string_view name);
uint64_t get_peak_resident_bytes(int process_id);
uint64_t get_resident_bytes(int process_id);
// The part of those that is in shared mappings.
uint64_t get_resident_shared_bytes(int process_id);

}  // namespace ecvol
