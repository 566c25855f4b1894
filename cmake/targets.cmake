# Adds every directory below `parent` that has a CMakeLists.txt.
function(ecvol_add_subdirectories parent)
  file(GLOB_RECURSE list_files CONFIGURE_DEPENDS ${parent}/CMakeLists.txt)
  foreach(list_file ${list_files})
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Lets `ecvol_<name>` and the targets that link it include the current directory's headers. The library's include
# directory holds only a link to this directory, so a header of an undeclared dependency is not found.
function(ecvol_export_headers name scope)
  cmake_path(RELATIVE_PATH CMAKE_CURRENT_SOURCE_DIR BASE_DIRECTORY ${PROJECT_SOURCE_DIR} OUTPUT_VARIABLE path)
  string(REGEX REPLACE "^(src|tests)/" "" path ${path})
  set(include_directory ${PROJECT_BINARY_DIR}/include/${name})
  cmake_path(GET path PARENT_PATH parent)
  file(MAKE_DIRECTORY ${include_directory}/${parent})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_directory}/${path} SYMBOLIC)
  target_include_directories(ecvol_${name} ${scope} ${include_directory})
endfunction()

# With CMAKE_UNITY_BUILD, compiles about eight of the target's sources as one translation unit, so that their headers
# are parsed once. A hash of its name selects a file's unit, so a new file rarely changes the other units.
function(ecvol_group_sources target)
  get_target_property(sources ${target} SOURCES)
  list(LENGTH sources source_count)
  math(EXPR max_group_count "${source_count} / 6")
  set(group_count 1)
  while(group_count LESS_EQUAL max_group_count AND group_count LESS 32)
    math(EXPR group_count "2 * ${group_count}")
  endwhile()
  math(EXPR group_count "(${group_count} + 1) / 2")
  foreach(source ${sources})
    cmake_path(GET source FILENAME file_name)
    string(MD5 hash ${file_name})
    string(SUBSTRING ${hash} 0 4 hash)
    math(EXPR group "0x${hash} % ${group_count}")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
endfunction()

# Builds the static library `ecvol_<name>` from the current directory's sources, except main.cc.
# The remaining arguments are its dependencies.
function(ecvol_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cc$")
  add_library(ecvol_${name} STATIC ${sources})
  ecvol_group_sources(ecvol_${name})
  ecvol_export_headers(${name} PUBLIC)
  target_link_libraries(ecvol_${name} PUBLIC ${ARGN})
endfunction()

# Builds and installs the program `name` from the current directory's main.cc.
function(ecvol_add_program name)
  add_executable(${name} main.cc)
  target_compile_definitions(${name} PRIVATE ECVOL_VERSION="${PROJECT_VERSION}")
  target_link_libraries(${name} PRIVATE ${ARGN})
  if(ECVOL_USE_MIMALLOC)
    target_link_libraries(${name} PRIVATE mimalloc)
  endif()
  install(TARGETS ${name})
endfunction()

# Builds the GoogleTest program `<name>_test` from the current directory's *_test.cc files.
function(ecvol_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
  add_executable(${name}_test ${sources})
  ecvol_group_sources(${name}_test)
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gtest_main GTest::gmock ${ARGN})
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${name})
endfunction()
