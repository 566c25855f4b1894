# Libraries that several layers use. A library with one user is found in that user's directory.
find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(CLI11 REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)

# Buffers and coroutine frames are freed on other threads than they were allocated on, which glibc's allocator handles
# slowly. The sanitizers need their own allocator.
option(ECVOL_USE_MIMALLOC "Link the programs with mimalloc" OFF)
if(ECVOL_USE_MIMALLOC)
  find_package(mimalloc REQUIRED)
endif()
