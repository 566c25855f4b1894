ecvol_add_library(base absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set
                  absl::inlined_vector absl::status absl::statusor absl::strings absl::time fmt::fmt spdlog::spdlog
                  PkgConfig::isal Threads::Threads)
