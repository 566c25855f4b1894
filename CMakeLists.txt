cmake_minimum_required(VERSION 3.25)
project(ecvol VERSION 6.0.0 DESCRIPTION "Erasure-coded block device with online rebuild" LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-designated-field-initializers -Werror)
# Without the checkout's path in the objects, every clone shares the entries of the compiler cache.
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
# Without it, a prefetch for writing leaves the cache line shared. Processors that lack the instruction ignore it.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  add_compile_options(-mprfchw)
endif()

include(CTest)
include(GNUInstallDirs)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

ecvol_add_subdirectories(src)
ecvol_add_subdirectories(tools)
add_subdirectory(packaging)
if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  include(GoogleTest)
  ecvol_add_subdirectories(tests)
endif()
