# A library for LD_PRELOAD, which is not installed. It stands for the kernel and the drives, so no sanitizer instruments it.
add_library(ecvol_nvme_emulator MODULE drive_media.cc emulated_drive.cc emulator_thread.cc interposition.cc media_copy.cc
                                       ../disk_server/compact_store.cc)
set_target_properties(ecvol_nvme_emulator PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
                                                     CXX_VISIBILITY_PRESET hidden)
target_include_directories(ecvol_nvme_emulator PRIVATE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/src)
target_compile_options(ecvol_nvme_emulator PRIVATE -fno-sanitize=all)
target_link_libraries(ecvol_nvme_emulator PRIVATE PkgConfig::uring absl::statusor fmt::fmt)

add_library(ecvol_drive_state INTERFACE)
ecvol_export_headers(drive_state INTERFACE)
add_dependencies(ecvol_drive_state ecvol_nvme_emulator)
